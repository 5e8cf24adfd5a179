"""A node that runs within its memory limit also starts and recovers within it."""

import os
import signal

import pytest

from support import persistence
from support.daemon import get_saved_file
from support.memory_cgroup import MIB, MemoryCgroup
from support.polling import wait_until

BLOB_OVERHEAD_BYTES = 320
KEY_SIZE = 24


def start_full_cluster(start_cluster, total_mebibytes):
    """Return a cluster with the largest share of replicas that the manual allows, and the size of that share."""
    replica_bytes = total_mebibytes * MIB * 4 // 5
    settings = persistence.SETTINGS | {"memory.replicas": replica_bytes, "memory.cache": "8MiB"}
    return start_cluster(node_count=3, memory=f"{total_mebibytes}MiB", settings=settings), replica_bytes


def put_blobs(cluster, blob_count, value):
    client = cluster.connect(1, timeout=120)
    for index in range(blob_count):
        client.put_async(f"{index:0{KEY_SIZE}}", value, ttl=3600)
        if index % min(10_000, max(1, 16 * MIB // len(value))) == 0:
            client.flush()
            client.sync_writes()  # A disk that falls behind would refuse writes.
    client.flush()
    client.sync_writes()


def wait_while_running(daemon, condition, description):
    def is_done():
        assert daemon.process.poll() is None, f"the daemon exited with {daemon.process.returncode}"
        return condition()

    wait_until(is_done, description, timeout=120)


def wait_for_blobs(cluster, daemon, blob_count):
    def has_blobs():
        status = cluster.get_status(1)
        is_replicated = status["under_replicated_shard_count"] == status["lost_shard_count"] == 0
        return is_replicated and (daemon.get_status() or {}).get("replica_blob_count") == blob_count

    wait_while_running(daemon, has_blobs, "all blobs on node 0")


def recover_in_cgroup(cluster, cgroup, blob_count):
    """Start the killed nodes, node 0 in cgroup, and accept the loss."""
    daemon = cgroup.start_daemon(cluster.get_node(0)["config"])
    cluster.restart_nodes(1, 2)

    def is_lost():
        status = cluster.get_status(1)
        return status["lost_shard_count"] == status["shard_count"] and not status["awaited_nodes"]

    wait_while_running(daemon, is_lost, "the loss of all shards")
    cluster.run_cli(1, "accept-data-loss", "--yes", "--timeout=120")
    wait_for_blobs(cluster, daemon, blob_count)


@pytest.mark.parametrize(("total_mebibytes", "value_size"), [(384, 8), (512, 64 * MIB)])
def test_full_node_starts_from_its_saved_file_and_from_its_log(start_cluster, total_mebibytes, value_size):
    cluster, replica_bytes = start_full_cluster(start_cluster, total_mebibytes)
    blob_count = int(0.95 * replica_bytes / (BLOB_OVERHEAD_BYTES + KEY_SIZE + value_size))
    put_blobs(cluster, blob_count, os.urandom(value_size))
    cluster.terminate_nodes(0, 1, 2)
    with MemoryCgroup(total_mebibytes * MIB) as cgroup:
        daemon = cgroup.start_daemon(cluster.get_node(0)["config"])
        cluster.restart_nodes(1, 2)
        wait_for_blobs(cluster, daemon, blob_count)
        wait_until(lambda: daemon.get_status()["persistence"]["unlogged_replica_count"] == 0, "checkpoints", timeout=60)
        daemon.process.send_signal(signal.SIGSTOP)
        cluster.kill_nodes(1, 2)
        daemon.kill_process()
        recover_in_cgroup(cluster, cgroup, blob_count)


def test_full_node_starts_from_a_saved_file_and_a_later_log(start_cluster):
    total_mebibytes, value_size = 256, 100_000
    cluster, replica_bytes = start_full_cluster(start_cluster, total_mebibytes)
    blob_count = int(0.9 * replica_bytes / value_size)
    put_blobs(cluster, blob_count, os.urandom(value_size))
    cluster.terminate_nodes(0, 1, 2)
    # A node keeps this file for as long as one of its shards lacks a third copy.
    saved_file = get_saved_file(cluster, 0)
    kept_file = saved_file.with_name("kept")
    kept_file.hardlink_to(saved_file)
    cluster.restart_nodes(0, 1, 2)
    wait_until(lambda: not saved_file.exists(), "the removal of the saved file", timeout=60)
    value = os.urandom(value_size)
    put_blobs(cluster, blob_count, value)
    persistence.wait_for_checkpoints(cluster)
    cluster.kill_nodes(0, 1, 2)
    kept_file.rename(saved_file)
    with MemoryCgroup(total_mebibytes * MIB) as cgroup:
        recover_in_cgroup(cluster, cgroup, blob_count)
        client = cluster.connect(1, timeout=60)
        assert all(client.get(f"{index:0{KEY_SIZE}}") == value for index in range(blob_count))
