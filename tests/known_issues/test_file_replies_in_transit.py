import pytest

from support.daemon import get_peak_mebibytes
from support.paused_workers import SMALL_VIEW_LIMIT_SETTINGS, get_unread_file_size, pause_reading_workers

MIB = 1 << 20


class MemoryLimitExceededError(Exception):
    pass


# Not strict, because on a busy machine the daemon can truncate the files before the test has read their sizes.
@pytest.mark.xfail(strict=False, raises=MemoryLimitExceededError, reason="no budget counts a sent file reply")
def test_file_replies_in_transit_stay_within_the_memory_limit(start_cluster):
    cluster = start_cluster(node_count=3, memory="128MiB", settings=SMALL_VIEW_LIMIT_SETTINGS)
    client = cluster.connect(0, timeout=60)
    client.put("pinned", bytes(8 * MIB))
    client.put("key", bytes(40 * MIB))
    _view = client.get("pinned")
    with pause_reading_workers(cluster, ["key"], worker_count=5) as workers:
        # The kernel charges a memory file to the cgroup of the process that wrote it.
        file_mebibytes = sum(map(get_unread_file_size, workers)) / MIB
    if (total_mebibytes := get_peak_mebibytes(cluster, 0) + file_mebibytes) > 128 + 64:
        raise MemoryLimitExceededError(f"the daemon and its file replies take {total_mebibytes:.0f} MiB")
