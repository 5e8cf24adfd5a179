"""Converts a pandas frame to a table whose to_pandas returns its labels and values. pyarrow changes some silently."""

from __future__ import annotations

import datetime
import importlib.util
import re
from typing import Any

import pyarrow as pa

from coblob._arrow_errors import name_column_in_errors
from coblob._pandas_labels import decode_categorical_labels, record_index_names, record_labels, replace_pandas_metadata
from coblob._pandas_numpy_times import check_numpy_times

# Results of pandas.api.types.infer_dtype for which pyarrow converts each object exactly, or raises.
_EXACT_OBJECT_KINDS = {"boolean", "bytes", "decimal", "empty", "integer", "string"}
_ROUNDING_MESSAGE = "to_pandas rounds its integers beyond 2**53 because others are missing; pass a pyarrow.Table"


class _CategoricalType(pa.ExtensionType):  # type: ignore[misc]
    """A categorical of intervals, periods or timestamps with a time zone, such as the result of pandas.cut.

    to_pandas ignores the logical type of a dictionary's values, and Arrow IPC cannot describe an extension type there.
    So the storage is a dictionary of plain values, and this type has the pandas dtype of the categories.
    """

    def __init__(self, storage_type: pa.DictionaryType, category_dtype: str) -> None:
        self._category_dtype = category_dtype
        super().__init__(storage_type, "coblob.pandas_categorical")

    def __arrow_ext_serialize__(self) -> bytes:
        return self._category_dtype.encode()

    @classmethod
    def __arrow_ext_deserialize__(cls, storage_type: pa.DictionaryType, serialized: bytes) -> _CategoricalType:
        return cls(storage_type, serialized.decode())

    def __eq__(self, other: object) -> bool:
        """pyarrow compares only the storage types, so concat_tables would mix periods of days and months."""
        return isinstance(other, _CategoricalType) and self._get_parameters() == other._get_parameters()

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(self._get_parameters())

    def _get_parameters(self) -> tuple[pa.DataType, str]:
        return self.storage_type, self._category_dtype

    def to_pandas_dtype(self) -> _CategoricalType:
        """pyarrow calls __from_arrow__ of the result."""
        return self

    def __from_arrow__(self, column: pa.Array | pa.ChunkedArray) -> Any:
        import pandas as pd

        chunks = column.chunks if isinstance(column, pa.ChunkedArray) else [column]
        dtype = pd.api.types.pandas_dtype(self._category_dtype)
        parts = [
            pd.Categorical.from_codes(
                array.indices.fill_null(-1).to_numpy(), dtype.__from_arrow__(array.dictionary), array.type.ordered
            )
            for array in [chunk.storage for chunk in chunks] or [pa.nulls(0, self.storage_type)]
        ]
        return pd.concat(map(pd.Series, parts)).array


pa.register_extension_type(_CategoricalType(pa.dictionary(pa.int8(), pa.int64()), "period[D]"))


def register_index_types(schema: pa.Schema) -> bool:
    """Return True if the stream must be parsed again, because its index has a type that pandas had not registered.

    pandas registers its periods and intervals at its first conversion of one. Without that, to_pandas returns the
    storage of such an index, such as integers.
    """
    if not re.search(rb'"(interval|period)\[', (schema.metadata or {}).get(b"pandas", b"")):
        return False
    index_names = schema.pandas_metadata["index_columns"]
    type_names = [(field.metadata or {}).get(b"ARROW:extension:name") for field in schema if field.name in index_names]
    if {b"pandas.interval", b"pandas.period"}.isdisjoint(type_names) or not importlib.util.find_spec("pandas"):
        return False
    import pandas as pd

    pa.array(pd.array([], "period[D]"))
    return True


