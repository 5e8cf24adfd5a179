"""The documented procedures that repair etcd."""

import re

from support.etcd import Etcd
from support.polling import wait_until


def format_names(indices):
    return [f"node{index}" for index in sorted(indices)]


def run_repair(cluster, index, *options, timeout=60):
    """Run `coblob repair-etcd` on a node, and return the result of the process."""
    return cluster.run_cli(index, "repair-etcd", *options, f"--timeout={timeout}", check=False, text=True)


def repair_etcd(cluster, index=0, *options):
    """Repair etcd from a running or waiting node, or from the one whose longer log it names. Return the output."""
    for _ in cluster.get_running_indices():
        result = run_repair(cluster, index, *options)
        if result.returncode == 0:
            return result.stdout
        match = re.search(r"node(\d+)\D* a longer", result.stderr)
        assert match, result.stderr
        index = int(match[1])
    raise AssertionError("each node names a longer log")


def force_repair(cluster, index, absent_indices=()):
    return repair_etcd(cluster, index, "--force", *format_names(absent_indices))


def restart_on_emptied_etcd(cluster, indices, environment=None):
    """Start stopped nodes on an etcd without their keys, and repair it."""
    Etcd(cluster).delete_keys()
    cluster.restart_nodes(*indices, environment=environment)
    return repair_etcd(cluster, indices[0])


def wait_for_readiness_failure(cluster, index, text):
    """Wait until the node says why it is not ready, and return that cause."""

    def find_cause():
        cause = cluster.get_status(index)["readiness_failure"]
        return cause if text in cause else None

    return wait_until(find_cause, f"node {index} to name {text!r} as the cause")
