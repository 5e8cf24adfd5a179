"""Three nodes that were cut off since a snapshot of etcd cannot tell that snapshot from the current data."""

import contextlib

import coblob
from support.forked_cluster import restore_etcd_during_partition
from support.known_issues import KnownIssueError, expect_known_issue


@expect_known_issue("the three nodes take over the shard on the restored etcd")
def test_nodes_that_were_cut_off_since_the_snapshot_serve_no_old_value(start_cluster, tmp_path):
    cluster, cut_indices, _ = restore_etcd_during_partition(start_cluster, tmp_path)
    cluster.resume_nodes(*cut_indices)
    with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
        value = bytes(cluster.connect(cut_indices[0]).get("key", timeout=30))
        if value == b"old":
            raise KnownIssueError(f"node {cut_indices[0]} returned the overwritten value")
        assert value == b"new"
