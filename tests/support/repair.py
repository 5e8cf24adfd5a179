"""The documented procedures that repair etcd, and the checks of nodes that wait for one."""

import re

import pytest

from support.etcd import Etcd
from support.polling import wait_until


def format_names(indices):
    return [f"node{index}" for index in sorted(indices)]


def run_repair(cluster, index, *options):
    """Run `coblob repair-etcd` on a running or waiting node, or on the one whose longer log it names."""
    for _ in cluster.read_description()["nodes"]:
        result = cluster.run_cli(index, "repair-etcd", *options, "--timeout=60", check=False, text=True)
        if not (match := re.search(r"node 'node(\d+)' has a longer", result.stderr)):
            return result
        index = int(match[1])
    raise AssertionError("each node names a longer log")


def repair_etcd(cluster, index=0, *options):
    result = run_repair(cluster, index, *options)
    assert result.returncode == 0, result.stderr
    return result.stdout


def check_repair_needs_force(cluster, index=0):
    """Check that an ordinary repair is refused, and return the error."""
    result = run_repair(cluster, index)
    assert result.returncode != 0, result.stdout
    assert "repair-etcd --force" in result.stderr
    return result.stderr


def force_repair(cluster, index=0, absent_indices=()):
    check_repair_needs_force(cluster, index)
    assert "accept-data-loss" in repair_etcd(cluster, index, "--force", *format_names(absent_indices))


def accept_loss(cluster, index, keys):
    """Check that each of keys answers data_lost, and accept the loss once all running nodes have joined."""
    import coblob  # Tests that use only the command line run without the Python package.

    client = cluster.connect(index, timeout=60)
    for key in keys:
        with pytest.raises(coblob.DataLostError):
            client.get(key)
    node_count = len(cluster.get_running_indices())
    wait_until(lambda: cluster.get_status(index)["responsive_node_count"] >= node_count, "all nodes to join")
    return cluster.run_cli(index, "accept-data-loss", "--yes", "--timeout=60s", text=True).stdout


def check_salvage(cluster, index, blobs):
    """Accept the loss after a forced repair, and check that each blob has its value and a higher version."""
    accept_loss(cluster, index, blobs)
    client = cluster.connect(index, timeout=60)
    for key, (version, value) in blobs.items():
        view = client.get(key)
        assert view.version > version, key
        assert bytes(view) == value, key


def start_on_emptied_etcd(cluster, indices, environment=None):
    Etcd(cluster).delete_keys()
    cluster.restart_nodes(*indices, environment=environment)


def restart_and_repair(cluster, indices, environment=None):
    """Start stopped nodes on an etcd without their keys, and repair it."""
    start_on_emptied_etcd(cluster, indices, environment)
    return repair_etcd(cluster, indices[0])


def restart_without_voters(cluster, indices, absent_indices):
    """Start too few nodes of a stopped cluster for a quorum, and declare the other voters."""
    cluster.restart_nodes(*indices)
    cluster.run_cli(indices[0], "declare-destroyed", *format_names(absent_indices), "--force", "--timeout=60")


def wait_for_readiness_failure(cluster, index, text):
    """Wait until the node says why it is not ready, and return that cause."""

    def find_cause():
        cause = cluster.get_status(index)["readiness_failure"]
        return cause if text in cause else None

    return wait_until(find_cause, f"node {index} to name {text!r} as the cause")


def check_waits_for_repair(cluster, indices, text="repair-etcd"):
    """Check that the nodes name text as the reason why they have not joined."""
    for index in indices:
        assert wait_for_readiness_failure(cluster, index, text).startswith("starting")


def check_unavailable(client, key, timeout=3):
    import coblob

    with pytest.raises((coblob.UnavailableError, coblob.TimeoutError)):
        client.get(key, timeout=timeout)
