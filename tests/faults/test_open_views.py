"""Open views neither take the daemon above its memory limit nor make writes fail."""

import asyncio
import multiprocessing
import signal
import time
from pathlib import Path

import pytest

import coblob
import coblob.asyncio
from support.daemon import get_peak_mebibytes
from support.polling import wait_until
from support.views import (
    are_views_intact,
    find_remote_key,
    hold_views_in_paused_worker,
    open_excess_views,
    open_views_between_scans,
    open_worker_views,
    start_filled_cluster,
)

MIB = 1 << 20
SMALL_VIEW_COUNT = 50_000
KEYS = [f"key/{index}" for index in range(45)]


def make_value(key, generation):
    return f"{key} {generation}".encode().ljust(4 * MIB)


@pytest.mark.parametrize(("is_cached", "worker_count"), [(False, 1), (True, 1), (False, 5), (True, 5)])
def test_views_of_overwritten_blobs_stay_within_the_memory_limit(start_cluster, is_cached, worker_count):
    cluster = start_cluster(node_count=3, memory="256MiB", settings={"memory.replicas": "200MiB"})
    workers = [cluster.connect(0, timeout=60) for _ in range(worker_count)]
    client = workers[0]
    for key in KEYS:
        client.put(key, make_value(key, 0))
        if is_cached:
            client.get(key)
    views = {}
    for index, worker in enumerate(workers):
        keys = KEYS[index::worker_count]
        views.update(zip(keys, worker.get_many(keys), strict=True))
    for key in KEYS:
        client.put(key, make_value(key, 1))
    for key in KEYS:
        client.delete(key)
        client.put(key, make_value(key, 2))
    assert get_peak_mebibytes(cluster, 0) <= 256 + 64
    assert all(view == make_value(key, 0) for key, view in views.items())
    # The daemon's cgroup would be charged for the files in which it sends private copies.
    assert "coblob-value" not in Path("/proc/self/maps").read_text()


@pytest.mark.parametrize("value_size", [100_000, MIB])
def test_excess_views_stop_writes_at_the_memory_limit(start_cluster, value_size):
    cluster, keys, views = open_excess_views(start_cluster, value_size)
    client = cluster.connect(1, timeout=60)
    with pytest.raises((coblob.ResourceExhaustedError, coblob.OutcomeUnknownError)):
        for key in keys:
            client.put(key, bytes(value_size), timeout=3)
    assert get_peak_mebibytes(cluster, 0) <= 256 + 64
    views.clear()
    for key in keys[-10:]:
        assert client.put(key, bytes(value_size)) > 0


def test_views_that_workers_open_between_two_scans_fail_no_write(start_cluster):
    cluster, keys, _views = open_views_between_scans(start_cluster, MIB, closes_shared_views=False)
    client = cluster.connect(0, timeout=30)
    for key in keys:
        client.put(key, bytes(MIB))
    assert get_peak_mebibytes(cluster, 0) <= 256 + 64


