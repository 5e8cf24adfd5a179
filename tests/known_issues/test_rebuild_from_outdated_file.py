"""Without the disks of the others, the saved files of nodes that were declared destroyed look current."""

import contextlib

import coblob
from support.known_issues import KnownIssueError, expect_known_issue
from support.rebuild import crash_after_false_declaration, rebuild_etcd


@expect_known_issue("only the lost etcd and the crashed nodes knew of the false declaration")
def test_rebuild_from_the_files_of_falsely_declared_nodes_serves_no_old_value(start_cluster):
    cluster, member_indices = crash_after_false_declaration(start_cluster)
    rebuild_etcd(cluster)
    cluster.restart_nodes(*member_indices)
    with contextlib.suppress(coblob.DataLostError):
        value = bytes(cluster.connect(member_indices[0]).get("key", timeout=60))
        if value == b"old":
            raise KnownIssueError(f"node {member_indices[0]} returned the overwritten value")
        assert value == b"new"
