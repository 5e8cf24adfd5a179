import io
import signal
import sys

import ml_dtypes
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import coblob
from coblob.arrow import get_table, load_table, put_table
from coblob.numpy import get_array, load_array, load_arrays, put_array
from support.commands import run_command

TABLE = pa.table(
    {
        "price": [1.5, None, 3.5],
        "name": ["a", "é", None],
        "currency": pa.array(["usd", "eur", "usd"]).dictionary_encode(),
        "payments": [[1, 2], [], None],
    },
    metadata={"source": "test"},
)


def save_array(array):
    stream = io.BytesIO()
    np.save(stream, array)
    return stream.getvalue()


@pytest.mark.parametrize(
    "expected",
    [
        np.arange(24.0).reshape(2, 3, 4),
        np.arange(12).reshape(3, 4).T,
        np.arange(24).reshape(4, 6)[::2, ::-3],
        np.arange(1 << 20, dtype=">i4"),
        np.arange(1 << 18).reshape(256, -1).T,
        np.array(1.5),
        np.zeros((0, 3)),
        np.array(["a", "é€"]),
        np.array(["2020-01-01", "NaT"], dtype="datetime64[D]"),
        np.array([(1, [2.0, 3.0])], dtype=np.dtype([("id", "i1"), ("rates", "f8", 2)], align=True)),
        np.ones(2, [("€", "f8"), (("title", "name"), "i4"), ("nested", [("a", "?")], 2)]),
        np.ones(2, [(f"field_{index}", "i1") for index in range(4000)]),
        np.ones(2, np.dtype("f8", metadata={"unit": "s"})),
        np.ones(2, np.clongdouble),
        np.ndarray(3, "V0"),
        np.ndarray(3, []),
        np.array([b"ab"], "V2"),
    ],
)
@pytest.mark.filterwarnings("ignore:Stored array in format", "ignore:metadata on a dtype")
def test_array_round_trip(client, remote_client, key, expected):
    put_array(remote_client, key, expected)
    np.testing.assert_array_equal(get_array(client, key), expected, strict=True)
    np.testing.assert_array_equal(np.load(io.BytesIO(client.get(key)), max_header_size=1 << 20), expected, strict=True)
    client.put(key, save_array(expected))
    np.testing.assert_array_equal(get_array(client, key), expected, strict=True)


@pytest.mark.parametrize(
    "dtype",
    [
        ml_dtypes.bfloat16,
        ml_dtypes.float8_e4m3fn,
        ml_dtypes.float8_e5m2,
        ml_dtypes.int4,
        [("id", "i4"), ("weights", ml_dtypes.bfloat16, 2), ("nested", [("scale", ml_dtypes.float8_e5m2)])],
        [("€ 'shape': (2, 3), } # ml_dtypes: ", ml_dtypes.bfloat16)],
        [("é 'shape': (2, 3), ", ml_dtypes.bfloat16)],
    ],
)
def test_dtypes_of_ml_dtypes(client, key, dtype):
    matrix = np.arange(6).reshape(2, 3).astype(dtype)
    for expected in [matrix, matrix.T, matrix[:, ::2]]:
        put_array(client, key, expected)
        array = get_array(client, key)
        assert (array.dtype, array.shape, array.tobytes()) == (expected.dtype, expected.shape, expected.tobytes())
        assert np.load(io.BytesIO(client.get(key))).tobytes() == expected.tobytes()
        client.put(key, expected)
        assert client.get(key) == expected.tobytes()


def test_renaming_the_fields_of_a_result_changes_no_other_result(client, key):
    fields = [("bid", "f8"), ("best", [("buy", "f8"), ("sell", "f8")])]
    put_array(client, key, np.zeros(1, fields))
    renamed = get_array(client, key).copy()
    renamed.dtype["best"].names = ("sell", "buy")
    renamed.dtype.names = ("ask", "best")
    assert get_array(client, key).dtype.descr == np.dtype(fields).descr


def test_field_names_of_a_str_subclass_are_readable(client, key):
    array = np.ones(2, [(np.str_("usd"), "f8"), ((np.str_("title"), np.str_("eur")), [(np.str_("bid"), "f4")])])
    put_array(client, key, array)
    assert get_array(client, key).dtype == array.dtype


def test_bfloat16_with_swapped_bytes_is_refused(client, key):
    with pytest.raises(TypeError, match="swapped bytes"):
        put_array(client, key, np.ones(2, ml_dtypes.bfloat16).view(np.dtype(ml_dtypes.bfloat16).newbyteorder()))


