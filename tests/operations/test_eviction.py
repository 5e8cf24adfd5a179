"""Evictable blobs make room for any other write, and nothing else is ever evicted."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
from support.daemon import check_blobs, get_peak_mebibytes, store_blobs
from support.policies import KIB, MIB, fill_until_refused, get_footprint, sum_metric, wait_for_exact_usage
from support.polling import wait_until

TOTAL_MIB = 128
REPLICA_BYTES = TOTAL_MIB * MIB * 55 // 100


@contextlib.contextmanager
def run_writers(cluster, sizes_by_index, min_bytes):
    """Write new keys under tmp/ during the block, and until all writers together have written min_bytes."""
    should_stop = threading.Event()
    byte_counts = dict.fromkeys(sizes_by_index, 0)

    def write_values(index, size):
        client = cluster.connect(index, timeout=30)
        value = bytes(size)
        for batch in itertools.count():
            if should_stop.is_set() and sum(byte_counts.values()) >= min_bytes:
                return
            batch_length = min(max(2 * MIB // size, 2), 200)
            for write in [client.put_async(f"tmp/{index}/{batch}/{number}", value) for number in range(batch_length)]:
                write.result()
            byte_counts[index] += batch_length * size

    with ThreadPoolExecutor(len(sizes_by_index)) as executor:
        futures = [executor.submit(write_values, *item) for item in sizes_by_index.items()]
        try:
            yield
        finally:
            should_stop.set()
        for future in futures:
            future.result()


def test_other_puts_take_the_room_of_fast_evictable_writers(start_cluster):
    cluster = start_cluster(node_count=3, memory=f"{TOTAL_MIB}MiB", cache_node_count=1)
    client = cluster.connect(timeout=30)
    blobs = store_blobs(client)
    client.set_policy("tmp/", evictable=True)
    with run_writers(cluster, {0: 12 * MIB, 1: 300 * KIB, 2: 500, 3: 40 * KIB}, 8 * REPLICA_BYTES):
        wait_until(lambda: sum_metric(cluster, "evicted_blobs_total") > 0, "the first eviction")
        for index, size in enumerate([100, 20 * MIB, 5 * KIB, MIB, 16 * MIB, *[50 * KIB] * 100]):
            value = bytes([index]) * size
            blobs[f"kept/{index}"] = (client.put(f"kept/{index}", value), value)
    check_blobs(client, blobs)
    assert max(get_peak_mebibytes(cluster, index) for index in range(3)) <= TOTAL_MIB + 64

    # Only unevictable blobs fill the store.
    client.put("tmp/last", bytes(KIB))
    fill_until_refused(client, "kept/filler/", 64 * KIB, coblob.OutOfMemoryError)
    assert get_footprint(client.list("tmp/")) < 64 * KIB
    assert get_footprint(client.list()) > REPLICA_BYTES - MIB
    check_blobs(client, blobs)


def test_evictable_blobs_make_room_for_the_shards_of_a_failed_node(start_cluster):
    cluster = start_cluster(node_count=4, memory=f"{TOTAL_MIB}MiB")
    client = cluster.connect(timeout=30)
    blobs = store_blobs(client)
    client.set_policy("tmp/", evictable=True)
    with run_writers(cluster, {0: MIB, 1: 20 * KIB}, 4 * REPLICA_BYTES):
        wait_until(lambda: sum_metric(cluster, "evicted_bytes_total") > REPLICA_BYTES, "a full cluster")
        cluster.kill_nodes(3)
        blobs |= store_blobs(client, seed=1)
        cluster.wait_until_replicated()
    check_blobs(client, blobs)


@pytest.mark.parametrize("size", [4 * KIB, 3 * MIB])
def test_evictable_prefix_keeps_its_newest_blobs_within_its_quota(cluster, size):
    client, reader = cluster.connect(0), cluster.connect(1)
    quota = 500 * size if size < MIB else 7 * size
    client.put("other", b"evictable", evictable=True)
    client.set_policy("tmp/", quota=quota, evictable=True)
    client.put("tmp/kept", bytes(KIB), evictable=False)
    keys = [f"tmp/{index:06}" for index in range(4 * quota // size)]
    for index, key in enumerate(keys):
        client.put(key, bytes(size))
        assert len(reader.get(keys[max(index - 1, 0)])) == size  # Cached blobs must not displace unread ones.
    assert quota / 2 < wait_for_exact_usage(client, "tmp/").used_bytes <= quota
    assert reader.get_many(keys[: len(keys) // 2]) == [None] * (len(keys) // 2)
    assert None not in reader.get_many(["other", "tmp/kept", *keys[-len(keys) // 32 :]])

    remaining_entries = client.list("tmp/")
    with pytest.raises(coblob.QuotaExceededError):
        client.put("tmp/too large", bytes(quota))
    assert client.list("tmp/") == remaining_entries


def test_policy_changes_no_stored_blob(start_cluster):
    client = start_cluster(node_count=3).connect()
    client.put("tmp/earlier", bytes(MIB))
    client.set_policy("tmp/", quota=4 * KIB, evictable=True)
    with pytest.raises(coblob.QuotaExceededError):
        client.put("tmp/later", b"")
    client.set_policy("tmp/", evictable=True)
    client.put("tmp/later", b"")
    client.delete_policy("tmp/")
    client.put("tmp/last", b"")
    assert [(entry.key, entry.is_evictable) for entry in client.list()] == [
        ("tmp/earlier", False),
        ("tmp/last", False),
        ("tmp/later", True),
    ]
