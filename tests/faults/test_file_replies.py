"""A paused worker keeps at most one small file reply of the daemon, and delays no other worker."""

import asyncio
import random
import time

import coblob
from support.daemon import get_peak_mebibytes
from support.memory_cgroup import MemoryCgroup
from support.paused_workers import (
    SMALL_VIEW_LIMIT_SETTINGS,
    count_unread_files,
    get_unread_file_size,
    pause_reading_workers,
)
from support.polling import wait_until

MIB = 1 << 20


def store_blobs_and_open_view(client, keys):
    for key in keys:
        client.put(key, bytes(MIB))
    client.put("pinned", bytes(8 * MIB))
    return client.get("pinned")


def test_paused_worker_keeps_one_file_reply(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB", settings=SMALL_VIEW_LIMIT_SETTINGS)
    keys = [f"key/{index}" for index in range(40)]
    _view = store_blobs_and_open_view(cluster.connect(0, timeout=60), keys)
    with pause_reading_workers(cluster, keys, worker_count=1) as [worker]:
        time.sleep(1)
        assert count_unread_files(worker) == 1


def test_file_replies_to_paused_workers_stay_within_the_memory_limit(start_cluster):
    cluster = start_cluster(node_count=3, memory="128MiB", settings=SMALL_VIEW_LIMIT_SETTINGS)
    client = cluster.connect(0, timeout=60)
    client.put("pinned", bytes(8 * MIB))
    client.put("key", bytes(40 * MIB))
    _view = client.get("pinned")
    with pause_reading_workers(cluster, ["key"], worker_count=20, file_count=5) as workers:
        file_sizes = []

        def are_files_truncated():
            file_sizes.append(sum(map(get_unread_file_size, workers)))
            return file_sizes[-1] == 0

        wait_until(are_files_truncated, "the daemon to truncate the unread files")
    # The kernel charges a memory file to the cgroup of the process that wrote it.
    assert get_peak_mebibytes(cluster, 0) + max(file_sizes) / MIB <= 128 + 64


def test_copies_of_a_value_that_does_not_fit_twice_stay_within_the_cgroup(start_cluster):
    settings = {**SMALL_VIEW_LIMIT_SETTINGS, "memory.replicas": "240MiB"}
    cluster = start_cluster(node_count=3, memory="256MiB", settings=settings)
    cluster.terminate_nodes(0)
    value = random.randbytes(170 * MIB + 1)
    with MemoryCgroup(256 * MIB) as cgroup:
        daemon = cgroup.start_daemon(cluster.get_node(0)["config"])
        daemon.wait_until_serving()
        cluster.wait_until_replicated(1)
        cluster.connect(1, timeout=60).put("key", value)

        async def read_copy():
            async with await coblob.asyncio.connect(daemon.socket, timeout=60) as client:
                return bytes(await client.get("key"))

        with coblob.connect(daemon.socket, timeout=60) as client:
            _view = store_blobs_and_open_view(client, [])
            assert bytes(client.get("key")) == value
            assert asyncio.run(read_copy()) == value
            assert daemon.get_status()["mirror"]["private_copy_count"] >= 2


def test_paused_worker_does_not_keep_the_budget_for_reads(start_cluster):
    cluster = start_cluster(memory="512MiB", settings={**SMALL_VIEW_LIMIT_SETTINGS, "memory.staging": "1MiB"})
    client = cluster.connect(0, timeout=60)
    paused_keys = [f"paused/{index}" for index in range(200)]
    other_keys = [f"other/{index}" for index in range(20)]
    _view = store_blobs_and_open_view(client, paused_keys + other_keys)
    with pause_reading_workers(cluster, paused_keys, worker_count=1):
        # A wait of 250 ms for each of the 80 values of other nodes would take 20 s.
        assert [len(view) for view in client.get_many(other_keys, timeout=10)] == [MIB] * len(other_keys)
