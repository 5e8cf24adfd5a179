"""Nodes that have been stopped since a snapshot of etcd cannot detect it while no other node runs."""

import contextlib

import pytest

import coblob
from support.etcd import Etcd
from support.placement import Placement


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their files and the snapshot agree")
def test_nodes_that_were_stopped_since_the_snapshot_serve_no_old_value(start_cluster, tmp_path):
    settings = {"cluster.shard_count": 1, "protocol.drain_timeout": "1s"}
    cluster = start_cluster(node_count=5, settings=settings)
    etcd = Etcd(cluster)
    cluster.connect().put("key", b"old", timeout=60)
    late_indices = Placement(cluster.get_status()).shard_members[0][:2]
    other_indices = sorted(set(range(5)) - set(late_indices))
    etcd.kill_member()
    cluster.terminate_nodes(*range(5))
    etcd.restart_member()
    etcd.back_up_data(tmp_path / "snapshot")
    cluster.restart_nodes(*other_indices)
    cluster.connect(other_indices[0]).put("key", b"new", timeout=60)
    cluster.terminate_nodes(*other_indices)

    etcd.restore_data(tmp_path / "snapshot")
    cluster.restart_nodes(*late_indices)
    with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
        assert cluster.connect(late_indices[0]).get("key", timeout=30) == b"new"
