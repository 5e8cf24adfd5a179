"""Nodes that have been stopped since a snapshot of etcd cannot detect it while no other node runs."""

import contextlib

import pytest

import coblob
from support.etcd import Etcd
from support.forked_cluster import restore_etcd_after_full_stop
from support.known_issues import KnownIssueError, expect_known_issue


def check_no_old_value(cluster, index):
    with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
        value = bytes(cluster.connect(index).get("key", timeout=30))
        if value == b"old":
            raise KnownIssueError(f"node {index} returned the overwritten value")
        assert value == b"new"


@expect_known_issue("their files and the snapshot agree")
@pytest.mark.parametrize("does_current_node_start", [False, True])
def test_nodes_that_were_stopped_since_the_snapshot_serve_no_old_value(
    start_cluster, start_daemon, tmp_path, does_current_node_start
):
    cluster, late_indices, other_indices = restore_etcd_after_full_stop(start_cluster, tmp_path)
    cluster.restart_nodes(*late_indices)
    if does_current_node_start:
        assert "etcd was restored" in start_daemon(cluster.get_node(other_indices[0])["config"]).wait_for_refusal()
    check_no_old_value(cluster, late_indices[0])


@expect_known_issue("the only absent node that the snapshot names may have crashed, so the others cannot wait for it")
def test_snapshot_from_before_two_new_nodes_causes_no_old_value(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings={"cluster.shard_count": 1, "protocol.drain_timeout": "1s"})
    etcd = Etcd(cluster)
    cluster.connect().put("key", b"old", timeout=60)
    cluster.terminate_nodes(0, 1, 2)
    etcd.back_up_data(tmp_path / "snapshot")
    cluster.restart_nodes(2)
    new_indices = cluster.add_nodes(2)
    cluster.connect(2).put("key", b"new", timeout=60)
    cluster.kill_nodes(2, *new_indices)
    etcd.restore_data(tmp_path / "snapshot")
    cluster.restart_nodes(0, 1)
    check_no_old_value(cluster, 0)
