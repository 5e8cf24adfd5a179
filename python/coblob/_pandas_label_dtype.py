"""A pandas dtype for column labels that no built-in dtype parses from text, such as intervals or mixed types.

to_pandas casts the stored names to the dtype that the metadata names. This dtype decodes them. Each name is JSON:
a scalar, or an array of a key of _DECODERS and its arguments. Importing this module registers the dtype.
"""

from __future__ import annotations

import datetime
import json
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

_DECODERS: dict[str, Callable[..., object]] = {
    "date": datetime.date.fromisoformat,
    "interval": pd.Interval,
    "period": lambda ordinal, frequency: pd.Period(ordinal=ordinal, freq=frequency),
    "time": datetime.time.fromisoformat,
    "timedelta": lambda text, unit: pd.Timedelta(text).as_unit(unit),
    "timestamp": lambda text, unit, time_zone: pd.Timestamp(text, tz=time_zone).as_unit(unit),
    "tuple": lambda *items: items,
}


def serialize_label(label: object) -> str:
    return json.dumps(_encode_value(label))


def _encode_value(value: Any) -> object:
    match value:
        case _ if value is pd.NaT:
            return None
        case pd.Interval():
            return ["interval", _encode_value(value.left), _encode_value(value.right), value.closed]
        case pd.Period():
            return ["period", value.ordinal, value.freqstr]
        case datetime.datetime():
            time_zone = value.tzinfo and pa.timestamp("s", value.tzinfo).tz
            return ["timestamp", value.isoformat(), pd.Timestamp(value).unit, time_zone]
        case datetime.timedelta():
            return ["timedelta", str(pd.Timedelta(value)), pd.Timedelta(value).unit]
        case datetime.date():
            return ["date", value.isoformat()]
        case datetime.time():
            return ["time", value.isoformat()]
        case tuple():
            return ["tuple", *map(_encode_value, value)]
        case np.generic():
            value = value.item()
    return value if isinstance(value, int | float | None) else str(value)


def _decode_value(value: object) -> object:
    return _DECODERS[value[0]](*map(_decode_value, value[1:])) if isinstance(value, list) else value


class _LabelDecoder(pd.api.extensions.ExtensionArray):  # type: ignore[misc]
    @classmethod
    def _from_sequence(cls, scalars: Iterable[str], *, dtype: object = None, copy: bool = False) -> Any:
        """Return an array of a built-in dtype, so that the frame does not depend on this module."""
        return pd.Index([_decode_value(json.loads(name)) for name in scalars], tupleize_cols=False).array


@pd.api.extensions.register_extension_dtype
class LabelDtype(pd.api.extensions.ExtensionDtype):  # type: ignore[misc]
    name = "coblob.pandas_label"
    type = object

    @classmethod
    def construct_array_type(cls) -> Any:
        return _LabelDecoder
