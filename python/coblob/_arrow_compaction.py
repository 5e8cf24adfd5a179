"""Rebuilds Arrow arrays so that they start at offset 0 and their buffers hold only the bytes that their rows use.

Arrow's IPC writer cannot be trusted with any other array. It corrupts the stream for some offsets, and it stores, and
so discloses, rows of the array that a slice or a selection was taken from.
"""

from __future__ import annotations

from typing import Any

import pyarrow as pa

from coblob._arrow_comparison import convert_to_bitwise, reinterpret_array
from coblob._native import compact_byte_views, merge_ranges


def compact_array(array: pa.Array, prune_dictionaries: bool = False) -> pa.Array:
    """Return an array with equal rows. Without prune_dictionaries, its dictionaries and their indices are equal too."""
    data_type = array.type
    if isinstance(data_type, pa.BaseExtensionType):
        return pa.ExtensionArray.from_storage(data_type, compact_array(array.storage, prune_dictionaries))
    if isinstance(data_type, pa.DictionaryType):
        return _compact_dictionary(array, prune_dictionaries)
    if pa.types.is_string_view(data_type) or pa.types.is_binary_view(data_type):
        return _compact_byte_views(array)
    split_array = _SPLIT_FUNCTIONS.get(type(data_type))
    if split_array is None:
        return _compact_flat_array(array)
    buffers, children = split_array(array)
    children = [compact_array(child, prune_dictionaries) for child in children]
    return pa.Array.from_buffers(data_type, len(array), [_copy_validity(array), *buffers], children=children)


def _call_kernel(name: str, *arguments: object) -> Any:
    import pyarrow.compute as pc  # It takes as long to import as pyarrow itself.

    return getattr(pc, name)(*arguments)


def _view_buffer(array: pa.Array, buffer_index: int, element_type: pa.DataType, extra_count: int = 0) -> pa.Array:
    """Return the elements of a buffer that belong to the rows of array, and extra_count more."""
    if len(array) == 0:  # Its buffers can be absent, or end before its offset.
        return pa.array([0] * extra_count, element_type)
    buffers = [None, array.buffers()[buffer_index]]
    return pa.Array.from_buffers(element_type, len(array) + extra_count, buffers, offset=array.offset)


def _get_data_buffer(array: pa.Array) -> pa.Buffer:
    """Return exactly the elements of an array of fixed width."""
    width = array.type.byte_width
    return array.buffers()[1].slice(array.offset * width, len(array) * width) if len(array) else pa.py_buffer(b"")


def _copy_validity(array: pa.Array) -> pa.Buffer | None:
    return pa.concat_arrays([_view_buffer(array, 0, pa.bool_())]).buffers()[1] if array.null_count else None


def _compact_flat_array(array: pa.Array) -> pa.Array:
    data_type = array.type
    if len(array) == 0 or pa.types.is_null(data_type):
        return pa.nulls(len(array), data_type)
    _, *offset_buffers, data = array.buffers()
    if offset_buffers:
        is_large = pa.types.is_large_string(data_type) or pa.types.is_large_binary(data_type)
        offsets = _view_buffer(array, 1, pa.int64() if is_large else pa.int32(), extra_count=1)
        used_size = offsets[-1].as_py() - offsets[0].as_py()
    else:
        used_size = len(array) * data_type.bit_width / 8
    return array if array.offset == 0 and data is not None and used_size == data.size else pa.concat_arrays([array])


def _compact_byte_views(array: pa.Array) -> pa.Array:
    validity = _copy_validity(array)
    views = _get_data_buffer(_view_buffer(array, 1, pa.binary(16)))
    buffers = compact_byte_views(validity or b"", views, [buffer or b"" for buffer in array.buffers()[2:]])
    return pa.Array.from_buffers(array.type, len(array), [validity, *map(pa.py_buffer, buffers)])


def _compact_dictionary(array: pa.DictionaryArray, prune_dictionaries: bool) -> pa.Array:
    indices, entries = _compact_flat_array(array.indices), array.dictionary
    if prune_dictionaries:
        entries, offsets = _gather_ranges(entries, indices, indices.is_valid())
        indices = _call_kernel("if_else", indices.is_valid(), offsets.cast(indices.type), indices)
    entries = compact_array(entries, prune_dictionaries)
    return pa.DictionaryArray.from_arrays(indices, entries, ordered=array.type.ordered)


