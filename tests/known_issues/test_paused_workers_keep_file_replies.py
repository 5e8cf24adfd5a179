import pytest

from support.daemon import get_peak_mebibytes
from support.paused_workers import SMALL_VIEW_LIMIT_SETTINGS, count_unread_files, pause_reading_workers


@pytest.mark.xfail(raises=AssertionError, reason="no budget counts the one file reply that each paused worker keeps")
def test_file_replies_to_paused_workers_stay_within_the_memory_limit(start_cluster):
    value_mebibytes = 40
    cluster = start_cluster(node_count=3, memory="128MiB", settings=SMALL_VIEW_LIMIT_SETTINGS)
    client = cluster.connect(0, timeout=60)
    client.put("pinned", bytes(8 << 20))
    client.put("key", bytes(value_mebibytes << 20))
    _view = client.get("pinned")
    with pause_reading_workers(cluster, ["key"], worker_count=5) as workers:
        # The kernel charges a memory file to the cgroup of the process that wrote it.
        file_mebibytes = value_mebibytes * sum(map(count_unread_files, workers))
    assert get_peak_mebibytes(cluster, 0) + file_mebibytes <= 128 + 64
