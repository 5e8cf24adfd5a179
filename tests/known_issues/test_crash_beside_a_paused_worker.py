import pytest

from support.memory_cgroup import MIB, MemoryCgroup
from support.polling import wait_until
from support.views import crash_beside_paused_worker


class WaitingStartError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=WaitingStartError, reason="only the paused worker can unmap the old mirror")
def test_node_returns_from_a_crash_beside_a_paused_worker(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")
    with MemoryCgroup(256 * MIB) as cgroup, crash_beside_paused_worker(cluster, cgroup):
        daemon = cgroup.start_daemon(cluster.get_node(0)["config"])
        wait_until(lambda: "the start waits until" in daemon.read_log() or daemon.get_status(), "the start")
        if not daemon.get_status():
            raise WaitingStartError(daemon.read_log())
