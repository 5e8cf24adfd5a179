import contextlib
import math
import pickle

import numpy as np
import pytest

import coblob
from coblob.errors import ERROR_TYPES

pytestmark = pytest.mark.both_clients

MAX_VALUE_SIZE = 256 << 20
CALLS_BY_NAME = {
    "get": lambda client, key: client.get(key),
    "get_with_options": lambda client, key: client.get(key, timeout=1),
    "get_into": lambda client, key: client.get_into(key, bytearray(8)),
    "get_many": lambda client, key: client.get_many([key]),
    "get_snapshot": lambda client, key: client.get_snapshot([key]),
    "prefetch": lambda client, key: client.prefetch([key]),
    "wait_for_change": lambda client, key: client.wait_for_change(key),
    "wait_for_any": lambda client, key: client.wait_for_any({key: 0}),
    "stat": lambda client, key: client.stat(key),
    "put": lambda client, key: client.put(key, b""),
    "put_async": lambda client, key: client.put_async(key, b"").result(),
    "publish": lambda client, key: client.publish(key, client.create_buffer(1)),
    "delete": lambda client, key: client.delete(key),
    "delete_async": lambda client, key: client.delete_async(key).result(),
    "delete_prefix": lambda client, key: client.delete_prefix(key),
}
parametrize_calls = pytest.mark.parametrize("call", CALLS_BY_NAME.values(), ids=CALLS_BY_NAME.keys())


def test_put_of_a_reserved_key(client):
    with pytest.raises(coblob.InvalidArgumentError, match="reserved"):
        client.put("\0deleted-dataset/1", b"value")


@parametrize_calls
def test_invalid_key(client, call):
    for invalid_key in ["", b"", "k" * 1025, "é" * 513]:
        with pytest.raises(coblob.InvalidArgumentError, match=r"^[^(]*(key|prefix)"):
            call(client, invalid_key)
    for invalid_key in [None, 7, bytearray(b"key")]:
        with pytest.raises(TypeError):
            call(client, invalid_key)
    with pytest.raises(UnicodeEncodeError):
        call(client, "\ud800")


@parametrize_calls
def test_closed_client(client, key, call):
    client.put(key, b"value")
    client.get(key)
    client.close()
    with pytest.raises(coblob.UnavailableError, match="closed"):
        call(client, key)


@pytest.mark.parametrize("call_name", ["get", "get_with_options", "get_into", "stat", "delete"])
def test_absent_key_message(client, key, call_name):
    with pytest.raises(coblob.NotFoundError, match=rf"^the key is absent \(key '{key}'\)$"):
        CALLS_BY_NAME[call_name](client, key)


def test_if_version_zero_does_not_match_an_absent_key(client, key):
    with pytest.raises(coblob.VersionMismatchError):
        client.put(key, b"", if_version=0)


def test_longest_key(client, key):
    longest_key = key.ljust(1024, "k")
    assert client.put(longest_key, b"") == client.get(longest_key).version


@pytest.mark.parametrize(
    ("value", "options", "error_type", "message"),
    [
        ("text", {}, TypeError, "bytes-like"),
        (np.array([object()]), {}, TypeError, "pointers"),
        (np.zeros(1, dtype=[("a", "f8"), ("b", "O")]), {}, TypeError, "pointers"),
        (np.zeros(1, dtype=[("a", "M8[s]"), ("b", "O")]), {}, TypeError, "pointers"),
        (np.ma.array([1, 2], mask=[True, False]), {}, TypeError, "MaskedArray"),
        (np.zeros(MAX_VALUE_SIZE + 1, np.uint8), {}, ValueError, str(MAX_VALUE_SIZE + 1)),
        (np.broadcast_to(np.uint8(0), 1 << 40), {}, ValueError, str(1 << 40)),
        (b"", {"if_version": 1, "if_absent": True}, ValueError, "if_absent"),
        (b"", {"if_version": -1}, TypeError, "if_version"),
        (b"", {"ttl": 0}, ValueError, "ttl"),
        (b"", {"ttl": -1}, ValueError, "ttl"),
        (b"", {"timeout": math.nan}, ValueError, "timeout"),
        (b"", {"timeout": "1"}, TypeError, "timeout"),
        (b"", {"unknown": 1}, TypeError, "unknown"),
    ],
)
def test_invalid_put_changes_nothing(client, key, value, options, error_type, message):
    version = client.put(key, b"value")
    for put in [client.put, client.put_async]:
        with pytest.raises(error_type, match=message):
            put(key, value, **options)
    assert client.get(key).version == version


