"""Steps of docs/persistence.md on a Cluster."""

import contextlib

import pytest

from support.commands import run_command
from support.daemon import get_saved_file
from support.polling import wait_until

SETTINGS = {"persistence.enabled": True}


def get_log_directory(cluster, index):
    return get_saved_file(cluster, index).with_name("log")


def confirm_new_log(cluster, index):
    """Let the node write a new log in place of a deleted one."""
    get_saved_file(cluster, index).with_name("expected-log.id").unlink(missing_ok=True)


@contextlib.contextmanager
def mount_tmpfs(directory, size_bytes):
    """Skip the test if this process cannot mount a file system."""
    directory.mkdir(exist_ok=True)
    if run_command("mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", directory, check=False).returncode != 0:
        pytest.skip("mounting a tmpfs requires root")
    try:
        yield
    finally:
        run_command("umount", "--lazy", directory)


def wait_for_checkpoints(cluster):
    def has_checkpoints(index):
        persistence = cluster.get_status(index)["persistence"]
        return persistence["unlogged_replica_count"] == 0 and not persistence["failure"]

    cluster.wait_until_replicated()
    wait_until(lambda: all(map(has_checkpoints, cluster.get_running_indices())), "a checkpoint of each replica")


def wait_for_loss(cluster):
    def is_lost():
        status = cluster.get_status()
        return status["lost_shard_count"] == status["shard_count"] and not status["awaited_nodes"]

    wait_until(is_lost, "the loss of all shards", 60)


def accept_loss(cluster):
    """Return the output of the command."""
    wait_for_loss(cluster)
    return cluster.run_cli(0, "accept-data-loss", "--yes", "--timeout=60", text=True, timeout=120).stdout


def kill_and_recover(cluster):
    """Kill all nodes, start them again and accept the loss. Return the output of that command."""
    indices = cluster.get_running_indices()
    cluster.kill_nodes(*indices)
    cluster.restart_nodes(*indices)
    return accept_loss(cluster)
