"""put_table stores exactly what it was given, or names the column that it refuses and writes nothing."""

import datetime
import sys
import uuid
from random import Random

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from dateutil.tz import tzoffset

from coblob.arrow import get_table, put_table
from random_tables import EXCLUDED_TEXT, format_table, make_polars_frame, make_table
from support.commands import run_command

SEEDS = range(400)
DATE = datetime.date(2020, 1, 2)
TIMESTAMP = datetime.datetime(2020, 1, 2, 3, 4)
UTC = datetime.timezone.utc
LARGE_ID_INDEX = pd.MultiIndex.from_tuples([(2**53 + 1, 1), (None, 2)], names=["refused", "leg"])


class StreamExport:
    def __init__(self, table):
        self.__arrow_c_stream__ = table.__arrow_c_stream__


@pytest.mark.parametrize(("is_exported", "prune_dictionaries"), [(False, False), (True, False), (False, True)])
def test_seeded_arrow_tables(client, key, is_exported, prune_dictionaries):
    for seed in SEEDS:
        expected = make_table(Random(seed))
        put_table(
            client, key, StreamExport(expected) if is_exported else expected, prune_dictionaries=prune_dictionaries
        )
        actual = get_table(client, key)
        actual.validate(full=True)
        assert (actual.schema, actual.schema.metadata) == (expected.schema, expected.schema.metadata), seed
        assert format_table(actual) == format_table(expected), seed
        assert EXCLUDED_TEXT.encode() not in bytes(client.get(key)), seed


def test_seeded_polars_frames(client, key):
    for seed in SEEDS:
        expected = make_polars_frame(Random(seed))
        put_table(client, key, expected)
        assert repr(get_table(client, key).to_pylist()) == repr(expected.to_dicts()), seed


def test_polars_join_that_selects_only_empty_lists(client, key):
    def make_frame(ids):
        return pl.DataFrame({"id": ids, "fixings": [[] if id % 2 else [0.03, None] for id in ids], "price": ids})

    bonds = pl.concat([make_frame(range(40)), make_frame(range(40, 80))])
    for bond_id in range(1, 40, 2):
        expected = pl.DataFrame({"id": [bond_id, 41, 43]}).join(bonds, on="id", how="left", maintain_order="left")
        put_table(client, key, expected)
        assert get_table(client, key).to_pylist() == expected.to_dicts()


@pytest.mark.parametrize("row_index", [1, 400])
def test_reader_with_an_empty_batch(client, key, row_index):
    batch = pa.record_batch({"id": np.arange(1000, dtype=np.int32), "price": np.arange(1000, dtype=np.float32)})
    batches = [batch[:row_index], batch[row_index:row_index], batch[row_index:]]
    put_table(client, key, pa.RecordBatchReader.from_batches(batch.schema, batches))
    assert get_table(client, key).to_pydict() == batch.to_pydict()


def test_table_without_columns_keeps_its_row_count(client, key):
    put_table(client, key, pa.table({"id": [1, 2, 3]}).select([]))
    assert get_table(client, key).shape == (3, 0)


