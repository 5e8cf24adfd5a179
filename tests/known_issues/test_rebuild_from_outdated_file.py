"""The saved files of nodes that were declared destroyed look like those of a cluster that never ran again."""

import contextlib

import pytest

import coblob
from support.placement import Placement
from support.polling import wait_until
from support.rebuild import rebuild_etcd


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the lost etcd knew of the false declaration")
def test_rebuild_from_the_files_of_falsely_declared_nodes_serves_no_old_value(start_cluster):
    settings = {"cluster.shard_count": 1, "protocol.drain_timeout": "1s", "protocol.rebalance_delay": "600s"}
    cluster = start_cluster(node_count=6, settings=settings)
    cluster.connect().put("key", b"old", timeout=60)
    member_indices = Placement(cluster.get_status()).shard_members[0]
    other_indices = sorted(set(range(6)) - set(member_indices))
    cluster.kill_nodes(*other_indices)
    cluster.terminate_nodes(*member_indices)
    cluster.restart_nodes(*other_indices)
    writer_index = other_indices[0]
    wait_until(lambda: cluster.get_status(writer_index)["responsive_node_count"] == 3, "three responsive nodes")
    cluster.run_cli(writer_index, "declare-destroyed", *(f"node{index}" for index in member_indices), "--yes")
    cluster.run_cli(writer_index, "accept-data-loss", "--yes", "--timeout=60s")
    cluster.connect(writer_index).put("key", b"new", timeout=60)
    cluster.kill_nodes(*other_indices)

    rebuild_etcd(cluster)
    cluster.restart_nodes(*member_indices)
    with contextlib.suppress(coblob.DataLostError):
        assert cluster.connect(member_indices[0]).get("key", timeout=60) == b"new"