@pytest.mark.parametrize("title", [range(2), float("inf")])
def test_field_title_that_is_no_literal_is_refused(client, key, title):
    with pytest.raises(TypeError, match="title"):
        put_array(client, key, np.ones(2, [((title, "usd"), "f8")]))


def test_put_array_stores_renamed_nested_fields(client, key):
    array = np.zeros(1, [("best", [("buy", "f8"), ("sell", "f8")])])
    put_array(client, key, array)
    array.dtype["best"].names = ("sell", "buy")
    put_array(client, key, array)
    assert get_array(client, key).dtype["best"].names == ("sell", "buy")


def test_dtype_without_a_buffer_format(client, key):
    dates = np.array(["2020-01-01", "NaT", "2021-01-01"], "datetime64[D]")
    client.put(key, dates[::2])
    destination = np.zeros(2, dates.dtype)
    client.get_into(key, destination)
    assert destination.tolist() == dates[::2].tolist()


def test_write_that_ignores_the_read_only_flag_ends_only_its_process(shared_cluster, client, key):
    put_array(client, key, [1.0])
    script = f"""
import ctypes, resource, coblob, coblob.numpy
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
client = coblob.connect()
miss_count = None
while miss_count != client.miss_count:  # A miss may return a private copy.
    miss_count = client.miss_count
    array = coblob.numpy.get_array(client, {key!r})
ctypes.memset(array.ctypes.data, 0, array.nbytes)
"""
    result = run_command(sys.executable, "-c", script, env=shared_cluster.make_environment(0), check=False)
    assert result.returncode == -signal.SIGSEGV
    assert get_array(client, key).tolist() == [1.0]


def test_array_is_aligned_read_only_and_not_copied(client, key):
    put_array(client, key, [1.0, 2.0])
    view = client.get(key)
    array = load_array(view)
    assert np.shares_memory(array, np.frombuffer(view, np.uint8))
    assert array.ctypes.data % 64 == 0
    with pytest.raises(ValueError, match="read-only"):
        array[0] = 0
    with pytest.raises(ValueError, match="WRITEABLE"):
        array.flags.writeable = True


@pytest.mark.parametrize("array", [np.array([None]), np.ma.array([1, 2], mask=[True, False])])
def test_unsupported_array_is_refused(client, key, array):
    with pytest.raises(TypeError):
        put_array(client, key, array)
    assert client.list(key) == []


@pytest.mark.parametrize(
    "value", [b"", b"not an array", save_array([1, 2])[:-1], save_array([1, 2])[:20], save_array(np.array([None]))]
)
def test_malformed_value_is_refused(client, key, value):
    client.put(key, value)
    with pytest.raises((ValueError, TypeError)):
        get_array(client, key)
    with pytest.raises(ValueError, match="store it with put_table"):
        get_table(client, key)


@pytest.mark.parametrize("load_value", [load_array, load_arrays, load_table])
def test_absent_batch_result_is_refused(client, key, load_value):
    with pytest.raises(TypeError, match="absent key"):
        load_value(*client.get_snapshot([key]))


@pytest.mark.parametrize("table", [TABLE, TABLE[:0], TABLE[1:], pa.concat_tables([TABLE] * 3), TABLE.to_batches()[0]])
def test_table_round_trip(client, remote_client, key, table):
    put_table(remote_client, key, table)
    assert get_table(client, key).equals(pa.table(table), check_metadata=True)


def test_table_is_not_copied(client, key):
    put_table(client, key, pa.table({"price": np.arange(100_000.0)}))
    view = client.get(key)
    assert np.shares_memory(load_table(view)["price"].chunk(0).to_numpy(), np.frombuffer(view, np.uint8))


def make_columns_that_share_buffers(row_count):
    texts = pa.array([None if index % 7 == 0 else f"{index:050}" for index in range(row_count)], pa.string_view())
    numbers = pa.array(range(row_count), pa.int64())
    offsets = pa.array(range(row_count + 1), pa.int32())
    is_null = pa.array([index % 3 == 0 for index in range(row_count)])
    type_codes = pa.array([0] * row_count, pa.int8())
    return {
        "string_view": texts,
        "binary_view": texts.view(pa.binary_view()),
        "list": pa.ListArray.from_arrays(offsets, texts, mask=is_null),
        "list_view": pa.ListViewArray.from_arrays(offsets[:-1], [1] * row_count, numbers),
        "fixed_size_list": pa.FixedSizeListArray.from_arrays(texts, 1),
        "struct": pa.StructArray.from_arrays([numbers, texts], ["number", "text"], mask=is_null),
        "map": pa.MapArray.from_arrays(offsets, numbers, texts),
        "dense_union": pa.UnionArray.from_dense(type_codes, offsets[:-1], [numbers]),
        "sparse_union": pa.UnionArray.from_sparse(type_codes, [texts]),
        "run_end_encoded": pa.RunEndEncodedArray.from_arrays(offsets[1:], texts),
        "extension": pa.ExtensionArray.from_storage(pa.json_(pa.string_view()), texts),
        "dictionary": pa.DictionaryArray.from_arrays(type_codes, texts[1:3]),
    }