QUARTILES = pd.DataFrame({"quartile": pd.qcut([*range(8), np.nan], 4), "exposure": np.arange(9.0)})
PANDAS_FRAMES = {
    "qcut": QUARTILES,
    "empty_qcut": QUARTILES[:0],
    "groupby_qcut": QUARTILES.groupby("quartile", observed=False).sum(),
    "qcut_aggregate": QUARTILES.groupby("quartile", observed=False).agg({"exposure": ["sum", "mean"]}),
    "qcut_index_and_integer_labels": QUARTILES[:8].set_index("quartile").set_axis([2020], axis=1),
    "qcut_with_nested_labels": pd.concat({1: QUARTILES}, axis=1),
    "qcut_level": QUARTILES.set_index(["exposure", "quartile"], drop=False)[:8],
    "cut_timestamps": pd.DataFrame({"bin": pd.cut(pd.date_range("2020", periods=4), 2)}),
    "period_categories": pd.DataFrame({"month": pd.Categorical(pd.period_range("2020", periods=3, freq="M"))}),
    "zoned_categories": pd.DataFrame({"day": pd.Categorical([pd.Timestamp("2020", tz="Asia/Tokyo")])}),
    "empty_categorical": pd.DataFrame({"rating": pd.Categorical([], ["B", "A", "AA"], ordered=True)}),
    "integer_labels": pd.DataFrame(np.eye(3)),
    "timestamp_labels": pd.DataFrame(np.eye(2), columns=pd.to_datetime(["2020-01-01", "2020-03-01"])),
    "nested_labels": pd.DataFrame({("price", 1): [1.5], ("price", 2): [np.nan]}),
    "boolean_labels": pd.DataFrame({False: [1], True: [2]}),
    "period_labels": pd.DataFrame({pd.Period("2020-01"): [1]}),
    "timedelta_labels": pd.DataFrame({pd.Timedelta(days=1): [1]}),
    "mixed_labels": pd.DataFrame({"id": [1], 2020: [2], 0.5: [3]}),
    "nested_mixed_labels": pd.DataFrame({("id", ""): [1], ("price", 2020): [2]}),
    "interval_labels": pd.DataFrame({pd.Interval(0, 1): [1]}),
    "nested_interval_labels": pd.DataFrame({("price", pd.Interval(-np.inf, 0.1)): [1]}),
    "nested_zoned_labels": pd.DataFrame({("price", pd.Timestamp("2020", tz="Asia/Tokyo")): [1]}),
    "date_and_text_labels": pd.DataFrame({"id": [1], DATE: [2]}),
    "temporal_and_text_labels": pd.DataFrame(
        np.eye(5), columns=["id", pd.Timestamp(TIMESTAMP), TIMESTAMP.time(), pd.Period("2020-01"), pd.Timedelta(-1)]
    ),
    "range_level": QUARTILES[:8].set_index("quartile", append=True),
    "integer_index_name": pd.DataFrame(np.eye(3)).set_index(0),
    "index_name_equal_to_integer_label": pd.DataFrame(np.eye(3)).set_index(0, drop=False),
    "integer_range_name": pd.DataFrame({"price": [1.5]}).rename_axis(7),
    "no_columns": pd.DataFrame(index=[3, 1]),
    "objects": pd.DataFrame(
        {
            "date": [DATE, None],
            "list": [[1.5, 2], []],
            "array": [np.ones(2, np.float32), None],
            "dict": [{"a": 1, "b": "x"}, {"a": 2, "b": None}],
        },
        index=[DATE, DATE],
    ),
}


@pytest.mark.filterwarnings("ignore:The DataFrame has column names of mixed type")
@pytest.mark.parametrize("name", PANDAS_FRAMES)
def test_pandas_round_trip(client, key, name):
    put_table(client, key, PANDAS_FRAMES[name])
    put_table(client, key, get_table(client, key))
    pd.testing.assert_frame_equal(get_table(client, key).to_pandas(), PANDAS_FRAMES[name])


def test_new_process_reads_interval_categories(shared_cluster, client, key):
    put_table(client, key, QUARTILES)
    script = f"import coblob.arrow; print(coblob.arrow.get_table(coblob.connect(), {key!r}).to_pandas().quartile)"
    result = run_command(sys.executable, "-c", script, env=shared_cluster.make_environment(0), text=True)
    assert result.stdout == f"{QUARTILES.quartile}\n"


@pytest.mark.parametrize("index", [pd.period_range("2020", periods=2, freq="M"), pd.interval_range(0, 2)])
def test_new_process_reads_an_index_of_an_extension_type(shared_cluster, client, key, index):
    put_table(client, key, pd.DataFrame({"price": [1.5, 2.5]}, index))
    script = f"import coblob.arrow; print(list(coblob.arrow.get_table(coblob.connect(), {key!r}).to_pandas().index))"
    result = run_command(sys.executable, "-c", script, env=shared_cluster.make_environment(0), text=True)
    assert result.stdout == f"{list(index)}\n"


def test_new_process_reads_interval_labels(shared_cluster, client, key):
    frame = pd.crosstab(QUARTILES.exposure, QUARTILES.quartile)
    put_table(client, key, frame)
    script = f"import coblob.arrow; print(list(coblob.arrow.get_table(coblob.connect(), {key!r}).to_pandas()))"
    result = run_command(sys.executable, "-c", script, env=shared_cluster.make_environment(0), text=True)
    assert result.stdout == f"{list(frame)}\n"


