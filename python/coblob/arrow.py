"""Arrow tables as blobs, in the uncompressed Arrow IPC stream format."""

from __future__ import annotations

from typing import TYPE_CHECKING

import pyarrow as pa

if TYPE_CHECKING:
    from typing_extensions import Unpack

    from coblob import Client, View
    from coblob._options import Key, PutOptions, ReadOptions

__all__ = ["get_table", "load_table", "put_table"]


def put_table(client: Client, key: Key, table: pa.Table | pa.RecordBatch, **options: Unpack[PutOptions]) -> int:
    """Store table with its schema, and return the version. options are those of Client.put."""
    if not isinstance(table, pa.Table | pa.RecordBatch):
        raise TypeError(f"table must be a pyarrow.Table or pyarrow.RecordBatch, not {type(table).__name__}")
    size_counter = pa.MockOutputStream()
    _write_stream(size_counter, table)
    buffer = client.create_buffer(size_counter.size())
    _write_stream(pa.FixedSizeBufferWriter(pa.py_buffer(buffer)), table)
    return client.publish(key, buffer, **options)


def get_table(client: Client, key: Key, **options: Unpack[ReadOptions]) -> pa.Table:
    """Return the table that put_table stored, without copying it. options are those of Client.get."""
    return load_table(client.get(key, **options))


def load_table(view: View) -> pa.Table:
    """Return the table in view, without copying it. Its columns keep view alive."""
    if view is None:
        raise TypeError("view is None, which get_many and get_snapshot return for an absent key")
    try:
        reader = pa.ipc.open_stream(pa.py_buffer(view))
    except (pa.ArrowInvalid, OSError) as error:
        raise ValueError(f"the value of {len(view)} bytes has no Arrow IPC schema; store it with put_table") from error
    return reader.read_all()


def _write_stream(sink: pa.NativeFile, table: pa.Table | pa.RecordBatch) -> None:
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write(table)
