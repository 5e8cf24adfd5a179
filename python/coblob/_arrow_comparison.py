"""Compares Arrow arrays bit by bit. For Array.equals, NaN differs from itself, and -0.0 equals 0.0."""

from __future__ import annotations

import pyarrow as pa

_LIST_FACTORIES = {
    pa.LargeListType: pa.large_list,
    pa.LargeListViewType: pa.large_list_view,
    pa.ListType: pa.list_,
    pa.ListViewType: pa.list_view,
    pa.MapType: pa.list_,
}


class _RetypedExport:
    def __init__(self, array: pa.Array, data_type: pa.DataType) -> None:
        self._array = array
        self._data_type = data_type

    def __arrow_c_array__(self, requested_schema: object = None) -> tuple[object, object]:
        return self._data_type.__arrow_c_schema__(), self._array.__arrow_c_array__()[1]


def reinterpret_array(array: pa.Array, data_type: pa.DataType) -> pa.Array:
    """Like Array.view, which does not support all nested types. data_type must have the memory layout of array."""
    return array if array.type == data_type else pa.array(_RetypedExport(array, data_type))


def convert_to_bitwise(array: pa.Array) -> pa.Array:
    return reinterpret_array(array, _make_bitwise_type(array.type))


def is_bitwise_equal(first: pa.Array, second: pa.Array) -> bool:
    """An extension type equals its storage type, which is what a reader returns for an unregistered one."""
    return bool(convert_to_bitwise(first).equals(convert_to_bitwise(second)))


def _make_bitwise_type(data_type: pa.DataType) -> pa.DataType:
    """Return a type with the same memory layout, and without field names, floating-point types and extension types."""
    if isinstance(data_type, pa.BaseExtensionType):
        return _make_bitwise_type(data_type.storage_type)
    if isinstance(data_type, pa.DictionaryType):
        return pa.dictionary(data_type.index_type, _make_bitwise_type(data_type.value_type), data_type.ordered)
    if pa.types.is_floating(data_type):
        return pa.type_for_alias(f"int{data_type.bit_width}")
    if data_type.num_fields == 0:
        return data_type
    fields = [pa.field("", _make_bitwise_type(data_type.field(index).type)) for index in range(data_type.num_fields)]
    if isinstance(data_type, pa.StructType):
        return pa.struct(fields)
    if isinstance(data_type, pa.UnionType):
        return pa.union(fields, data_type.mode, data_type.type_codes)
    if isinstance(data_type, pa.RunEndEncodedType):
        return pa.run_end_encoded(data_type.run_end_type, fields[1].type)
    if isinstance(data_type, pa.FixedSizeListType):
        return pa.list_(fields[0], data_type.list_size)
    return _LIST_FACTORIES[type(data_type)](fields[0])