@pytest.mark.parametrize("values", ["price", ["price"]])
def test_pivot_on_a_categorical_keeps_its_labels(client, key, values):
    frame = pd.DataFrame({"id": 1, "currency": pd.Categorical(["usd", "eur"]), "price": [1.5, 2.5]})
    expected = frame.pivot(index="id", columns="currency", values=values)
    put_table(client, key, expected)
    assert get_table(client, key).to_pandas().to_dict() == expected.to_dict()


def test_empty_pivot_on_periods_is_readable(client, key):
    frame = pd.DataFrame({"month": [pd.Period("2020-01")], "book": "x", "price": 1.5})[:0]
    put_table(client, key, frame.pivot(index="book", columns="month", values="price"))
    assert get_table(client, key).to_pandas().shape == (0, 0)


def test_empty_frame_of_list_views_is_readable(client, key):
    put_table(client, key, make_arrow_frame([None], pa.list_view(pa.int64()))[:0])
    assert get_table(client, key).to_pandas().shape == (0, 1)


def test_string_views_of_pandas_are_stored(client, key):
    put_table(client, key, make_arrow_frame(["usd"], pa.string_view()))
    assert get_table(client, key).to_pydict() == {"column": ["usd"]}


def test_pivot_on_dates_keeps_its_labels(client, key):
    put_table(client, key, pd.DataFrame({DATE: [1.5]}))
    assert get_table(client, key).to_pandas().to_dict() == {DATE: {0: 1.5}}


@pytest.mark.parametrize("value", [2**53 + 1, -(2**53) - 1, np.uint64(2**64 - 1)])
def test_large_integer_object_beside_none_is_not_rounded(client, key, value):
    put_table(client, key, pd.DataFrame({"id": pd.Series([value, None], dtype=object)}))
    column = get_table(client, key).to_pandas()["id"]
    assert (int(column[0]), pd.isna(column[1])) == (int(value), True)


@pytest.mark.skipif(pd.__version__.startswith("2.1."), reason="pandas 2.1 cannot convert zoned intervals to Arrow")
def test_empty_frame_of_zoned_intervals_is_readable(client, key):
    frame = pd.DataFrame({"span": pd.interval_range(pd.Timestamp("2020", tz="UTC"), periods=2)})[:0]
    put_table(client, key, frame)
    pd.testing.assert_frame_equal(get_table(client, key).to_pandas(), frame)


def test_categories_of_an_arrow_dtype_keep_their_time_zone(client, key):
    timestamp = pd.Timestamp("2020-01-01 09:00", tz="Asia/Tokyo")
    put_table(client, key, make_arrow_frame([timestamp]).astype("category"))
    assert get_table(client, key).to_pandas()["column"][0].isoformat() == timestamp.isoformat()


def test_categoricals_of_different_dtypes_have_different_types(client, key):
    def store_periods(frequency):
        put_table(client, key, pd.DataFrame({"period": pd.Categorical([pd.Period("2020", frequency)])}))
        return get_table(client, key)

    assert pa.concat_tables([store_periods("D"), store_periods("D")]).num_rows == 2
    with pytest.raises(pa.ArrowInvalid):
        pa.concat_tables([store_periods("M"), store_periods("D")])


def test_column_with_the_field_name_of_the_index_is_exact_or_refused(client, key):
    frame = pd.DataFrame({"price": [1.5, 2.5, 3.5], "__index_level_0__": [7, 8, 9]}, index=[2, 0, 1])
    client.put(key, b"previous")
    try:
        put_table(client, key, frame)
    except TypeError:  # pyarrow 21 gives the index the same field name.
        assert client.get(key) == b"previous"
    else:
        pd.testing.assert_frame_equal(get_table(client, key).to_pandas(), frame)


def make_chunked_frame(*chunks):
    return pa.table({"column": pa.chunked_array(chunks)}).to_pandas(types_mapper=pd.ArrowDtype)


