"""The header of a .npy file.

The format cannot name the dtypes of the ml_dtypes package, such as bfloat16. Like numpy.save, the header describes them
as raw bytes. A comment after its dictionary, which numpy.load ignores, has the descr with their names.
"""

from __future__ import annotations

import ast
import functools
import importlib
import math
import struct
from typing import TYPE_CHECKING, Any, Literal

import numpy as np
from numpy.lib import format as npy_format

if TYPE_CHECKING:
    from collections.abc import Callable

MAGIC = b"\x93NUMPY"
_DTYPE_COMMENT = " # ml_dtypes: "
# The major version, the type of the header size and the encoding of each version of the format.
_VERSIONS = {1: ("H", "latin1"), 2: ("I", "latin1"), 3: ("I", "utf-8")}


def import_ml_dtypes(dtype_name: object) -> Any:
    """Import the package, which also registers the names of its dtypes with NumPy."""
    try:
        return importlib.import_module("ml_dtypes")
    except ImportError as error:
        raise ImportError(f"NumPy needs the package ml_dtypes for the dtype {dtype_name}") from error


def _check_dtype(dtype: np.dtype[Any]) -> None:
    if dtype.hasobject:
        raise TypeError(f"dtype {dtype} holds pointers, which are not valid in another process")


def _rename_extension_dtypes(descr: Any, dtype: np.dtype[Any], get_name: Callable[[np.dtype[Any]], str]) -> Any:
    """Return descr, which describes dtype, with get_name(element) for each element type from outside NumPy."""
    if dtype.fields is None:
        return get_name(dtype) if dtype.isbuiltin == 2 or dtype.type.__module__ == "ml_dtypes" else descr
    return [
        (
            name,
            _rename_extension_dtypes(field_descr, dtype[name[1] if isinstance(name, tuple) else name].base, get_name),
            *shape,
        )
        if name in dtype.fields or isinstance(name, tuple)
        else (name, field_descr, *shape)
        for name, field_descr, *shape in descr
    ]


def _convert_names(descr: Any) -> Any:
    """The header is the repr of descr, and must be a literal. That of a subclass such as numpy.str_ is none."""
    if isinstance(descr, list):
        return [_convert_names(item) for item in descr]
    if isinstance(descr, tuple):
        return tuple(map(_convert_names, descr))
    if isinstance(descr, str):
        return str.__str__(descr)
    try:
        return ast.literal_eval(repr(descr))
    except (SyntaxError, ValueError) as error:
        raise TypeError(f"the .npy format cannot describe the field title {descr!r}") from error


def _format_raw_dtype(dtype: np.dtype[Any]) -> str:
    return f"|V{dtype.itemsize}"


def _format_named_dtype(dtype: np.dtype[Any]) -> str:
    if dtype.type.__module__ != "ml_dtypes":
        return _format_raw_dtype(dtype)
    if not dtype.isnative:
        raise TypeError(f"the .npy format cannot describe {dtype.name} with swapped bytes")
    return dtype.name


def format_header(shape: tuple[int, ...], dtype: np.dtype[Any], is_fortran_order: bool) -> bytes:
    """Return the header in the lowest version that can hold it. Its size is a multiple of 64."""
    # The field names of a dtype are mutable, so a structured one cannot be a cache key.
    encode_header = _encode_header if dtype.names is None else _encode_header.__wrapped__
    return encode_header(shape, dtype, is_fortran_order)


@functools.lru_cache(maxsize=1024)
def _encode_header(shape: tuple[int, ...], dtype: np.dtype[Any], is_fortran_order: bool) -> bytes:
    _check_dtype(dtype)
    descr = _convert_names(npy_format.dtype_to_descr(dtype))
    raw_descr = _rename_extension_dtypes(descr, dtype, _format_raw_dtype)
    named_descr = _rename_extension_dtypes(descr, dtype, _format_named_dtype)
    text = f"{{'descr': {raw_descr!r}, 'fortran_order': {is_fortran_order}, 'shape': {shape}, }}"
    text += "" if named_descr == raw_descr else f"{_DTYPE_COMMENT}{named_descr!r}"
    for version, (size_type, encoding) in _VERSIONS.items():
        preamble = struct.Struct(f"<{len(MAGIC)}sBx{size_type}")
        try:
            fields = text.encode(encoding)
            fields += b" " * (-(preamble.size + len(fields) + 1) % npy_format.ARRAY_ALIGN) + b"\n"
            return preamble.pack(MAGIC, version, len(fields)) + fields
        except (UnicodeEncodeError, struct.error):
            continue
    raise ValueError(f"no version of the .npy format can describe the dtype {dtype}")


def parse_header(header: bytes, value_size: int) -> tuple[tuple[int, ...], np.dtype[Any], Literal["C", "F"]]:
    """Return the shape, the dtype and the order. header starts with MAGIC."""
    shape, dtype, order, descr = _decode_header(header, value_size)
    # The field names of a dtype are mutable, so arrays cannot share a structured one.
    return shape, dtype if dtype.base.names is None else npy_format.descr_to_dtype(descr), order


@functools.lru_cache(maxsize=16384)
def _decode_header(header: bytes, value_size: int) -> tuple[tuple[int, ...], np.dtype[Any], Literal["C", "F"], Any]:
    version = header[len(MAGIC)]
    if version not in _VERSIONS:
        raise ValueError(f"the value has version {version} of the .npy format; the known ones are {list(_VERSIONS)}")
    size_type, encoding = _VERSIONS[version]
    try:
        text = header[len(MAGIC) + 2 + struct.calcsize(size_type) :].decode(encoding)
        dictionary = ast.parse(text.lstrip(), mode="eval").body
        fields = ast.literal_eval(dictionary)
        descr, shape, is_fortran_order = fields["descr"], tuple(fields["shape"]), fields["fortran_order"]
        comment = text.lstrip().encode()[dictionary.end_col_offset :]
        if comment.startswith(_DTYPE_COMMENT.encode()):
            descr = ast.literal_eval(comment[len(_DTYPE_COMMENT) :].decode().strip())
            import_ml_dtypes(descr)
        dtype = npy_format.descr_to_dtype(descr)
        expected_size = len(header) + math.prod(shape) * dtype.itemsize
    except (KeyError, SyntaxError, TypeError, ValueError) as error:
        raise ValueError(f"the .npy header {header[:200]!r} is not valid: {error!r}") from error
    _check_dtype(dtype)
    if value_size != expected_size:
        raise ValueError(f"the value has {value_size} bytes, but its .npy header describes {expected_size}")
    return shape, dtype, "F" if is_fortran_order else "C", descr
