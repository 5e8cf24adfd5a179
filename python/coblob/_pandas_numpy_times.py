"""Refuses objects that mix NumPy times with numbers. pyarrow crashes on some, and stores others as integers."""

from __future__ import annotations

import collections
from collections.abc import Iterable, ValuesView
from typing import Any

from coblob._arrow_errors import name_column_in_errors


def check_numpy_times(frame: Any) -> None:
    import pandas as pd

    levels = getattr(frame.index, "levels", [frame.index])
    for name, values in [*frame.items(), *((level.name, level) for level in levels)]:
        if isinstance(values.dtype, pd.CategoricalDtype):
            values = values.dtype.categories
        if values.dtype == object:
            with name_column_in_errors(name):
                _check_siblings(values.to_numpy(), set())


def _check_siblings(values: Iterable[Any], kinds: set[str]) -> None:
    """values get one Arrow type, as do the elements of arrays with the dtype kinds in kinds."""
    import numpy as np

    values = list(values)
    types = set(map(type, values))
    kinds |= {np.dtype(value_type).kind for value_type in types if issubclass(value_type, np.generic)}
    if (len(kinds) > 1 and not kinds.isdisjoint("mM")) or ("m" in kinds and not types.isdisjoint((bool, int))):
        raise TypeError("it mixes numpy.datetime64 or numpy.timedelta64 with values of another type")
    if not any(issubclass(value_type, dict | list | np.ndarray | set | tuple | ValuesView) for value_type in types):
        return
    elements: list[Any] = []
    element_kinds: set[str] = set()
    values_by_key = collections.defaultdict(list)
    for value in values:
        if isinstance(value, np.ndarray) and value.dtype != object:
            element_kinds.add(value.dtype.kind)
        elif isinstance(value, list | np.ndarray | set | tuple | ValuesView):
            elements.extend(value)
        elif isinstance(value, dict):
            for key, item in value.items():
                values_by_key[key.encode() if isinstance(key, str) else key].append(item)
    _check_siblings(elements, element_kinds)
    for items in values_by_key.values():
        _check_siblings(items, set())
