"""Views that outlive a planned restart of a node with the default budgets, in a cgroup of the documented size."""

import signal

import coblob
from support.memory_cgroup import MIB, MemoryCgroup
from support.polling import wait_until

TOTAL_BYTES = 1024 * MIB


def start_node(cluster, cgroup):
    daemon = cgroup.start_daemon(cluster.get_node(0)["config"])
    daemon.wait_until_serving()
    cluster.wait_until_replicated(1)
    return daemon


def stop_for_restart(daemon):
    daemon.process.send_signal(signal.SIGUSR2)
    assert daemon.process.wait(60) == 0


def test_overwrites_beside_inherited_views_stay_within_the_memory(start_cluster):
    cluster = start_cluster(node_count=3, memory=f"{TOTAL_BYTES // MIB}MiB")
    cluster.terminate_nodes(0)
    value = bytes(100 << 10)
    keys = [f"key/{index}" for index in range(500 * MIB // (len(value) + 340))]
    view_count = 300 * MIB // len(value)
    with MemoryCgroup(TOTAL_BYTES) as cgroup:
        daemon = start_node(cluster, cgroup)
        writer = cluster.connect(1, timeout=60)
        for key in keys:
            writer.put(key, value)
        with coblob.connect(daemon.socket, timeout=60) as worker:
            views = [worker.get(key) for key in keys[:view_count]]
            stop_for_restart(daemon)
            daemon = start_node(cluster, cgroup)
            wait_until(lambda: (daemon.get_status() or {}).get("is_ready"), "the readiness of node 0")
            views += [worker.get(key) for key in keys[-view_count:]]
            for key in reversed(keys):
                try:
                    writer.put(key, value, timeout=10)
                except coblob.Error:
                    if daemon.process.poll() is None:
                        raise
                assert daemon.process.poll() is None, "the kernel has killed the daemon"


def test_node_restarts_beside_the_views_of_two_daemons(start_cluster):
    cluster = start_cluster(node_count=3, memory=f"{TOTAL_BYTES // MIB}MiB")
    cluster.terminate_nodes(0)
    keys = [f"key/{index}" for index in range(60)]
    with MemoryCgroup(TOTAL_BYTES) as cgroup:
        daemon = start_node(cluster, cgroup)
        writer = cluster.connect(1, timeout=60)
        for key in keys:
            writer.put(key, bytes(8 * MIB))
        with coblob.connect(daemon.socket, timeout=60) as worker:
            views = [worker.get(key) for key in keys[:30]]
            stop_for_restart(daemon)
            daemon = start_node(cluster, cgroup)
            wait_until(lambda: (daemon.get_status() or {}).get("is_ready"), "the readiness of node 0")
            views += [worker.get(key) for key in keys[30:]]
            stop_for_restart(daemon)
            daemon = cgroup.start_daemon(cluster.get_node(0)["config"])
            wait_until(lambda: "the start waits until" in daemon.read_log() or daemon.get_status(), "the start")
            assert daemon.get_status(), daemon.read_log()