def import_pandas_frame(frame: Any) -> pa.Table:
    import pandas as pd

    _check_coded_integers(frame.columns)
    if isinstance(frame.index, pd.MultiIndex):
        _check_coded_integers(frame.index)
    check_numpy_times(frame)
    frame = decode_categorical_labels(frame)
    table = _convert_frame(frame)
    # The table has the levels of the index after the columns, unless the index is a range.
    row_index = frame.index.set_names([None] * frame.index.nlevels)  # An integer name would hide a level number.
    sources = [column for _, column in frame.items()]
    sources += [row_index.get_level_values(level) for level in range(table.num_columns - len(sources))]
    for index, (name, source) in enumerate(zip(table.column_names, sources, strict=True)):
        column = table.column(index)
        if not isinstance(source.dtype, pd.CategoricalDtype):
            _check_objects(name, source, column)
            is_level = index >= len(frame.columns)
            is_unparsable = _is_unparsable_arrow_dtype(source.dtype)
            if is_unparsable:
                table = _record_dtype(table, index, "object")
            if is_level or is_unparsable or source.dtype == object:
                with name_column_in_errors(name):
                    _check_nested_timestamps(column.type)
                    if _has_rounded_integers(column):
                        table = _record_nullable_dtype(table, index, is_level)
        elif _needs_categorical_type(source.dtype):
            with name_column_in_errors(name):
                table = table.set_column(index, name, _wrap_categorical(column, source.dtype.categories))
        else:
            _check_objects(name, source.dtype.categories, column.chunk(0).dictionary)
    # to_pandas raises for an empty chunk of zoned intervals. Dictionaries and list views need theirs.
    needs_chunk = any(isinstance(source.dtype, pd.ArrowDtype | pd.CategoricalDtype) for source in sources)
    if table.num_rows == 0 and not needs_chunk:
        table = pa.Table.from_batches([], table.schema)
    _check_columns(table, len(frame.columns))
    for source in [*sources, *getattr(frame.columns, "levels", [frame.columns])]:
        with name_column_in_errors(source.name):
            _check_time_zone(source)
    # record_labels calls to_pandas, which raises for interval categories without _CategoricalType.
    table = record_index_names(record_labels(table, frame.columns), frame)
    _check_shape(table, frame)
    return table


def import_pandas_series(series: Any) -> pa.Table:
    """The fields of its dicts or structs become the columns."""
    import pandas as pd

    if series.index.name is not None or not series.index.equals(pd.RangeIndex(len(series))):
        raise TypeError("the Arrow stream of a Series lacks its index; pass to_frame() or reset_index(drop=True)")
    check_numpy_times(series.to_frame())
    table = pa.table(series)
    if series.dtype == object:
        _check_objects(series.name, series, table.to_struct_array())
    for name, column in zip(table.column_names, table.columns, strict=True):
        with name_column_in_errors(name):
            _check_nested_timestamps(column.type)
            if _has_rounded_integers(column):
                raise TypeError("to_pandas would round its integers beside missing values; pass a pyarrow.Table")
    return table


def _check_columns(table: pa.Table, first_level_index: int) -> None:
    """Refuse the types that Arrow stores and to_pandas then changes or cannot convert."""
    has_multi_index = table.num_columns > first_level_index + 1
    for index, (name, column) in enumerate(zip(table.column_names, table.columns, strict=True)):
        data_type = column.type
        is_level = index >= first_level_index
        if is_level and pa.types.is_time64(data_type):  # to_pandas ignores its dtype, and refuses nanoseconds.
            with name_column_in_errors(name):
                column.to_pandas()
        if pa.types.is_primitive(data_type) and not _has_time_zone(data_type):
            continue
        with name_column_in_errors(name):
            if pa.types.is_dictionary(data_type) and _has_time_zone(data_type.value_type):
                raise TypeError("to_pandas drops the time zone of its categories; pass a pyarrow.Table")
            if has_multi_index and is_level and pa.types.is_nested(data_type):
                raise TypeError("to_pandas cannot restore a MultiIndex with nested values; pass frame.reset_index()")
            column[:1].to_pandas()


def _check_time_zone(source: Any) -> None:
    """Arrow stores only the name of a fixed offset such as tzoffset("CET", 3600), which can be that of another zone."""
    import pandas as pd

    if not isinstance(source.dtype, pd.DatetimeTZDtype):
        return
    times = pd.DatetimeIndex(source)
    name = pa.timestamp("s", times.tz).tz
    if name != str(times.tz) and not times.tz_localize(None).equals(times.tz_convert(name).tz_localize(None)):
        raise TypeError(f"its time zone would read back as {name!r}, with other local times; use tz_convert")


def _check_shape(table: pa.Table, frame: Any) -> None:
    """Refuse any other frame whose metadata to_pandas cannot apply."""
    try:
        restored = table.slice(0, 1).to_pandas()
    except Exception as error:
        raise TypeError(f"to_pandas cannot restore this frame: {error}; pass a pyarrow.Table") from error
    if (len(restored.columns), restored.index.nlevels) != (len(frame.columns), frame.index.nlevels):
        raise TypeError(f"to_pandas cannot tell the index from the columns among the fields {table.column_names}")


