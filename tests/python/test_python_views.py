import gc
import multiprocessing
import pickle

import numpy as np
import pyarrow as pa
import pytest

import coblob

VALUE_SIZE = 100_000
ORIGINAL_VALUE = b"\x01" * VALUE_SIZE


def reuse_freed_memory(client, key):
    for byte in range(2, 100):
        client.put(key, bytes([byte]) * VALUE_SIZE)
        assert client.get(key)[0] == byte


def test_view_behaves_like_read_only_bytes(client, key):
    version = client.put(key, b"abcdef")
    view = client.get(key)
    assert view == b"abcdef" == view.tobytes()
    assert view == client.get(key)
    assert view != b"abcde"
    assert view != "abcdef"
    assert (view[0], view[-1], view[1:3]) == (ord("a"), ord("f"), b"bc")
    assert str(view, "ascii") == "abcdef"
    assert repr(view) == f"<coblob.View size=6 version={version}>"
    assert memoryview(view).readonly
    for unsupported_function in [hash, pickle.dumps]:
        with pytest.raises(TypeError):
            unsupported_function(view)


@pytest.mark.parametrize("should_close", [False, True])
@pytest.mark.parametrize(
    "wrap_view",
    [lambda view: np.frombuffer(view, np.uint8), lambda view: np.ndarray(len(view), np.uint8, view)[:], pa.py_buffer],
    ids=["frombuffer", "ndarray", "arrow"],
)
def test_array_outlives_client(shared_cluster, client, key, wrap_view, should_close):
    def read_array():
        reader = coblob.connect(shared_cluster.get_socket(0))
        reader.get(key)
        array = wrap_view(reader.get(key))
        if should_close:
            reader.close()
        return array

    client.put(key, ORIGINAL_VALUE)
    array = read_array()
    gc.collect()
    reuse_freed_memory(client, key)
    assert bytes(array) == ORIGINAL_VALUE


def test_array_over_buffer_outlives_client(client, remote_client, key):
    buffer = client.create_buffer(VALUE_SIZE)
    array = np.ndarray(VALUE_SIZE, np.uint8, buffer)
    array[:] = 1
    client.publish(key, buffer)
    del buffer
    client.close()
    array += 1
    assert (array == 2).all()
    assert remote_client.get(key) == ORIGINAL_VALUE


def test_forked_child_keeps_view_that_parent_releases(client, key):
    context = multiprocessing.get_context("fork")
    is_memory_reused = context.Event()
    client.put(key, ORIGINAL_VALUE)
    views = [client.get(key) for _ in range(1000)]

    def check_views():
        assert is_memory_reused.wait(60)
        assert all(view == ORIGINAL_VALUE for view in views)
        assert client.get(key) != ORIGINAL_VALUE

    child = context.Process(target=check_views)
    child.start()
    views.clear()
    reuse_freed_memory(client, key)
    is_memory_reused.set()
    child.join()
    assert child.exitcode == 0


def test_view_and_client_outlive_daemon(cluster):
    client = cluster.connect(timeout=60)
    client.put("key", ORIGINAL_VALUE)
    view = client.get("key")
    cluster.kill_nodes(0)
    cluster.restart_nodes(0)
    assert client.get("key").version == view.version
    reuse_freed_memory(client, "key")
    assert view == ORIGINAL_VALUE