@pytest.mark.parametrize("destination", [b"read-only", np.zeros(8)[::2], np.array([None]), [0]])
def test_invalid_destination(client, key, destination):
    client.put(key, b"value")
    with pytest.raises(TypeError):
        client.get_into(key, destination)


def test_single_key_is_not_a_key_list(client):
    for method in [client.get_many, client.get_snapshot, client.prefetch]:
        with pytest.raises(TypeError, match="single str"):
            method("key")
        with pytest.raises(TypeError, match="not iterable"):
            method(7)


def test_invalid_versions(client):
    with pytest.raises(TypeError, match="mapping from key to version, not list"):
        client.wait_for_any(["key"])
    for version in [-1, 2**64, None, 1.0]:
        with pytest.raises(TypeError, match="version of key 'b'"):
            client.wait_for_any({"a": 0, "b": version})
    with pytest.raises(coblob.InvalidArgumentError, match="empty"):
        client.wait_for_any({})
    with pytest.raises(coblob.InvalidArgumentError, match="key size") as error:
        client.wait_for_any({"a": 0, b"": 0})
    assert error.value.key == b""


def test_invalid_buffer(client, key):
    with pytest.raises(coblob.InvalidArgumentError, match=str(MAX_VALUE_SIZE + 1)):
        client.create_buffer(MAX_VALUE_SIZE + 1)
    with pytest.raises(TypeError):
        client.create_buffer(-1)
    with pytest.raises(TypeError):
        client.publish(key, b"value")


@pytest.mark.parametrize("native_type", [coblob.View, coblob.Buffer, coblob.PendingWrite])
def test_result_types_have_no_constructor(native_type):
    with pytest.raises(TypeError):
        native_type()


@pytest.mark.filterwarnings("ignore:nanobind")
def test_uninitialized_objects_are_refused():
    with pytest.raises(TypeError):
        coblob.Client.__new__(coblob.Client).get("key")
    for native_type in [coblob.View, coblob.Buffer]:
        with pytest.raises(TypeError):
            memoryview(native_type.__new__(native_type))


def test_connect_without_daemon(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(coblob.UnavailableError, match=r"missing\.sock"):
        coblob.connect("missing.sock")
    monkeypatch.delenv("COBLOB_SOCKET", raising=False)
    with pytest.raises(coblob.InvalidArgumentError, match="COBLOB_SOCKET"):
        coblob.connect()


def test_full_store_refuses_writes_and_keeps_data(start_cluster):
    client = start_cluster(node_count=3, memory="64MiB").connect()
    value = b"v" * (1 << 20)
    stored_keys = []
    with pytest.raises(coblob.OutOfMemoryError):
        for index in range(100):
            client.put(f"key/{index}", value)
            stored_keys.append(f"key/{index}")
    client.put_async("unchecked", value * 2)
    with pytest.raises(coblob.OutOfMemoryError, match="unchecked"):
        client.flush()
    client.flush()
    assert all(client.get(key) == value for key in stored_keys)
    assert client.delete_prefix("key/") == len(stored_keys)
    assert client.put("key/0", value) > 0


@pytest.mark.parametrize("error_type", ERROR_TYPES.values())
def test_errors_can_be_pickled(error_type):
    original = error_type("cause")
    original.key, original.version = "a\n", 7
    error = pickle.loads(pickle.dumps(original))
    assert (type(error), error.key, error.version, str(error)) == (error_type, "a\n", 7, r"cause (key 'a\n')")
    assert getattr(coblob, error_type.__name__) is error_type


def test_short_timeout_of_delete_prefix_never_gives_unavailable(start_cluster):
    client = start_cluster(node_count=3).connect(timeout=60)
    for index in range(500):
        client.put(f"{index}/key", b"")
        # Some of these timeouts expire between the listing and the transmission of the delete.
        with contextlib.suppress(coblob.TimeoutError, coblob.OutcomeUnknownError):
            client.delete_prefix(f"{index}/", timeout=20e-6 * 1.012**index)