def _has_time_zone(data_type: pa.DataType) -> bool:
    return pa.types.is_timestamp(data_type) and data_type.tz is not None


def _check_coded_integers(axis: Any) -> None:
    """pandas decodes the integers of a MultiIndex or a CategoricalIndex to float64 if an entry is missing."""
    import pandas as pd

    if isinstance(axis, pd.CategoricalIndex):
        axis = pd.MultiIndex([axis.categories], [axis.codes], names=axis.names)
    if not isinstance(axis, pd.MultiIndex):
        return
    for level, codes in zip(axis.levels, axis.codes, strict=True):
        if isinstance(level, pd.CategoricalIndex) and level.hasnans:  # groupby(dropna=False) gives NaN a code.
            _check_coded_integers(level[codes[codes >= 0]])
        if level.dtype.kind in "iu" and -1 in codes:
            with name_column_in_errors(level.name):
                if _has_rounded_integers(pa.chunked_array([level.to_numpy()]).take(pa.array(codes, mask=codes < 0))):
                    raise TypeError(_ROUNDING_MESSAGE)


def _is_unparsable_arrow_dtype(dtype: Any) -> bool:
    """to_pandas parses the name of each dtype, which fails for most Arrow types with parameters, such as lists."""
    import pandas as pd

    if not isinstance(dtype, pd.ArrowDtype):
        return False
    try:
        pd.api.types.pandas_dtype(str(dtype))
    except (NotImplementedError, TypeError, ValueError):
        return True
    return False


def _check_nested_timestamps(data_type: pa.DataType, is_in_struct: bool = False) -> None:
    """to_pandas converts a nested timestamp to datetime.datetime below a struct, and otherwise to numpy.datetime64."""
    is_in_struct = is_in_struct or pa.types.is_struct(data_type)
    for index in range(data_type.num_fields):
        child_type = data_type.field(index).type
        if not isinstance(child_type, pa.TimestampType | pa.DurationType):
            _check_nested_timestamps(child_type, is_in_struct)
        elif is_in_struct and child_type.unit == "ns":
            raise TypeError(f"to_pandas converts {child_type} in a dict to integers; pass a pyarrow.Table")
        elif not is_in_struct and _has_time_zone(child_type):
            raise TypeError("to_pandas drops the time zone of timestamps in a list; pass a pyarrow.Table")


def _has_rounded_integers(column: pa.ChunkedArray) -> bool:
    """to_pandas converts integers with a null in any chunk to float64, unless the metadata names a nullable dtype."""
    if pa.types.is_run_end_encoded(column.type):
        return _has_rounded_integers(
            pa.chunked_array([chunk.values for chunk in column.chunks], column.type.value_type)
        )
    if pa.types.is_nested(column.type):
        children = zip(*map(_list_children, column.chunks), strict=True)
        return any(_has_rounded_integers(pa.chunked_array(chunks)) for chunks in children)
    if not pa.types.is_integer(column.type) or not 0 < column.null_count < len(column):
        return False
    values = column.drop_null().to_numpy()
    return max(int(values.max()), -int(values.min())) > 2**53


def _list_children(array: pa.Array) -> list[pa.Array]:
    if isinstance(array, pa.StructArray):
        return [array.field(index) for index in range(array.type.num_fields)]
    if isinstance(array, pa.MapArray):
        return [array.items]
    if isinstance(array, pa.FixedSizeListArray):  # flatten omits the nulls that pad a null row.
        return [array.values.slice(array.offset * array.type.list_size, len(array) * array.type.list_size)]
    return [array.flatten()] if isinstance(array, pa.lib.BaseListArray) else []


def _record_nullable_dtype(table: pa.Table, index: int, is_level: bool) -> pa.Table:
    data_type = table.field(index).type
    if is_level or not pa.types.is_integer(data_type):  # to_pandas ignores the dtype of a level of the index.
        raise TypeError(_ROUNDING_MESSAGE)
    return _record_dtype(table, index, "Int64" if pa.types.is_signed_integer(data_type) else "UInt64")


def _record_dtype(table: pa.Table, index: int, dtype_name: str) -> pa.Table:
    metadata = table.schema.pandas_metadata
    metadata["columns"][index]["numpy_type"] = dtype_name
    return replace_pandas_metadata(table, metadata)


