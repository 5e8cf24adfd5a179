"""Nodes that have been stopped since a snapshot of etcd cannot detect it until another node starts."""

import contextlib

import coblob
from support.forked_cluster import restore_etcd_after_full_stop
from support.known_issues import KnownIssueError, expect_known_issue


@expect_known_issue("their files and the snapshot agree")
def test_nodes_that_were_stopped_since_the_snapshot_serve_no_old_value(start_cluster, tmp_path):
    cluster, late_indices, _ = restore_etcd_after_full_stop(start_cluster, tmp_path)
    cluster.restart_nodes(*late_indices)
    with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
        value = bytes(cluster.connect(late_indices[0]).get("key", timeout=30))
        if value == b"old":
            raise KnownIssueError(f"node {late_indices[0]} returned the overwritten value")
        assert value == b"new"
