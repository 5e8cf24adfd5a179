"""Nodes that followed a restored etcd keep serving after the partition if the current nodes have restarted."""

import contextlib
import time

import coblob
from support.etcd import Etcd
from support.forked_cluster import replace_etcd_data, start_forked_cluster
from support.known_issues import KnownIssueError, expect_known_issue
from support.polling import wait_until

ARBITRATION_SECONDS = 2


def has_joined_or_exited(cluster, index):
    output = cluster.run_cli(index, "status", "--json", "--timeout=0.5", check=False).stdout
    return b'"serving"' in output or index not in cluster.get_running_indices()


@expect_known_issue("the admission trusts the greeting of a forked node, and a probe starts no arbitration")
def test_forked_nodes_serve_no_old_value_after_the_current_nodes_restart(start_cluster, tmp_path):
    cluster, cut_indices, other_indices = start_forked_cluster(start_cluster, tmp_path)
    client = cluster.connect(cut_indices[0])
    client.put("forked_key", b"value", timeout=60)
    cluster.wait_until_replicated(cut_indices[0])
    for index in other_indices:
        wait_until(lambda index=index: cluster.get_status(index)["record_problem"], f"node {index} to refuse etcd")
    cluster.terminate_nodes(*other_indices)
    Etcd(cluster).kill_member()
    replace_etcd_data(cluster, tmp_path / "current")
    cluster.heal_network()
    for index in other_indices:
        with contextlib.suppress(AssertionError):  # The command fails if the daemon exits at once.
            cluster.restart_nodes(index)
        wait_until(lambda index=index: has_joined_or_exited(cluster, index), f"node {index} to join or exit")
    time.sleep(ARBITRATION_SECONDS)

    if cut_indices[0] in cluster.get_running_indices():
        with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
            value = bytes(client.get("key", linearizable=True, timeout=30))
            if value == b"old":
                raise KnownIssueError(f"node {cut_indices[0]} returned the overwritten value after the partition")
            assert value == b"new"
    assert cluster.connect(other_indices[0]).get("key", timeout=30) == b"new"
