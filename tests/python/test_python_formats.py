import io

import numpy as np
import pyarrow as pa
import pytest

import coblob
from coblob.arrow import get_table, load_table, put_table
from coblob.numpy import get_array, load_array, put_array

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
    ],
)
def test_array_round_trip(client, remote_client, key, expected):
    put_array(remote_client, key, expected)
    np.testing.assert_array_equal(get_array(client, key), expected, strict=True)
    np.testing.assert_array_equal(np.load(io.BytesIO(client.get(key))), expected, strict=True)
    client.put(key, save_array(expected))
    np.testing.assert_array_equal(get_array(client, key), expected, strict=True)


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


@pytest.mark.parametrize("load_value", [load_array, load_table])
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


def test_put_table_refuses_other_types(client, key):
    with pytest.raises(TypeError, match="not dict"):
        put_table(client, key, {"price": [1.0]})


@pytest.mark.parametrize(("put", "value"), [(put_array, [1.0]), (put_array, np.zeros(1 << 17)), (put_table, TABLE)])
def test_helpers_forward_options(client, key, put, value):
    assert put(client, key, value, if_absent=True) == client.get(key).version
    with pytest.raises(coblob.VersionMismatchError):
        put(client, key, value, if_absent=True)
