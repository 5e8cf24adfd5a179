"""Makes to_pandas restore the column labels of a frame. Arrow has only text labels, which to_pandas parses."""

from __future__ import annotations

import json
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
    if (labels.inferred_type == "string" and not labels.hasnans) or not _find_changed_labels(table, labels):
        return table
    metadata = table.schema.pandas_metadata
    for column, label in zip(metadata["columns"], labels, strict=False):  # The levels of the index follow.
        column["name"] = repr(tuple(map(_encode_label, label))) if labels.nlevels > 1 else _encode_label(label)
    for description, level in zip(metadata["column_indexes"], getattr(labels, "levels", [labels]), strict=True):
        numpy_type = "date32[day][pyarrow]" if level.inferred_type == "date" else str(level.dtype)
        description.update(pandas_type="object", numpy_type=numpy_type)  # to_pandas casts the names to numpy_type.
    table = _replace_pandas_metadata(table, metadata)
    for label in _find_changed_labels(table, labels):
        with name_column_in_errors(label):
            raise TypeError("to_pandas cannot restore this label; pass frame.rename(columns=str)")
    return table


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
    return _replace_pandas_metadata(table, metadata)


def _replace_pandas_metadata(table: pa.Table, metadata: object) -> pa.Table:
    return table.replace_schema_metadata(table.schema.metadata | {b"pandas": json.dumps(metadata)})


def _encode_label(label: object) -> object:
    import numpy as np

    if isinstance(label, np.generic):
        label = label.item()
    return label if isinstance(label, int | float | None) else str(label)


def _find_changed_labels(table: pa.Table, labels: Any) -> list[object]:
    import pandas as pd

    try:
        restored_labels = table.slice(0, 0).to_pandas().columns
    except (AssertionError, NotImplementedError, SyntaxError, TypeError, ValueError):
        return list(labels)
    return [
        label
        for label, restored in zip(labels, restored_labels, strict=True)
        if (pd.isna(label) != pd.isna(restored) if pd.isna(label) or pd.isna(restored) else label != restored)
    ]