def make_arrow_frame(values, data_type=None):
    return pa.table({"column": pa.array(values, data_type)}).to_pandas(types_mapper=pd.ArrowDtype)


@pytest.mark.parametrize(
    ("value", "data_type"),
    [
        ([1], pa.list_(pa.int64())),
        ([1.5], pa.large_list(pa.float64())),
        ({"id": 2**53 + 1}, None),
        ({"time": TIMESTAMP.replace(tzinfo=UTC)}, None),
        ([("id", 1)], pa.map_(pa.string(), pa.int64())),
        (1, pa.decimal128(5, 2)),
        (b"id", pa.binary(2)),
        ("usd", pa.dictionary(pa.int8(), pa.string())),
    ],
)
def test_arrow_dtype_with_parameters_is_readable(client, key, value, data_type):
    frame = make_arrow_frame([value, None], data_type)
    put_table(client, key, frame)
    assert get_table(client, key).to_pandas()["column"][0] == value
    pd.testing.assert_frame_equal(get_table(client, key).to_pandas(types_mapper=pd.ArrowDtype), frame)


def test_polars_batches_with_objects_are_refused(client, key):
    frame = pl.DataFrame({"id": [b"12345678"], "refused": [uuid.UUID(int=1)]})
    put_table(client, key, frame.select("id").lazy().collect_batches())
    with pytest.raises(TypeError, match="cannot store column 'refused'"):
        put_table(client, key, frame.lazy().collect_batches())
    assert get_table(client, key).to_pydict() == {"id": [b"12345678"]}


def make_object_frame(*values):
    return pd.DataFrame({"id": 1, "refused": pd.Series(values, dtype=object)})


@pytest.mark.parametrize(
    ("table", "column_name"),
    [
        (pl.DataFrame({"id": [1], "refused": [uuid.UUID(int=1)]}), "'refused'"),
        (pl.DataFrame({"id": [1], "refused": pl.Series([1], dtype=pl.Int128)}), "'refused'"),
        (pa.table(QUARTILES), "'quartile'"),
        (make_object_frame(DATE, TIMESTAMP), "'refused'"),
        (make_object_frame(DATE, TIMESTAMP).set_index("refused"), "'refused'"),
        (make_object_frame(["text"], [b"bytes"]), "'refused'"),
        (make_object_frame(TIMESTAMP, TIMESTAMP.replace(tzinfo=UTC)), "'refused'"),
        (make_object_frame(datetime.time(1, tzinfo=UTC)), "'refused'"),
        (make_object_frame(np.longdouble(1) / 3, 1.0), "'refused'"),
        (make_object_frame([2**53 + 1, None]), "'refused'"),
        (make_object_frame({"id": 2**53 + 1}, {"id": None}), "'refused'"),
        (make_object_frame(2**53 + 1, None).set_index("refused"), "'refused'"),
        (pd.DataFrame({"price": [1, 2]}, LARGE_ID_INDEX), "'refused'"),
        (pd.DataFrame([[1, 2]], columns=LARGE_ID_INDEX), "'refused'"),
        (pd.DataFrame([[1, 2]], columns=pd.Categorical.from_codes([0, -1], [2**53 + 1])), "None"),
        (make_object_frame([TIMESTAMP.replace(tzinfo=UTC)]), "'refused'"),
        (make_object_frame({"time": np.datetime64(1, "ns")}), "'refused'"),
        (make_arrow_frame([[TIMESTAMP.replace(tzinfo=UTC)]]), "'column'"),
        (make_arrow_frame([[2**53 + 1, None]], pa.large_list(pa.int64())), "'column'"),
        (make_arrow_frame([[(1, 2**53 + 1), (2, None)]], pa.map_(pa.int8(), pa.int64())), "'column'"),
        (make_chunked_frame(pa.RunEndEncodedArray.from_arrays([1, 2], [2**53 + 1, None])), "'column'"),
        (pd.DataFrame([[1, 2]], columns=pd.Index([np.int64(2**53 + 1), None], dtype=object)), ".*9007199254740993"),
        (pd.DataFrame({"refused": pd.to_datetime(["2020-07"]).tz_localize(tzoffset("CET", 3600))}), "'refused'"),
        (make_object_frame({"delay": np.timedelta64(1, "ns")}), "'refused'"),
        (make_chunked_frame([2**53 + 1], [1, None]).set_index("column"), "'column'"),
        (make_chunked_frame([[2**53 + 1]], [[1, None]]), "'column'"),
        (make_arrow_frame([[2**53 + 1], None], pa.list_(pa.int64(), 1)), "'column'"),
        (make_chunked_frame(pa.array([TIMESTAMP.replace(tzinfo=UTC)]).dictionary_encode()), "'column'"),
        (make_object_frame(("usd", "eur")).astype("category"), "'refused'"),
        (make_object_frame(("usd", "eur")).set_index(["id", "refused"]), "'refused'"),
        (pd.DataFrame({"refused": pd.to_datetime(["2020"]).tz_localize(tzoffset("BRST", -7200))}), "'refused'"),
        (pd.DataFrame({"usd": [1.5]}).rename_axis(columns=[("currency", "")]), r"\('currency'"),
        (make_object_frame(np.datetime64(1, "s"), np.int64(1)), "'refused'"),
        (make_object_frame({"a": np.ones(1, "M8[s]")}, {"a": [np.int32(1)]}), "'refused'"),
        (make_object_frame(1, np.timedelta64(5, "ns")), "'refused'"),
        (make_arrow_frame([0, 1], pa.time64("ns")).set_index("column"), "'column'"),
        (make_object_frame({"a": np.datetime64(1, "s")}, {b"a": np.int64(1)}), "'refused'"),
        (make_object_frame({1: np.datetime64(1, "s"), 2: np.int64(1)}.values()), "'refused'"),
        (make_object_frame(1 << 70), "'refused'"),
        (make_object_frame("text", b"bytes"), "'refused'"),
        (pd.DataFrame({"id": [1], uuid.UUID(int=1): [2]}), "UUID"),
    ],
)
def test_refusal_names_the_column_and_keeps_the_previous_value(client, key, table, column_name):
    client.put(key, b"previous")
    with pytest.raises((TypeError, ValueError), match=f"cannot store column {column_name}"):
        put_table(client, key, table)
    assert client.get(key) == b"previous"


