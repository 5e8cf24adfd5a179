"""The sharer directory and the shared memory stay within their limits without a wrong answer or a crash."""

import itertools
import os
import re
import statistics
import time
from pathlib import Path

import pytest

import coblob
from support.blob_set import BlobSet
from support.commands import BINARY_DIRECTORY, IS_LONG_RUN, require_root, run_coblob, run_command
from support.load import KeyHistory
from support.polling import wait_until


def get_heap_bytes(cluster, indices):
    texts = [Path(f"/proc/{cluster.get_node(index)['pid']}/status").read_text() for index in indices]
    return sum(int(re.search(r"RssAnon:\s+(\d+)", text)[1]) << 10 for text in texts)


def write_until_full(client):
    """Return the histories of the stored blobs."""
    histories = []
    with pytest.raises(coblob.OutOfMemoryError):
        for index in range(10_000):
            history = KeyHistory(f"fill/{index}", (50_000, 300_000)[index % 2])
            history.write(client)
            histories.append(history)
    assert len(histories) > 50
    return histories


@pytest.mark.parametrize("entry_limit", [1, 16])
def test_full_directory_does_not_leave_stale_copies(start_cluster, settings, entry_limit):
    cluster = start_cluster(settings=settings | {"protocol.max_directory_entries": entry_limit})
    writer, reader = cluster.connect(0), cluster.connect(1)
    keys = [f"key/{index}" for index in range(2000)]
    blobs = BlobSet(keys)
    assert reader.get_many(keys) == [None] * len(keys)
    for _ in range(3):
        blobs.write_all(writer)
        blobs.read_all(reader)
    for status in map(cluster.get_status, range(5)):
        assert status["directory_entry_count"] <= entry_limit * status["owned_shard_count"]


def test_directory_does_not_grow_with_restarts_of_a_sharer(cluster):
    restart_count = 200 if IS_LONG_RUN else 8
    keys = [f"key/{index}" for index in range(10_000)]
    writer, reader = cluster.connect(0, timeout=60), cluster.connect(4, timeout=60)
    for write in [writer.put_async(key, b"old") for key in keys]:
        write.result()

    heap_bytes = []
    for _ in range(restart_count):
        assert reader.get_many(keys) == [b"old"] * len(keys)
        assert sum(cluster.get_status(index)["directory_entry_count"] for index in range(4)) <= len(keys)
        heap_bytes.append(get_heap_bytes(cluster, range(4)))
        cluster.kill_nodes(4)
        cluster.restart_nodes(4)
    assert heap_bytes[-1] <= heap_bytes[restart_count // 2] + (2 << 20), heap_bytes

    cluster.wait_until_ready()
    lease_seconds = cluster.get_status()["cache_lease_ms"] / 1000
    time.sleep(2 * lease_seconds)
    write_seconds = []
    for key in keys[:9]:
        start_time = time.monotonic()
        writer.put(key, b"new")
        write_seconds.append(time.monotonic() - start_time)
        assert reader.get(key) == b"new"
    assert statistics.median(write_seconds) < lease_seconds / 2, "writes wait for sharers whose leases have expired"


def test_start_with_too_much_memory_names_both_sizes(tmp_path):
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") + (1 << 30)
    result = run_coblob("dev", "up", "--dir", tmp_path, f"--memory={memory_bytes}", check=False, text=True)
    assert result.returncode == 1
    assert re.search(rf"{memory_bytes} bytes requested, \d+ bytes available", result.stderr), result.stderr


def test_full_store_refuses_writes_and_recovers(start_cluster):
    cluster = start_cluster(node_count=3, memory="64MiB")
    writer, reader = cluster.connect(0), cluster.connect(1)
    histories = write_until_full(writer)
    for history in histories:
        history.read(reader)
    assert writer.delete_prefix("fill/") == len(histories)
    assert len(write_until_full(writer)) >= 0.9 * len(histories)
    assert cluster.get_running_indices() == [0, 1, 2]


@require_root
def test_acknowledged_delete_frees_memory_at_once(start_cluster):
    cluster = start_cluster(node_count=3, memory="16MiB")
    client = cluster.connect()
    value = bytes(100_000)
    with pytest.raises(coblob.OutOfMemoryError):
        for index in itertools.count():
            client.put(f"fill/{index}", value)
    # The new key is usually in another shard, whose entries do not commit the delete on the backups.
    for index in range(50):
        client.delete(f"fill/{index}")
        client.put(f"next/{index}", value)


def test_full_shared_memory_filesystem_causes_no_sigbus(start_cluster):
    cluster = start_cluster(node_count=3, memory="64MiB")
    cluster.kill_nodes(0)
    script = 'mount -t tmpfs -o size=1M tmpfs /dev/shm && fallocate --length 1M /dev/shm/filler && exec "$@"'
    restart_command = [BINARY_DIRECTORY / "coblob", "dev", "restart", "--dir", cluster.directory, "--node=0"]
    run_command("unshare", "--mount", "sh", "-c", script, "sh", *restart_command)
    cluster.wait_until_ready()
    client = cluster.connect(0)
    for history in write_until_full(client):
        history.read(client)
    assert cluster.get_running_indices() == [0, 1, 2]


def make_long_keys(prefix, start_index, key_count=1000):
    return [f"{prefix}/{index:01000}" for index in range(start_index, start_index + key_count)]


def fill_with_large_blobs(client):
    with pytest.raises(coblob.OutOfMemoryError):
        for index in itertools.count():
            client.put(f"large/{index % 8}/{index}", bytes(250_000))
    return index


def fill_with_small_blobs(client):
    with pytest.raises(coblob.OutOfMemoryError):
        for start_index in itertools.count(step=1000):
            for key in make_long_keys("small", start_index):
                client.put_async(key, b"1")
            client.flush()


def test_directories_fit_beside_large_replicas(start_cluster):
    cluster = start_cluster(node_count=3, memory="128MiB", settings={"memory.replicas": "112MiB"})
    client = cluster.connect(0, timeout=60)
    fill_with_large_blobs(client)
    for start_index in range(0, 50_000, 1000):
        client.get_many(make_long_keys("absent", start_index))
    for index in range(3):
        # Each key has 1,007 bytes, and the cache and a takeover also need part of the remaining 16 MiB.
        assert 0 < cluster.get_status(index)["directory_entry_count"] * 1007 < 8 << 20


def test_resident_memory_stays_within_the_total(start_cluster):
    total_bytes = 256 << 20
    cluster = start_cluster(node_count=3, memory=total_bytes, settings={"memory.replicas": "200MiB"})
    if "libasan" in Path(f"/proc/{cluster.get_node(0)['pid']}/maps").read_text():
        pytest.skip("AddressSanitizer keeps freed memory")
    client = cluster.connect(0, timeout=60)

    def check_resident_memory():
        for index in range(3):
            text = Path(f"/proc/{cluster.get_node(index)['pid']}/status").read_text()
            assert int(re.search(r"VmRSS:\s+(\d+)", text)[1]) << 10 <= total_bytes + (64 << 20)

    large_blob_count = fill_with_large_blobs(client)
    # The remaining blobs are spread over all pages.
    for remainder in range(1, 8):
        client.delete_prefix(f"large/{remainder}/")
    fill_with_small_blobs(client)
    check_resident_memory()
    assert client.get("large/0/8") == bytes(250_000)
    for start_index in range(0, 150_000, 1000):
        client.get_many(make_long_keys("absent", start_index))
    check_resident_memory()
    client.delete_prefix("small/")
    wait_until(lambda: fill_with_large_blobs(client) >= 0.99 * large_blob_count, "the original capacity")
    check_resident_memory()
