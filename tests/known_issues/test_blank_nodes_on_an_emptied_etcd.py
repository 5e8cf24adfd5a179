"""Nodes without any file cannot tell an emptied etcd from the first start of a cluster."""

import contextlib

import coblob
from support.daemon import remove_last_records
from support.etcd import Etcd
from support.known_issues import KnownIssueError, expect_known_issue


@expect_known_issue("their input equals that of a first start")
def test_nodes_without_files_report_no_absence_after_etcd_was_emptied(start_cluster):
    cluster = start_cluster(node_count=3, settings={"protocol.rebalance_delay": "600s"})
    cluster.connect().put("key", b"value", timeout=60)
    blank_indices = cluster.add_nodes(3)
    for index in blank_indices:  # A node that stops before it has joined saves a file.
        assert bytes(cluster.connect(index).get("key", timeout=60)) == b"value"
    cluster.terminate_nodes(*blank_indices)
    cluster.terminate_nodes(0, 1, 2)
    remove_last_records(cluster, *blank_indices)
    Etcd(cluster).delete_keys()
    cluster.restart_nodes(*blank_indices)
    with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
        if cluster.connect(blank_indices[0]).get_many(["key"], timeout=30) == [None]:
            raise KnownIssueError("the acknowledged blob is absent")
