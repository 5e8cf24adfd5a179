"""Writes a table as an Arrow IPC stream, and verifies that the stream reads back as that table."""

from __future__ import annotations

import contextlib
import itertools
from typing import TYPE_CHECKING, TypeVar

import pyarrow as pa

from coblob._arrow_compaction import compact_array
from coblob._arrow_comparison import convert_to_bitwise, is_bitwise_equal, reinterpret_array
from coblob._arrow_errors import name_column_in_errors
from coblob.errors import Error

if TYPE_CHECKING:
    from collections.abc import Callable, Iterator

_Buffer = TypeVar("_Buffer")


def serialize_table(table: pa.Table, prune_dictionaries: bool, allocate_buffer: Callable[[int], _Buffer]) -> _Buffer:
    """Return the stream in the result of allocate_buffer(size), or raise an error that names the failing column."""
    try:
        return _write_verified_stream(table, prune_dictionaries, allocate_buffer)
    except (Error, MemoryError):
        raise
    except Exception:
        # A defect in one column can corrupt the others, so the cause is the column that also fails alone.
        for index, name in enumerate(table.column_names):
            with name_column_in_errors(name):
                _write_verified_stream(table.select([index]), prune_dictionaries, pa.allocate_buffer)
        raise


def _write_verified_stream(
    table: pa.Table, prune_dictionaries: bool, allocate_buffer: Callable[[int], _Buffer]
) -> _Buffer:
    for index, field in enumerate(table.schema):
        value_types = list(_find_dictionary_value_types(field.type))
        if any(isinstance(value_type, pa.BaseExtensionType | pa.DictionaryType) for value_type in value_types):
            raise TypeError(f"Arrow IPC cannot describe the dictionary values of {field.type}; decode the dictionary")
        if prune_dictionaries and value_types:
            table = table.set_column(index, field, _prune_dictionaries(table.column(index)))
    batches = _split_table(table)
    compact_batches = [_compact_batch(batch) for batch in batches]
    size_counter = pa.MockOutputStream()
    _write_stream(size_counter, table.schema, compact_batches)
    buffer = allocate_buffer(size_counter.size())
    _write_stream(pa.FixedSizeBufferWriter(pa.py_buffer(buffer)), table.schema, compact_batches)
    _verify_stream(pa.py_buffer(buffer), batches)
    return buffer


def _find_dictionary_value_types(data_type: pa.DataType) -> Iterator[pa.DataType]:
    if isinstance(data_type, pa.BaseExtensionType):
        yield from _find_dictionary_value_types(data_type.storage_type)
    elif isinstance(data_type, pa.DictionaryType):
        yield data_type.value_type
        yield from _find_dictionary_value_types(data_type.value_type)
    else:
        for index in range(data_type.num_fields):
            yield from _find_dictionary_value_types(data_type.field(index).type)


def _prune_dictionaries(column: pa.ChunkedArray) -> pa.ChunkedArray:
    chunks = column.chunks
    if len(chunks) > 1:
        # A dictionary per chunk would lose the order of the entries. Chunks stay separate only if their dictionaries
        # differ and Arrow cannot unify them, as when the union overflows the index type.
        with contextlib.suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
            parts = [convert_to_bitwise(compact_array(chunk)) for chunk in chunks]
            chunks = [reinterpret_array(pa.concat_arrays(parts), column.type)]
    return pa.chunked_array([compact_array(chunk, prune_dictionaries=True) for chunk in chunks], column.type)


def _split_table(table: pa.Table) -> list[pa.RecordBatch]:
    """Table.to_batches omits the empty chunks after the last row, and with them their dictionaries."""
    batches: list[pa.RecordBatch] = table.to_batches()
    trailing_chunks = [
        list(itertools.takewhile(lambda chunk: len(chunk) == 0, reversed(column.chunks))) for column in table.columns
    ]
    while any(trailing_chunks):
        arrays = [
            chunks.pop() if chunks else _make_empty_chunk(column)
            for chunks, column in zip(trailing_chunks, table.columns, strict=True)
        ]
        batches.append(pa.RecordBatch.from_arrays([compact_array(array) for array in arrays], schema=table.schema))
    return batches


def _make_empty_chunk(column: pa.ChunkedArray) -> pa.Array:
    return column.chunks[-1][:0] if column.num_chunks else pa.nulls(0, column.type)


def _compact_batch(batch: pa.RecordBatch) -> pa.RecordBatch:
    if batch.num_columns == 0:  # from_arrays would lose the row count.
        return batch
    return pa.RecordBatch.from_arrays([compact_array(array) for array in batch.columns], schema=batch.schema)


def _write_stream(sink: pa.NativeFile, schema: pa.Schema, batches: list[pa.RecordBatch]) -> None:
    with pa.ipc.new_stream(sink, schema) as writer:
        for batch in batches:
            writer.write_batch(batch)


def _verify_stream(stream: pa.Buffer, expected_batches: list[pa.RecordBatch]) -> None:
    for actual, expected in itertools.zip_longest(pa.ipc.open_stream(stream), expected_batches):
        if actual is not None and expected is not None and actual.shape == expected.shape:
            actual.validate()
            if all(map(is_bitwise_equal, actual.columns, expected.columns)):
                continue
        raise ValueError(f"pyarrow {pa.__version__} wrote an IPC stream that reads back with other values")
