"""NumPy arrays as blobs: one array as a .npy file, or a set of named arrays as a safetensors file.

With a coblob.asyncio.Client, the functions that take a client return coroutines.
The put functions also take a Transaction, and the get functions a DatasetSnapshot.
"""

from __future__ import annotations

import functools
import struct
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, TypeVar, overload

import numpy as np

from coblob import _npy
from coblob._formats import (
    create_buffer,
    describe_value,
    is_instance_of,
    load_result,
    make_absent_view_error,
    publish_buffer,
)
from coblob._safetensors import ArraySet, FileLayout
from coblob.errors import InvalidArgumentError

if TYPE_CHECKING:
    from collections.abc import Coroutine

    from numpy.typing import ArrayLike, NDArray
    from typing_extensions import Unpack

    from coblob import Buffer, View
    from coblob._options import AsyncReader, Key, Publisher, PutOptions, Reader, ReadOptions

__all__ = ["ArraySet", "get_array", "get_arrays", "load_array", "load_arrays", "put_array", "put_arrays"]

_Version = TypeVar("_Version")
# The magic, the major version and the header size, whose upper half belongs to the header in version 1.
_PREAMBLE = struct.Struct("<6sBxI")


def put_array(client: Publisher[_Version], key: Key, array: ArrayLike, **options: Unpack[PutOptions]) -> _Version:
    """Store array with its dtype and shape, and return the version. options are those of Client.put."""
    array = _convert_array(array, "array")
    header = _npy.format_header(array.shape, array.dtype, array.flags.fnc)
    buffer = create_buffer(client, len(header) + array.nbytes)
    file = memoryview(buffer)
    file[: len(header)] = header
    np.ndarray(array.shape, array.dtype, file, len(header), None, "F" if array.flags.fnc else "C")[...] = array
    return publish_buffer(client, key, buffer, options)


@overload
def get_array(client: Reader, key: Key, **options: Unpack[ReadOptions]) -> NDArray[Any]: ...
@overload
def get_array(client: AsyncReader, key: Key, **options: Unpack[ReadOptions]) -> Coroutine[Any, Any, NDArray[Any]]: ...
def get_array(client: Any, key: Key, **options: Unpack[ReadOptions]) -> object:
    """Return the read-only array that put_array stored, without copying it. options are those of Client.get."""
    return load_result(load_array, client.get(key, **options))


def load_array(view: View | Buffer) -> NDArray[Any]:
    """Return the array in view, without copying it. The array keeps view alive."""
    if view is None:
        raise make_absent_view_error()
    try:
        magic, version, size = _PREAMBLE.unpack_from(view)
        header_size = 10 + (size & 0xFFFF) if version == 1 else 12 + size
        header = _compile_header_struct(header_size).unpack_from(view)[0] if magic == _npy.MAGIC else None
    except struct.error:
        header = None
    if header is None:
        raise ValueError(f"{describe_value(view)}, and has no complete .npy header; store it with put_array")
    shape, dtype, order = _npy.parse_header(header, len(view))
    buffer: Any = view  # Before Python 3.12, NumPy's stubs accept only built-in buffer types.
    return np.ndarray(shape, dtype, buffer, header_size, None, order)


def put_arrays(
    client: Publisher[_Version],
    key: Key,
    arrays: Mapping[str, ArrayLike],
    *,
    metadata: Mapping[str, str] | None = None,
    **options: Unpack[PutOptions],
) -> _Version:
    """Store the arrays as one blob, so that they change together, and return the version.

    options are those of Client.put.
    """
    if not isinstance(arrays, Mapping):
        raise TypeError(f"arrays must be a mapping from name to array, not {type(arrays).__name__}")
    layout = FileLayout({name: _convert_array(array, name) for name, array in arrays.items()}, metadata)
    buffer = create_buffer(client, layout.file_size)
    layout.write_file(memoryview(buffer))
    return publish_buffer(client, key, buffer, options)


@overload
def get_arrays(client: Reader, key: Key, **options: Unpack[ReadOptions]) -> ArraySet: ...
@overload
def get_arrays(client: AsyncReader, key: Key, **options: Unpack[ReadOptions]) -> Coroutine[Any, Any, ArraySet]: ...
def get_arrays(client: Any, key: Key, **options: Unpack[ReadOptions]) -> object:
    """Return the arrays of one put_arrays, without copying them. options are those of Client.get."""
    return load_result(load_arrays, client.get(key, **options))


def load_arrays(view: View) -> ArraySet:
    """Return the arrays of the safetensors file in view, without copying them. They keep view alive."""
    if view is None:
        raise make_absent_view_error()
    try:
        return ArraySet(view)
    except InvalidArgumentError as error:
        raise ValueError(f"{error} ({describe_value(view)}); store it with put_arrays") from None


def _convert_array(array: ArrayLike, name: str) -> NDArray[Any]:
    if type(array) is np.ndarray:
        return array
    if isinstance(array, np.ma.MaskedArray):
        raise TypeError(f"{name!r} is a MaskedArray, whose mask cannot be stored; pass its filled()")
    try:
        return _convert_tensor(array) if is_instance_of(array, "torch", "Tensor") else np.asarray(array)
    except (ImportError, RuntimeError, TypeError, ValueError) as error:
        error_type = next((base for base in (ImportError, ValueError) if isinstance(error, base)), TypeError)
        raise error_type(f"cannot store {name!r}: {error}") from error


def _convert_tensor(tensor: Any) -> NDArray[Any]:
    """Tensor.numpy refuses bfloat16 and float8, so their bits pass through an integer type of the same size."""
    import torch

    if tensor.is_quantized:
        raise TypeError("the tensor is quantized; pass its dequantize(), or its int_repr(), scale and zero point")
    dtype_name = str(tensor.dtype).removeprefix("torch.")
    dtype = None
    if dtype_name.startswith(("bfloat", "float8")):
        dtype = getattr(_npy.import_ml_dtypes(dtype_name), dtype_name)
        tensor = tensor.view(torch.int16 if dtype_name == "bfloat16" else torch.int8)
    # force accepts a tensor that requires a gradient or is on another device.
    array: NDArray[Any] = tensor.numpy(force=True)
    return array if dtype is None else array.view(dtype)


@functools.lru_cache(maxsize=1024)
def _compile_header_struct(header_size: int) -> struct.Struct:
    return struct.Struct(f"{header_size}s")
