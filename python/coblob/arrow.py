"""Arrow tables as blobs, in the uncompressed Arrow IPC stream format.

With a coblob.asyncio.Client, the functions that take a client return coroutines.
The put functions also take a Transaction, and the get functions a DatasetSnapshot.
"""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, TypeVar, overload

import pyarrow as pa

if int(pa.__version__.partition(".")[0]) < 21:  # pip checks the version only if the extra "arrow" is requested.
    raise ImportError(f"coblob.arrow needs pyarrow 21 or later, not {pa.__version__}")

from coblob._arrow_import import import_table
from coblob._arrow_pandas import register_index_types
from coblob._arrow_stream import serialize_table
from coblob._formats import create_buffer, describe_value, load_result, make_absent_view_error, publish_buffer
from coblob._pandas_labels import register_label_dtype

if TYPE_CHECKING:
    from collections.abc import Coroutine

    from typing_extensions import Unpack

    from coblob import View
    from coblob._options import AsyncReader, Key, Publisher, PutOptions, Reader, ReadOptions

__all__ = ["get_table", "load_table", "put_table"]

_Version = TypeVar("_Version")
_FILE_MAGIC = b"ARROW1"


def put_table(
    client: Publisher[_Version],
    key: Key,
    table: object,
    *,
    prune_dictionaries: bool = False,
    **options: Unpack[PutOptions],
) -> _Version:
    """Store table with its schema, and return the version. options are those of Client.put.

    table is a pyarrow.Table or RecordBatch, a pandas or Polars DataFrame, or any object with __arrow_c_stream__.
    prune_dictionaries drops the dictionary entries that no row uses, which shrinks a slice of a categorical column.
    It is off by default because it changes the categories and their codes; see journal/array-formats.md.

    A column that cannot be stored exactly raises TypeError or ValueError with its name, and nothing is written.
    """
    buffer = serialize_table(import_table(table), prune_dictionaries, lambda size: create_buffer(client, size))
    return publish_buffer(client, key, buffer, options)


@overload
def get_table(client: Reader, key: Key, **options: Unpack[ReadOptions]) -> pa.Table: ...
@overload
def get_table(client: AsyncReader, key: Key, **options: Unpack[ReadOptions]) -> Coroutine[Any, Any, pa.Table]: ...
def get_table(client: Any, key: Key, **options: Unpack[ReadOptions]) -> object:
    """Return the table that put_table stored, without copying it. options are those of Client.get."""
    return load_result(load_table, client.get(key, **options))


def load_table(view: View) -> pa.Table:
    """Return the table of the Arrow IPC stream or file in view, without copying it. Its columns keep view alive."""
    if view is None:
        raise make_absent_view_error()
    open_reader = pa.ipc.open_file if view[: len(_FILE_MAGIC)] == _FILE_MAGIC else pa.ipc.open_stream
    try:
        table = open_reader(pa.py_buffer(view)).read_all()
    except (pa.ArrowInvalid, OSError) as error:
        raise ValueError(
            f"{describe_value(view)}, and is no complete Arrow IPC stream or file; store it with put_table"
        ) from error
    if register_index_types(table.schema):
        table = open_reader(pa.py_buffer(view)).read_all()
    register_label_dtype(table.schema)
    return table
