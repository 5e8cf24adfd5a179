"""PyTorch tensors from the blobs of coblob.numpy.put_array and put_arrays, which accept tensors.

PyTorch has no read-only tensors, so each result is a private copy in CPU memory. With a coblob.asyncio.Client, the
functions that take a client return coroutines.
They also take a DatasetSnapshot.
"""

from __future__ import annotations

import ctypes
import mmap
from typing import TYPE_CHECKING, Any, cast, overload

import numpy as np
import torch

from coblob._formats import load_result
from coblob._safetensors import DTYPE_NAMES
from coblob.numpy import load_array, load_arrays

if TYPE_CHECKING:
    from collections.abc import Coroutine, Sequence

    from typing_extensions import Unpack

    from coblob import View
    from coblob._options import AsyncReader, Key, Reader, ReadOptions

__all__ = ["get_tensor", "get_tensors", "load_tensor", "load_tensors"]

_LIBC = ctypes.CDLL(None)
_MIN_HUGE_PAGE_ALLOCATION_SIZE = 4 << 20


@overload
def get_tensors(client: Reader, key: Key, **options: Unpack[ReadOptions]) -> dict[str, torch.Tensor]: ...
@overload
def get_tensors(
    client: AsyncReader, key: Key, **options: Unpack[ReadOptions]
) -> Coroutine[Any, Any, dict[str, torch.Tensor]]: ...
def get_tensors(client: Any, key: Key, **options: Unpack[ReadOptions]) -> object:
    """Return writable copies of the arrays of one put_arrays, by name. options are those of Client.get."""
    return load_result(load_tensors, client.get(key, **options))


def load_tensors(view: View) -> dict[str, torch.Tensor]:
    """Return writable copies of the arrays of the safetensors file in view."""
    arrays = load_arrays(view)
    file = np.frombuffer(cast("bytes", view), np.uint8)
    file_address = file.ctypes.data
    tensors = {}
    for name in arrays:
        shape, format_dtype, offset = arrays._describe_array(name)
        dtype = _get_torch_dtype(DTYPE_NAMES.get(format_dtype, format_dtype), f"array {name!r}")
        tensors[name] = _copy_to_tensor(file_address + offset, shape, dtype)
    return tensors


@overload
def get_tensor(client: Reader, key: Key, **options: Unpack[ReadOptions]) -> torch.Tensor: ...
@overload
def get_tensor(client: AsyncReader, key: Key, **options: Unpack[ReadOptions]) -> Coroutine[Any, Any, torch.Tensor]: ...
def get_tensor(client: Any, key: Key, **options: Unpack[ReadOptions]) -> object:
    """Return a writable copy of the array that put_array stored. options are those of Client.get."""
    return load_result(load_tensor, client.get(key, **options))


def load_tensor(view: View) -> torch.Tensor:
    """Return a writable copy of the array of the .npy file in view."""
    array = load_array(view)
    dtype = _get_torch_dtype(array.dtype.name, "the array")
    array = array.astype(array.dtype if array.dtype.isnative else array.dtype.newbyteorder(), order="C", copy=False)
    return _copy_to_tensor(array.ctypes.data, array.shape, dtype)


def _get_torch_dtype(dtype_name: str, subject: str) -> torch.dtype:
    dtype = getattr(torch, dtype_name, None)
    if not isinstance(dtype, torch.dtype):
        raise TypeError(f"{subject} has the dtype {dtype_name}, which PyTorch {torch.__version__} cannot load")
    return dtype


def _copy_to_tensor(address: int, shape: Sequence[int], dtype: torch.dtype) -> torch.Tensor:
    # Only a storage that PyTorch allocates can grow. On any other, resize_ fails and leaves a shape that exceeds it.
    tensor = torch.empty(shape, dtype=dtype, device="cpu")
    destination, size = tensor.data_ptr(), tensor.numel() * tensor.element_size()
    if size >= _MIN_HUGE_PAGE_ALLOCATION_SIZE:  # The copy would otherwise spend most of its time in page faults.
        padding = -destination % mmap.PAGESIZE
        _LIBC.madvise(ctypes.c_void_p(destination + padding), ctypes.c_size_t(size - padding), mmap.MADV_HUGEPAGE)
    if destination != 0:  # An empty or fake tensor has no memory.
        ctypes.memmove(destination, address, size)
    return tensor
