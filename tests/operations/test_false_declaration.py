"""Members that are cut off cannot learn of their declaration, but stop serving before the loss is accepted."""

import pytest

import coblob
from support.placement import Placement
from support.polling import wait_until
from support.repair import check_unavailable

NODE_COUNT = 7


def test_accepted_loss_after_a_false_declaration_causes_no_stale_read(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, settings={"cluster.shard_count": 1}, namespaces=True)
    cluster.connect().put("key", b"old", timeout=60)
    member_indices = Placement(cluster.get_status()).shard_members[0]
    other_indices = sorted(set(range(NODE_COUNT)) - set(member_indices))
    writer_index = other_indices[0]
    cluster.isolate_nodes(*member_indices, target="etcd")
    cluster.partition_nodes(member_indices, other_indices)
    wait_until(lambda: len(cluster.get_status(writer_index)["awaited_nodes"]) == 3, "three awaited nodes")
    cluster.run_cli(writer_index, "declare-destroyed", *(f"node{index}" for index in member_indices), "--yes")
    cluster.run_cli(writer_index, "accept-data-loss", "--yes", "--timeout=60s")

    cluster.connect(writer_index).put("key", b"new", timeout=60)
    client = cluster.connect(member_indices[0])
    check_unavailable(client, "key", timeout=30)
    with pytest.raises((coblob.UnavailableError, coblob.OutcomeUnknownError)):
        client.put("key", b"lost", timeout=3)
