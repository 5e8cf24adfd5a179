"""Converts the argument of put_table to a pyarrow.Table."""

from __future__ import annotations

from typing import Any, NoReturn

import pyarrow as pa

from coblob._arrow_errors import name_column_in_errors
from coblob._arrow_pandas import import_pandas_frame, import_pandas_series
from coblob._formats import is_instance_of


def import_table(table: object) -> pa.Table:
    if isinstance(table, pa.Table):
        return table
    if isinstance(table, pa.RecordBatch):
        return pa.Table.from_batches([table])
    if isinstance(table, pa.RecordBatchReader):
        return table.read_all()
    if is_instance_of(table, "pandas", "DataFrame"):
        return import_pandas_frame(table)
    if is_instance_of(table, "polars", "DataFrame"):
        return _import_polars_frame(table)
    if not hasattr(table, "__arrow_c_stream__"):
        raise TypeError(f"table must be a pyarrow.Table, a RecordBatch or a DataFrame, not {type(table).__name__}")
    if is_instance_of(table, "pandas", "Series"):
        return import_pandas_series(table)
    imported_table = pa.table(table)
    if type(table).__module__.startswith("polars."):  # Such as the result of collect_batches, which has no dtypes.
        for field in imported_table.schema:
            if pa.types.is_fixed_size_binary(field.type):  # Polars exports only the dtype Object as this type.
                _raise_object_error(field.name)
    return imported_table


def _raise_object_error(name: str) -> NoReturn:
    with name_column_in_errors(name):
        raise TypeError("the dtype Object holds pointers, which are not valid in another process")


def _import_polars_frame(frame: Any) -> pa.Table:
    import polars as pl

    for name, dtype in frame.schema.items():
        if dtype == pl.Object:
            _raise_object_error(name)
    try:
        return pa.table(frame)
    except pa.ArrowException:
        for index, name in enumerate(frame.columns):
            with name_column_in_errors(name):
                pa.table(frame.to_series(index).to_frame())
        raise