@pytest.mark.parametrize(("start", "end"), [(0, 10), (5001, 5011), (9990, 10_000), (7, 7), (0, 10_000)])
def test_slice_stores_only_its_rows(client, key, start, end):
    for name, column in make_columns_that_share_buffers(10_000).items():
        table = pa.table({name: column}, metadata={"source": "test"})[start:end]
        for expected in [table, *table.to_batches()]:
            put_table(client, key, expected)
            get_table(client, key).validate(full=True)
            assert get_table(client, key).equals(table, check_metadata=True), name
            assert client.stat(key).size < 2000 + 100 * len(table), name


@pytest.mark.parametrize("value_type", [pa.string(), pa.string_view()])
@pytest.mark.parametrize(("start", "end"), [(0, 10), (5001, 5011), (7, 7)])
def test_unused_dictionary_entries_are_dropped_only_on_request(client, key, value_type, start, end):
    entries = pa.array([f"{index:050}" for index in range(10_000)], value_type)
    indices = pa.array([None if index % 7 == 0 else 9999 - index for index in range(10_000)], pa.int16())
    column = pa.DictionaryArray.from_arrays(indices, entries, ordered=True)
    nested_column = pa.ListArray.from_arrays(range(10_001), column)
    whole_table = pa.table({"name": column, "names": nested_column})
    table = pa.concat_tables([whole_table[start : start + 3], whole_table[start + 3 : end + 3]])

    put_table(client, key, table)
    assert get_table(client, key).equals(table)

    put_table(client, key, table, prune_dictionaries=True)
    result = get_table(client, key)
    result.validate(full=True)
    assert (result.schema, result.to_pydict()) == (table.schema, table.to_pydict())
    assert result["name"].chunk(0).dictionary.to_pylist() == sorted(filter(None, table["name"].to_pylist()))
    assert client.stat(key).size < 4000


def test_rows_that_share_their_bytes_stay_shared(client, key):
    table = pa.table({"text": pa.repeat(pa.scalar("x" * 100_000, pa.string_view()), 10_000)})
    put_table(client, key, table)
    assert client.stat(key).size < 300_000
    assert get_table(client, key).equals(table)


@pytest.mark.parametrize("create_table", [pd.DataFrame, pl.DataFrame, lambda columns: pa.table(columns).to_reader()])
def test_other_table_types(client, key, create_table):
    columns = {"price": [1.5, 2.5], "name": ["a", "a name that is not inline"]}
    put_table(client, key, create_table(columns))
    assert get_table(client, key).to_pydict() == columns


def test_slice_of_a_polars_frame_stores_only_its_rows(client, key):
    frame = pl.DataFrame({"name": [f"{index:050}" for index in range(10_000)]})[500:510]
    put_table(client, key, frame)
    assert pl.DataFrame(get_table(client, key)).equals(frame)
    assert client.stat(key).size < 2000


def test_get_table_reads_an_ipc_file_and_names_other_formats(client, key):
    file = io.BytesIO()
    with pa.ipc.new_file(file, TABLE.schema) as writer:
        writer.write(TABLE)
    client.put(key, file.getvalue())
    assert get_table(client, key).equals(TABLE, check_metadata=True)

    parquet_file = io.BytesIO()
    pq.write_table(TABLE, parquet_file)
    put_table(client, key, TABLE)
    for value, description in [
        (bytes(client.get(key))[:-20], "Arrow IPC stream"),
        (file.getvalue()[:-1], "Arrow IPC file"),
        (parquet_file.getvalue(), "Parquet file"),
        (save_array([1]), ".npy file"),
    ]:
        client.put(key, value)
        with pytest.raises(ValueError, match=f"starts like an? {description}"):
            get_table(client, key)


def test_put_table_refuses_other_types(client, key):
    with pytest.raises(TypeError, match="not dict"):
        put_table(client, key, {"price": [1.0]})


@pytest.mark.parametrize(("put", "value"), [(put_array, [1.0]), (put_array, np.zeros(1 << 17)), (put_table, TABLE)])
def test_helpers_forward_options(client, key, put, value):
    assert put(client, key, value, if_absent=True) == client.get(key).version
    with pytest.raises(coblob.VersionMismatchError):
        put(client, key, value, if_absent=True)