@pytest.mark.parametrize("corrupt_values", [[-0.0, 1.0], [0.0, None], [0.0]])
def test_defect_of_the_ipc_writer_is_not_published(client, key, monkeypatch, corrupt_values):
    class DefectiveWriter(pa.ipc.RecordBatchStreamWriter):
        def write_batch(self, batch):
            if "price" in batch.schema.names:
                index = batch.schema.get_field_index("price")
                batch = batch[: len(corrupt_values)].set_column(index, "price", pa.array(corrupt_values))
            super().write_batch(batch)

    monkeypatch.setattr(pa.ipc, "new_stream", DefectiveWriter)
    with pytest.raises(ValueError, match="cannot store column 'price'"):
        put_table(client, key, pa.table({"id": [1, 2], "price": [0.0, 1.0]}))
    assert client.list(key) == []


def make_selections():
    names = ["first selected name", *(f"{EXCLUDED_TEXT} name {index}" for index in range(100)), "last selected name"]
    frame = pl.DataFrame({"id": range(len(names)), "name": names})
    offsets = pa.array(range(len(names)), pa.int32())
    union = pa.UnionArray.from_dense(
        pa.array([0] * len(names), pa.int8()), offsets, [pa.array(names, pa.string_view())]
    )
    lists = pa.ListViewArray.from_arrays(offsets, [1] * len(names), pa.array(names))
    return {
        "inline_strings": pl.DataFrame({"name": names + ["US0378331005"] * 500})[len(names) :],
        "repeated_string": pl.DataFrame({"id": [0] * 500}).join(frame, on="id"),
        "dense_union": pa.table({"name": union})[:1],
        "list_view": pa.table({"name": lists}).take([0, len(names) - 1]),
        "writer_padding": pa.table({"name": names})[:1],
    }


@pytest.mark.parametrize("name", make_selections())
def test_selection_stores_no_excluded_string(client, key, name):
    selection = make_selections()[name]
    put_table(client, key, selection)
    assert get_table(client, key).to_pylist() == pa.table(selection).to_pylist()
    assert EXCLUDED_TEXT.encode() not in bytes(client.get(key))


