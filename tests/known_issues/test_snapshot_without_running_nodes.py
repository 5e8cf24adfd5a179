"""Nodes that have been stopped since a snapshot of etcd cannot detect it while no other node runs."""

import contextlib

import pytest

import coblob
from support.forked_cluster import restore_etcd_after_full_stop
from support.known_issues import KnownIssueError, expect_known_issue


@expect_known_issue("their files and the snapshot agree")
@pytest.mark.parametrize("does_current_node_start", [False, True])
def test_nodes_that_were_stopped_since_the_snapshot_serve_no_old_value(
    start_cluster, start_daemon, tmp_path, does_current_node_start
):
    cluster, late_indices, other_indices = restore_etcd_after_full_stop(start_cluster, tmp_path)
    cluster.restart_nodes(*late_indices)
    if does_current_node_start:
        assert "etcd was restored" in start_daemon(cluster.get_node(other_indices[0])["config"]).wait_for_refusal()
    with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
        value = bytes(cluster.connect(late_indices[0]).get("key", timeout=30))
        if value == b"old":
            raise KnownIssueError(f"node {late_indices[0]} returned the overwritten value")
        assert value == b"new"
