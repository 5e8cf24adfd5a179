"""Three nodes that were cut off since a snapshot of etcd cannot tell that snapshot from the current data."""

import contextlib
import shutil

import pytest

import coblob
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the three nodes take over the shard on the restored etcd")
def test_nodes_that_were_cut_off_since_the_snapshot_serve_no_old_value(start_cluster, tmp_path):
    cluster = start_cluster(node_count=6, settings={"cluster.shard_count": 1}, namespaces=True)
    cluster.connect().put("key", b"old", timeout=60)
    member_indices = Placement(cluster.get_status()).shard_members[0]
    spare_indices = sorted(set(range(6)) - set(member_indices))
    cut_indices = [member_indices[2], *spare_indices[:2]]
    other_indices = [*member_indices[:2], spare_indices[2]]
    etcd = Etcd(cluster)
    etcd.kill_member()
    [data_directory] = cluster.directory.glob("data-*/etcd0")
    shutil.copytree(data_directory, tmp_path / "snapshot")
    cluster.isolate_nodes(*cut_indices, target="etcd")
    cluster.partition_nodes(cut_indices, other_indices)
    cluster.restart_etcd()
    cluster.connect(other_indices[0]).put("key", b"new", timeout=60)

    etcd.kill_member()
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "snapshot", data_directory)
    cluster.pause_nodes(*cut_indices, *other_indices)
    cluster.heal_network()
    cluster.partition_nodes(cut_indices, other_indices)
    cluster.resume_nodes(*cut_indices, *other_indices)
    cluster.restart_etcd()
    with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
        assert cluster.connect(cut_indices[0]).get("key", timeout=30) == b"new"