def test_pruning_accepts_dictionaries_whose_union_overflows_the_index(client, key):
    indices = pa.array(range(100), pa.int8())
    chunks = [pa.DictionaryArray.from_arrays(indices, pa.array(range(start, start + 120))) for start in (0, 1000)]
    table = pa.table({"id": pa.chunked_array(chunks)})
    put_table(client, key, table, prune_dictionaries=True)
    assert get_table(client, key).to_pydict() == table.to_pydict()


def test_categorical_level_with_a_missing_key_is_refused_if_it_would_be_rounded(client, key):
    def group_rows(identifiers):
        categories = pd.Series(identifiers, dtype="Int64").astype("category")
        frame = pd.DataFrame({"id": categories, "book": "a", "value": [1, 2, 3]})
        return frame.groupby(["id", "book"], dropna=False, observed=True).sum()

    for identifiers in ([2**60 + 1, 2**60 + 3, 5], [1, 3, None]):
        put_table(client, key, group_rows(identifiers))
        assert (
            get_table(client, key).to_pandas().reset_index()["id"].tolist()[:2] == sorted(filter(None, identifiers))[:2]
        )
    with pytest.raises(TypeError, match="rounds its integers"):
        put_table(client, key, group_rows([2**60 + 1, 2**60 + 3, None]))


@pytest.mark.parametrize(
    "frame",
    [
        pd.DataFrame(index=pd.RangeIndex(3, name=0)),
        pd.DataFrame(index=pd.RangeIndex(5, 11, 2), columns=pd.PeriodIndex([], freq="D")),
        pd.DataFrame(index=pd.RangeIndex(3, name=0), columns=pd.MultiIndex.from_arrays([[], []])),
    ],
)
def test_frame_without_columns_keeps_its_rows(client, key, frame):
    put_table(client, key, frame)
    pd.testing.assert_index_equal(get_table(client, key).to_pandas().index, frame.index, exact=True)


def test_bytes_dtype_keeps_an_embedded_nul(client, key):
    put_table(client, key, pd.DataFrame({"digest": [b"a\0b", b""]}).astype(bytes))
    assert get_table(client, key).to_pandas()["digest"].tolist() == [b"a\0b", b""]


@pytest.mark.skipif(not hasattr(pd.Series, "__arrow_c_stream__"), reason="a Series has no Arrow stream before pandas 3")
def test_series_of_dicts_is_stored_exactly_or_refused(client, key):
    rows = [{"at": datetime.datetime(2024, 1, 1)}, {"at": datetime.datetime(2024, 1, 1, 5)}]
    put_table(client, key, pd.Series(rows))
    assert get_table(client, key).to_pylist() == rows
    with pytest.raises(TypeError, match="changes"):
        put_table(client, key, pd.Series([{"at": datetime.date(2024, 1, 1)}, rows[1]]))


@pytest.mark.skipif(not hasattr(pd.Series, "__arrow_c_stream__"), reason="a Series has no Arrow stream before pandas 3")
@pytest.mark.parametrize(
    ("series", "message"),
    [
        (pd.Series([{"a": 1}, {"a": 2}], index=["x", "y"]), "index"),
        (pd.Series([{"a": 2**60 + 1}, {"a": None}]), "round"),
        (pd.Series([{"a": [pd.Timestamp("2024", tz="Asia/Tokyo")]}]), "time zone"),
    ],
)
def test_series_that_would_read_back_changed_is_refused(client, key, series, message):
    with pytest.raises(TypeError, match=message):
        put_table(client, key, series)


@pytest.mark.skipif(pd.__version__.startswith("2.1."), reason="pandas 2.1 cannot convert zoned intervals to Arrow")
def test_zoned_intervals_with_an_integer_label(client, key):
    frame = pd.DataFrame({0: pd.interval_range(pd.Timestamp("2024-01-01", tz="UTC"), periods=3)})
    put_table(client, key, frame)
    assert get_table(client, key).to_pandas()[0].tolist() == frame[0].tolist()