def _needs_categorical_type(dtype: Any) -> bool:
    import pandas as pd

    if not isinstance(dtype, pd.CategoricalDtype):
        return False
    category_dtype = dtype.categories.dtype
    if isinstance(category_dtype, pd.ArrowDtype):
        return _has_time_zone(category_dtype.pyarrow_dtype)
    return isinstance(category_dtype, pd.IntervalDtype | pd.PeriodDtype | pd.DatetimeTZDtype)


def _convert_frame(frame: Any) -> pa.Table:
    """The columns for _wrap_categorical get integer categories, because older versions of pyarrow refuse periods."""
    import numpy as np

    frame = frame.copy(deep=False)
    # pyarrow avoids a duplicate field name for a level of the index only if the name of the level is text.
    frame.index = frame.index.set_names([None if name is None else str(name) for name in frame.index.names])
    for index, dtype in enumerate(frame.dtypes):
        if _needs_categorical_type(dtype):
            frame.isetitem(index, frame.iloc[:, index].array.rename_categories(range(len(dtype.categories))))
        elif isinstance(dtype, np.dtype) and dtype.kind == "S" and len(frame) > 0:  # pyarrow cuts it at a NUL byte.
            frame.isetitem(index, frame.iloc[:, index].astype(object))
    try:
        # Older versions of pyarrow write unreadable metadata for a level that they describe as a range.
        return pa.Table.from_pandas(frame, preserve_index=True if frame.index.nlevels > 1 else None)
    except Exception:
        for name, column in frame.items():  # pyarrow omits the name from some errors, such as OverflowError.
            with name_column_in_errors(name):
                pa.array(column)
        raise


def _wrap_categorical(column: pa.ChunkedArray, categories: Any) -> pa.Array:
    entries = pa.array(categories)
    if isinstance(entries, pa.ChunkedArray):
        entries = entries.combine_chunks()
    indices = pa.concat_arrays([chunk.indices for chunk in column.chunks])
    storage = pa.DictionaryArray.from_arrays(indices, getattr(entries, "storage", entries), ordered=column.type.ordered)
    data_type = _CategoricalType(storage.type, str(categories.dtype))
    array = pa.ExtensionArray.from_storage(data_type, storage)
    if not data_type.__from_arrow__(array[:0]).categories.equals(categories):
        raise TypeError(f"its categories of dtype {categories.dtype} read back with other values")
    return array


def _check_objects(name: str, values: Any, converted: pa.Array | pa.ChunkedArray) -> None:
    """pyarrow infers one type for all objects of a column, and coerces the others to it."""
    import pandas as pd

    if values.dtype != object or pd.api.types.infer_dtype(values) in _EXACT_OBJECT_KINDS:
        return
    # For infer_dtype, a datetime is a date too, and a numpy.longdouble is a float.
    if set(map(type, values)) - {type(None)} in ({datetime.date}, {float}):
        return
    with name_column_in_errors(name):
        for value, scalar in zip(values, converted, strict=True):
            if not _is_same_numeric_array(value, scalar) and not _is_same_value(value, scalar.as_py()):
                raise TypeError(f"its inferred type {converted.type} changes {value!r} to {scalar.as_py()!r}")


def _is_same_numeric_array(value: Any, scalar: pa.Scalar) -> bool:
    """Avoids a Python object for each element of a NumPy array."""
    import numpy as np

    if type(value) is not np.ndarray or value.dtype.kind not in "biuf" or not isinstance(scalar, pa.ListScalar):
        return False
    return bool(scalar.type.value_type == pa.from_numpy_dtype(value.dtype))


def _is_same_value(original: Any, converted: Any) -> bool:
    """Arrow has one kind of sequence and one kind of missing value, which a key that a dict lacks also becomes."""
    import pandas as pd

    if type(original) is type(converted) and type(original) in (str, int, float) and original == converted:
        return True
    if isinstance(original, dict) and isinstance(converted, dict):
        return original.keys() <= converted.keys() and all(
            _is_same_value(original.get(key), value) for key, value in converted.items()
        )
    if isinstance(converted, list | tuple):
        is_sequence = pd.api.types.is_list_like(original) and not isinstance(original, dict)
        return is_sequence and len(original) == len(converted) and all(map(_is_same_value, original, converted))
    if pd.isna(original) is True or pd.isna(converted) is True:
        return pd.isna(original) is pd.isna(converted)
    if isinstance(original, datetime.datetime) and isinstance(converted, datetime.datetime) and original.tzinfo:
        # Across time zones, == is always false in the hour that the end of daylight saving time repeats.
        return converted.tzinfo is not None and not original - converted
    return bool(original == converted)
