"""NumPy arrays as blobs, in version 1.0 of the .npy format, which aligns the elements to 64 bytes."""

from __future__ import annotations

import functools
import io
import math
import struct
from typing import TYPE_CHECKING, Any, Literal

import numpy as np
from numpy.lib import format as npy_format

if TYPE_CHECKING:
    from numpy.typing import ArrayLike, NDArray
    from typing_extensions import Unpack

    from coblob import Buffer, Client, View
    from coblob._options import Key, PutOptions, ReadOptions

__all__ = ["get_array", "load_array", "put_array"]

_MAGIC = npy_format.magic(1, 0)
_PREAMBLE = struct.Struct(f"<{len(_MAGIC)}xH")  # Skips _MAGIC and reads the size of the rest of the header.
_PREAMBLE_SIZE = _PREAMBLE.size


def put_array(client: Client, key: Key, array: ArrayLike, **options: Unpack[PutOptions]) -> int:
    """Store array with its dtype and shape, and return the version. options are those of Client.put."""
    if isinstance(array, np.ma.MaskedArray):
        raise TypeError("array is a MaskedArray, whose mask cannot be stored; pass array.filled()")
    array = np.asarray(array)
    header = _format_header(array.shape, array.dtype, array.flags.fnc)
    buffer = client.create_buffer(len(header) + array.nbytes)
    memoryview(buffer)[: len(header)] = header
    load_array(buffer)[...] = array
    return client.publish(key, buffer, **options)


def get_array(client: Client, key: Key, **options: Unpack[ReadOptions]) -> NDArray[Any]:
    """Return the read-only array that put_array stored, without copying it. options are those of Client.get."""
    return load_array(client.get(key, **options))


def load_array(view: View | Buffer) -> NDArray[Any]:
    """Return the array in view, without copying it. The array keeps view alive."""
    if view is None:
        raise TypeError("view is None, which get_many and get_snapshot return for an absent key")
    value_size = len(view)
    try:
        header_size = _PREAMBLE_SIZE + _PREAMBLE.unpack_from(view)[0]
        (header,) = _compile_header_struct(header_size).unpack_from(view)
    except struct.error:
        raise ValueError(f"the value of {value_size} bytes has no .npy header; store it with put_array") from None
    shape, dtype, order = _parse_header(header, value_size)
    buffer: Any = view  # Before Python 3.12, NumPy's stubs accept only built-in buffer types.
    return np.ndarray(shape, dtype, buffer, header_size, None, order)


@functools.lru_cache(maxsize=1024)
def _compile_header_struct(header_size: int) -> struct.Struct:
    return struct.Struct(f"{header_size}s")


def _check_dtype(dtype: np.dtype[Any]) -> None:
    if dtype.hasobject:
        raise TypeError(f"dtype {dtype} holds pointers, which are not valid in another process")


@functools.lru_cache(maxsize=1024)
def _format_header(shape: tuple[int, ...], dtype: np.dtype[Any], is_fortran_order: bool) -> bytes:
    _check_dtype(dtype)
    stream = io.BytesIO()
    fields = {"descr": npy_format.dtype_to_descr(dtype), "fortran_order": is_fortran_order, "shape": shape}
    npy_format.write_array_header_1_0(stream, fields)
    return stream.getvalue()


@functools.lru_cache(maxsize=16384)
def _parse_header(header: bytes, value_size: int) -> tuple[tuple[int, ...], np.dtype[Any], Literal["C", "F"]]:
    stream = io.BytesIO(header)
    if (magic := stream.read(len(_MAGIC))) != _MAGIC:
        raise ValueError(f"the value starts with {magic!r}, not {_MAGIC!r}; store it with put_array")
    shape, is_fortran_order, dtype = npy_format.read_array_header_1_0(stream, max_header_size=len(header))
    _check_dtype(dtype)
    expected_size = len(header) + math.prod(shape) * dtype.itemsize
    if value_size != expected_size:
        raise ValueError(f"the value has {value_size} bytes, but its .npy header describes {expected_size}")
    return shape, dtype, "F" if is_fortran_order else "C"
