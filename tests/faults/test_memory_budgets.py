"""Reads, writes and listings beyond a node's memory wait for it."""

import asyncio
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
import coblob.asyncio
from support.daemon import get_peak_mebibytes
from support.placement import Placement
from support.polling import wait_until

MIB = 1 << 20


def store_remote_blobs(cluster, blob_count, size):
    """Store blobs of which node 0 has no replica, and return their keys."""
    keys = Placement(cluster.get_status()).find_keys(blob_count, lambda members: 0 not in members)
    writer = cluster.connect(1, timeout=60)
    for key in keys:
        writer.put(key, key.encode().ljust(size))
    return keys


def run_workers(cluster, worker_count, function):
    """Return function(client, index) of concurrent clients of node 0."""
    clients = [cluster.connect(0, timeout=120) for _ in range(worker_count)]
    with ThreadPoolExecutor(worker_count) as executor:
        return list(executor.map(function, clients, range(worker_count)))


def test_batch_read_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(node_count=36, memory="64MiB")
    keys = store_remote_blobs(cluster, 220, MIB)
    client = cluster.connect(0, timeout=120)
    for _ in range(3):
        assert client.get_many(keys) == [key.encode().ljust(MIB) for key in keys]
    assert get_peak_mebibytes(cluster, 0) <= 64 + 64


def test_export_of_large_blobs_evicts_nothing(start_cluster):
    cluster = start_cluster(node_count=20, memory="256MiB")
    client = cluster.connect(0, timeout=60)
    store_remote_blobs(cluster, 4, 40 * MIB)
    curve_keys = [f"curves/{index}" for index in range(1000)]
    for key in curve_keys:
        client.put_async(key, bytes(30_000))
    for key in Placement(cluster.get_status()).find_keys(70, lambda members: 0 in members):
        client.put(key, bytes(MIB))
    client.flush()
    client.get_many(curve_keys)
    cluster.run_cli(0, "--timeout=60", "export", "key/", "-o", "/dev/null")
    assert cluster.get_status()["mirror"]["eviction_count"] == 0


def test_concurrent_listings_wait_for_memory(start_cluster):
    cluster = start_cluster(node_count=8, memory="64MiB")
    client = cluster.connect(1, timeout=60)
    for index in range(10_000):
        client.put_async(f"{index:01000}", b"")
    client.flush()
    assert run_workers(cluster, 80, lambda client, _: len(client.list(""))) == [10_000] * 80
    assert get_peak_mebibytes(cluster, 0) <= 64 + 64


def test_writes_wait_for_staging_memory(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")

    def write_blobs(client, index):
        size, write_count = (30 * MIB, 4) if index < 3 else (512, 500)
        for _ in range(write_count):
            client.put(f"key/{size}", bytes(size))

    run_workers(cluster, 5, write_blobs)
    assert len(cluster.connect(1).get(f"key/{30 * MIB}")) == 30 * MIB


def test_write_without_staging_memory_fails_before_its_timeout(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")
    first_client, second_client = cluster.connect(0, timeout=120), cluster.connect(0)
    cluster.pause_nodes(1, 2)
    first_write = first_client.put_async("first", bytes(30 * MIB))
    wait_until(lambda: cluster.get_status()["memory"]["staging"]["used_bytes"], "the start of the first write")
    start_time = time.monotonic()
    with pytest.raises(coblob.ResourceExhaustedError, match=r"memory\.staging"):
        second_client.put("second", bytes(30 * MIB), timeout=4)
    assert time.monotonic() - start_time > 2
    cluster.resume_nodes(1, 2)
    first_write.result()
    assert first_client.get_many(["second"]) == [None]


def test_failed_condition_frees_the_memory_of_its_value(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")
    client = cluster.connect(0, timeout=60)
    members = Placement(cluster.get_status()).get_members("present")
    [other_key] = Placement(cluster.get_status()).find_keys(1, lambda others: others[0] == members[0])
    client.put("present", b"")
    value = bytes(80 * MIB)  # More than half of memory.replicas.
    with pytest.raises(coblob.VersionMismatchError):
        client.put("present", value, if_absent=True)
    assert client.put(other_key, value) > 0


def test_owner_frees_deleted_values_that_were_read(start_cluster):
    cluster = start_cluster(memory="64MiB")
    placement = Placement(cluster.get_status())
    members = placement.shard_members[0]
    writer = cluster.connect(members[0], timeout=60)
    reader = cluster.connect(min(set(range(5)) - set(members)), timeout=60)
    for key in placement.find_shard_keys(0, 150):
        writer.put(key, bytes(4 * MIB))
        assert len(reader.get(key)) == 4 * MIB
        writer.delete(key)
    assert get_peak_mebibytes(cluster, members[0]) <= 64 + 64


def test_small_writes_beyond_the_staging_memory_wait_and_block_no_read(start_cluster):
    cluster = start_cluster(node_count=3, memory="64MiB")
    clients = [cluster.connect(0, timeout=120) for _ in range(32)]
    clients[0].put("curve", b"value")
    cluster.terminate_nodes(2)
    for client in clients:
        for index in range(200):
            client.put_async(f"key/{index}", bytes(30_000))
    assert asyncio.run(coblob.asyncio.Client(clients[-1]).get("curve", timeout=20)) == b"value"
    cluster.restart_nodes(2)
    for client in clients:
        client.flush()
    assert get_peak_mebibytes(cluster, 0) <= 64 + 64


def test_stalled_write_blocks_no_larger_write_to_another_shard(start_cluster):
    cluster = start_cluster(memory="256MiB")
    placement = Placement(cluster.get_status())
    [stalled_key] = placement.find_keys(1, lambda members: members[0] == 4)
    [other_key] = placement.find_keys(1, lambda members: 4 not in members)
    cluster.signal_etcd(signal.SIGSTOP)
    cluster.kill_nodes(4)
    cluster.connect(0, timeout=120).put_async(stalled_key, bytes(MIB))
    wait_until(lambda: cluster.get_status()["memory"]["staging"]["used_bytes"], "the start of the stalled write")
    assert cluster.connect(0, timeout=20).put(other_key, bytes(19 * MIB)) > 0


def test_small_writes_that_wait_are_not_repeated_behind_all_later_ones(start_cluster):
    cluster = start_cluster(node_count=3, memory="32MiB")
    client = cluster.connect(0, timeout=120)
    cluster.pause_nodes(0, 1, 2)
    writes = [client.put_async("key", bytes(30_000)) for _ in range(10_000)]
    cluster.resume_nodes(0, 1, 2)
    versions = [write.result() for write in writes]
    median_version = sorted(versions)[len(versions) // 2]
    assert sum(version > median_version for version in versions[:1000]) < 100


def test_stalled_small_writes_within_the_staging_memory_block_no_other_shard(start_cluster):
    cluster = start_cluster(memory="64MiB")
    placement = Placement(cluster.get_status())
    [stalled_key] = placement.find_keys(1, lambda members: members[0] == 4)
    [other_key] = placement.find_keys(1, lambda members: 4 not in members)
    cluster.signal_etcd(signal.SIGSTOP)
    cluster.kill_nodes(4)
    client = cluster.connect(0, timeout=120)
    for _ in range(150):
        client.put_async(stalled_key, bytes(30_000))
    wait_until(lambda: cluster.get_status()["memory"]["staging"]["used_bytes"] > 3 * MIB, "the stalled writes")
    assert cluster.connect(0, timeout=20).put(other_key, b"value") > 0
