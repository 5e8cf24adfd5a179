"""Makes to_pandas restore the column labels of a frame. Arrow has only text labels, which to_pandas parses."""

from __future__ import annotations

import importlib.util
import json
from collections.abc import Callable
from typing import Any

import pyarrow as pa

from coblob._arrow_errors import name_column_in_errors


def decode_categorical_labels(frame: Any) -> Any:
    """to_pandas raises for categorical column labels, which a pivot on a categorical column has."""
    import pandas as pd

    labels = frame.columns
    if not any(isinstance(level, pd.CategoricalIndex) for level in getattr(labels, "levels", [labels])):
        return frame
    frame = frame.copy(deep=False)
    is_nested = isinstance(labels, pd.MultiIndex)
    frame.columns = (
        pd.MultiIndex.from_tuples(list(labels), names=labels.names)
        if is_nested
        else pd.Index(list(labels), name=labels.name)
    )
    return frame


def record_labels(table: pa.Table, labels: Any) -> pa.Table:
    """Return table with pandas metadata that restores labels, or raise TypeError."""
    for name in labels.names:
        if isinstance(name, tuple):  # The metadata is JSON, which has only lists.
            with name_column_in_errors(name):
                raise TypeError("to_pandas cannot restore this name of the labels; pass frame.rename_axis(columns=str)")
    if (labels.inferred_type == "string" and not labels.hasnans) or not _find_changed_labels(table, labels):
        return table
    levels = getattr(labels, "levels", [labels])
    dtypes = ["date32[day][pyarrow]" if level.inferred_type == "date" else str(level.dtype) for level in levels]
    table = _write_labels(table, labels, _encode_label, dtypes)
    if not _find_changed_labels(table, labels):  # With built-in dtypes, a reader does not need this package.
        return table
    from coblob._pandas_label_dtype import LabelDtype, serialize_label

    table = _write_labels(table, labels, serialize_label, [LabelDtype.name] * labels.nlevels)
    for label in _find_changed_labels(table, labels):
        with name_column_in_errors(label):
            raise TypeError("to_pandas cannot restore this label; pass frame.rename(columns=str)")
    return table


def register_label_dtype(schema: pa.Schema) -> None:
    """Register LabelDtype if schema uses it. Importing pandas is slow, and a reader need not have it."""
    if b'"coblob.pandas_label"' in (schema.metadata or {}).get(b"pandas", b"") and importlib.util.find_spec("pandas"):
        importlib.import_module("coblob._pandas_label_dtype")


def _write_labels(table: pa.Table, labels: Any, encode: Callable[[object], object], dtypes: list[str]) -> pa.Table:
    metadata = table.schema.pandas_metadata
    for column, label in zip(metadata["columns"], labels, strict=False):  # The levels of the index follow.
        column["name"] = repr(tuple(map(encode, label))) if labels.nlevels > 1 else encode(label)
    for description, dtype in zip(metadata["column_indexes"], dtypes, strict=True):
        description.update(pandas_type="object", numpy_type=dtype)  # to_pandas casts the names to numpy_type.
    return replace_pandas_metadata(table, metadata)


def record_index_names(table: pa.Table, frame: Any) -> pa.Table:
    """pyarrow records a numeric name, such as that of frame.set_index(0), as text."""
    if all(isinstance(name, str | None) for name in frame.index.names):
        return table
    metadata = table.schema.pandas_metadata
    descriptions = metadata["columns"][len(frame.columns) :] or metadata["index_columns"]
    for description, name in zip(descriptions, frame.index.names, strict=True):
        description["name"] = _encode_label(name)
        if description["name"] != name:
            with name_column_in_errors(name):
                raise TypeError("to_pandas cannot restore this index name; pass frame.rename_axis(index=str)")
    return replace_pandas_metadata(table, metadata)


def replace_pandas_metadata(table: pa.Table, metadata: object) -> pa.Table:
    schema_metadata = table.schema.metadata | {b"pandas": json.dumps(metadata)}
    if table.num_columns == 0:  # replace_schema_metadata takes the row count from the columns.
        return pa.table([pa.nulls(table.num_rows)], ["rows"], metadata=schema_metadata).select([])
    return table.replace_schema_metadata(schema_metadata)


def _encode_label(label: object) -> object:
    import numpy as np

    if isinstance(label, np.generic):
        label = label.item()
    return label if isinstance(label, int | float | None) else str(label)


def _find_changed_labels(table: pa.Table, labels: Any) -> list[object]:
    try:
        # to_pandas raises for an empty chunk of zoned intervals.
        restored_labels = table.slice(0, 1).to_pandas().columns
    except (AssertionError, KeyError, NotImplementedError, SyntaxError, TypeError, ValueError):
        return list(labels) or [labels.name]  # The dtype of no labels can fail too.
    return [label for label, restored in zip(labels, restored_labels, strict=True) if _is_changed(label, restored)]


def _is_changed(label: object, restored: object) -> bool:
    import numpy as np
    import pandas as pd

    if pd.isna(label) or pd.isna(restored):
        return bool(pd.isna(label) != pd.isna(restored))
    # NumPy rounds an integer before it compares it with a float.
    label, restored = (
        value.item() if isinstance(value, np.number) and value.dtype.kind in "iuf" else value
        for value in (label, restored)
    )
    return bool(label != restored)