def test_many_small_views_do_not_lift_the_limit_on_views(start_cluster):
    cluster = start_cluster(node_count=3, memory="512MiB", settings={"memory.cache": "40MiB", "memory.pins": "4MiB"})
    small_reader, large_reader = cluster.connect(0, timeout=60), cluster.connect(0, timeout=60)
    small_keys = [f"small/{index}" for index in range(SMALL_VIEW_COUNT)]
    for start in range(0, SMALL_VIEW_COUNT, 5000):
        for key in small_keys[start : start + 5000]:
            small_reader.put_async(key, bytes(64))
        small_reader.flush()
    _small_views = small_reader.get_many(small_keys)
    large_keys = [f"large/{index}" for index in range(400)]
    for key in large_keys:
        large_reader.put(key, bytes(MIB // 2))
    for key in large_keys * 3:
        large_reader.get(key)
    cluster.get_status(0)  # It scans the pins.
    _large_views = large_reader.get_many(large_keys)
    pinned_bytes = max(worker["pinned_bytes"] for worker in cluster.get_status(0)["workers"])
    assert pinned_bytes <= 44 * MIB


def test_excess_views_of_large_values_fail_no_write(start_cluster):
    cluster, keys, views = open_excess_views(start_cluster, 4 * MIB)
    client = cluster.connect(0, timeout=30)
    for key in keys:
        client.put(key, make_value(key, 1))
    assert get_peak_mebibytes(cluster, 0) <= 256 + 64
    assert are_views_intact(views, 4 * MIB)


def test_excess_views_of_large_values_without_overlays_stop_writes_at_the_memory_limit(start_cluster):
    cluster, keys = start_filled_cluster(start_cluster, 4 * MIB)
    client = cluster.connect(1, timeout=60)
    with hold_views_in_paused_worker(
        lambda: open_worker_views(cluster, keys, 4 * MIB, closes_shared_views=True), 4 * MIB
    ):
        with pytest.raises((coblob.ResourceExhaustedError, coblob.OutcomeUnknownError)):
            for key in keys:
                client.put(key, make_value(key, 1), timeout=3)
        assert get_peak_mebibytes(cluster, 0) <= 256 + 64
    for key in keys[-10:]:
        assert client.put(key, make_value(key, 2)) > 0


def test_views_leave_room_to_overwrite_the_largest_blob(start_cluster):
    cluster = start_cluster(node_count=3, memory="512MiB")
    reader, writer = cluster.connect(0, timeout=60), cluster.connect(1, timeout=30)
    writer.put("large", bytes(128 * MIB))
    keys = [f"key/{index}" for index in range(37)]
    for key in keys:
        writer.put(key, bytes(4 * MIB))
    views = reader.get_many(keys)
    for key in keys[:8]:
        writer.put(key, bytes(4 * MIB))
        views.append(reader.get(key))
    for key in keys:
        writer.put(key, bytes(4 * MIB))
    assert writer.put("large", bytes(128 * MIB)) > 0
    assert get_peak_mebibytes(cluster, 0) <= 512 + 64


def test_write_does_not_wait_for_a_sharer_whose_views_leave_no_room(start_cluster):
    settings = {"memory.replicas": "240MiB", "memory.cache": "8MiB", "memory.pins": "1MiB", "memory.staging": "1MiB"}
    cluster = start_cluster(node_count=4, memory="256MiB", settings=settings)
    sharer, writer = cluster.connect(0, timeout=60), cluster.connect(1, timeout=60)
    writer.put("viewed", bytes(180 * MIB))
    view = sharer.get("viewed")
    # A child that makes no call keeps the view without an overlay.
    child = multiprocessing.get_context("fork").Process(target=signal.pause, daemon=True)
    child.start()
    try:
        del view
        writer.delete("viewed")
        wait_until(lambda: cluster.get_status(0)["replica_blob_count"] == 0, "the delete to commit")
        key = find_remote_key(cluster, writer)
        writer.put(key, b"small")
        sharer.get(key)
        start_time = time.monotonic()
        writer.put(key, bytes(128 * MIB))
        # The owner waits for 4 s if the sharer does not answer.
        assert time.monotonic() - start_time < 4
        assert cluster.get_status(0)["memory"]["pins"]["used_bytes"] >= 180 * MIB
    finally:
        child.kill()
        child.join()


def test_asyncio_batch_copies_cached_blobs_at_the_limit_without_the_daemon(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")
    client = cluster.connect(0, timeout=60)
    keys = KEYS[:30]
    for key in keys:
        client.put(key, make_value(key, 0))

    def reads_only_hits():
        miss_count = client.miss_count
        views = asyncio.run(coblob.asyncio.Client(client).get_many(keys))
        assert [bytes(view[:16]) for view in map(memoryview, views)] == [make_value(key, 0)[:16] for key in keys]
        return client.miss_count == miss_count

    wait_until(reads_only_hits, "a batch without a miss")
    assert cluster.get_status(0)["mirror"]["private_copy_count"] > 0


@pytest.mark.parametrize("uses_asyncio", [False, True])
def test_snapshot_at_the_limit_copies_each_blob_once(start_cluster, uses_asyncio):
    cluster = start_cluster(node_count=3, memory="256MiB", settings={"memory.replicas": "200MiB"})
    holder, client = cluster.connect(0, timeout=60), cluster.connect(0, timeout=60)
    keys, held_keys = KEYS[:12], KEYS[12:40]
    for key in keys + held_keys:
        client.put(key, make_value(key, 0))
    _held_views = holder.get_many(held_keys)

    def count_copies():
        return cluster.get_status(0)["mirror"]["private_copy_count"]

    async def read_snapshot():
        task = asyncio.create_task(coblob.asyncio.Client(client).get_snapshot(keys))
        await asyncio.sleep(0)
        return task.done(), await task

    def check_snapshot_of_hits():
        copy_count, miss_count = count_copies(), client.miss_count
        has_finished_at_once, views = (
            asyncio.run(read_snapshot()) if uses_asyncio else (False, client.get_snapshot(keys))
        )
        assert [bytes(view) for view in views] == [make_value(key, 0) for key in keys]
        if client.miss_count != miss_count:
            return False
        assert not has_finished_at_once, "all copies were made in one step, under the mutex of the client"
        assert 0 < count_copies() - copy_count <= len(keys)
        return True

    wait_until(check_snapshot_of_hits, "a snapshot without a miss")