def _gather_ranges(values: pa.Array, starts: pa.Array, sizes: pa.Array) -> tuple[pa.Array, pa.Array]:
    """Return the elements of values that are in any of the ranges, in their original order, and the new starts."""
    offsets, ranges = merge_ranges(*(_get_data_buffer(array.cast(pa.int64())) for array in (starts, sizes)))
    if len(ranges) > 1:
        # concat_arrays fails for an empty child with an offset, and repeats all data buffers of views for each slice.
        # It also rewrites a dictionary that has a NaN, since that differs from itself.
        first = ranges[0][0]
        source = convert_to_bitwise(compact_array(values[first : ranges[-1][1]]))
        parts = [source[start - first : end - first] for start, end in ranges]
        values = reinterpret_array(pa.concat_arrays(parts), values.type)
    else:
        values = values[slice(*ranges[0])] if ranges else values[:0]
    return values, pa.Array.from_buffers(pa.int64(), len(starts), [None, pa.py_buffer(offsets)])


# The compact buffers of a nested array without the validity bitmap, and the used rows of its children.
_Parts = tuple[list[pa.Buffer], list[pa.Array]]


def _split_struct(array: pa.Array) -> _Parts:
    return [], [array.field(index) for index in range(array.type.num_fields)]


def _split_fixed_size_list(array: pa.Array) -> _Parts:
    return [], [array.values.slice(array.offset * array.type.list_size, len(array) * array.type.list_size)]


def _split_list(array: pa.Array) -> _Parts:
    offsets = _view_buffer(array, 1, pa.int64() if pa.types.is_large_list(array.type) else pa.int32(), extra_count=1)
    start, end = offsets[0].as_py(), offsets[-1].as_py()
    if start != 0:
        offsets = _call_kernel("subtract", offsets, offsets[0])
    return [_get_data_buffer(offsets)], [array.values[start:end]]


def _split_list_view(array: pa.Array) -> _Parts:
    offset_type = pa.int64() if pa.types.is_large_list_view(array.type) else pa.int32()
    sizes = _call_kernel("if_else", array.is_valid(), _view_buffer(array, 2, offset_type), pa.scalar(0, offset_type))
    values, offsets = _gather_ranges(array.values, _view_buffer(array, 1, offset_type), sizes)
    return [_get_data_buffer(offsets.cast(offset_type)), _get_data_buffer(sizes)], [values]


def _split_sparse_union(array: pa.Array) -> _Parts:
    return [_get_data_buffer(_view_buffer(array, 1, pa.int8()))], _split_struct(array)[1]


def _split_dense_union(array: pa.Array) -> _Parts:
    type_codes, offsets = _view_buffer(array, 1, pa.int8()), _view_buffer(array, 2, pa.int32())
    children = []
    for index, type_code in enumerate(array.type.type_codes):
        is_selected = _call_kernel("equal", type_codes, type_code)
        child, child_offsets = _gather_ranges(array.field(index), offsets, is_selected)
        offsets = _call_kernel("if_else", is_selected, child_offsets.cast(pa.int32()), offsets)
        children.append(child)
    return [_get_data_buffer(type_codes), _get_data_buffer(offsets)], children


def _split_run_end_encoded(array: pa.Array) -> _Parts:
    if len(array) == 0:
        return [], [array.run_ends[:0], array.values[:0]]
    runs = (array.find_physical_offset(), array.find_physical_length())
    run_ends = _call_kernel("subtract", array.run_ends.slice(*runs), array.offset)
    run_ends = _call_kernel("min_element_wise", run_ends, len(array))
    return [], [run_ends.cast(array.type.run_end_type), array.values.slice(*runs)]


_SPLIT_FUNCTIONS = {
    pa.DenseUnionType: _split_dense_union,
    pa.FixedSizeListType: _split_fixed_size_list,
    pa.LargeListType: _split_list,
    pa.LargeListViewType: _split_list_view,
    pa.ListType: _split_list,
    pa.ListViewType: _split_list_view,
    pa.MapType: _split_list,
    pa.RunEndEncodedType: _split_run_end_encoded,
    pa.SparseUnionType: _split_sparse_union,
    pa.StructType: _split_struct,
}
