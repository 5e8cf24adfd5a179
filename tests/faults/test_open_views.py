"""Open views neither take the daemon above its memory limit nor make writes fail."""

import contextlib
from pathlib import Path

import pytest

import coblob
from support.daemon import get_peak_mebibytes
from support.views import open_excess_views

MIB = 1 << 20
KEYS = [f"key/{index}" for index in range(45)]


def make_value(key, generation):
    return f"{key} {generation}".encode().ljust(4 * MIB)


@pytest.mark.parametrize(("is_cached", "worker_count"), [(False, 1), (True, 1), (False, 5)])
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
        views.update(zip(keys, worker.get_many(keys)))
    for key in KEYS:
        client.put(key, make_value(key, 1))
    for key in KEYS:
        client.delete(key)
        client.put(key, make_value(key, 2))
    assert get_peak_mebibytes(cluster, 0) <= 256 + 64
    assert all(view == make_value(key, 0) for key, view in views.items())
    # The daemon's cgroup would be charged for the files in which it sends private copies.
    assert "coblob-value" not in Path("/proc/self/maps").read_text()


@pytest.mark.parametrize("value_size", [100_000, 4 * MIB])
def test_excess_views_stop_writes_at_the_memory_limit(start_cluster, value_size):
    cluster, keys, views = open_excess_views(start_cluster, value_size)
    client = cluster.connect(1, timeout=60)
    with contextlib.suppress(coblob.ResourceExhaustedError, coblob.OutcomeUnknownError):
        for key in keys:
            client.put(key, bytes(value_size), timeout=3)
    assert get_peak_mebibytes(cluster, 0) <= 256 + 64
    views.clear()
    for key in keys[-10:]:
        assert client.put(key, bytes(value_size)) > 0
