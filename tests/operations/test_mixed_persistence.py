"""A cluster in which only some nodes have persistence."""

import json
from pathlib import Path

import pytest

import coblob
from support.daemon_process import read_settings
from support.persistence import SETTINGS, wait_for_checkpoints
from support.polling import wait_until


def restart_with_persistence(cluster, index, is_enabled):
    cluster.terminate_nodes(index)
    path = Path(cluster.get_node(index)["config"])
    settings = read_settings(path) | {"persistence.enabled": is_enabled}
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    cluster.restart_nodes(index)


def test_node_without_persistence_is_named_and_takes_no_disk_copy(start_cluster):
    cluster = start_cluster(node_count=4, memory="256MiB", settings=SETTINGS)
    cluster.connect(0).put("key", b"value", durable=True)
    restart_with_persistence(cluster, 3, False)
    wait_for_checkpoints(cluster)
    wait_until(lambda: cluster.get_status(0)["nodes_without_persistence"] == ["node3"], "the name of node3")
    wait_until(lambda: cluster.get_status(0)["responsive_node_count"] == 4, "the first heartbeat of node3")
    wait_until(lambda: cluster.get_status(0)["is_ready"], "/ready")

    assert cluster.fetch_page(0, "/ready").endswith("persistence.enabled is false on only some nodes: node3\n")
    assert "\ncoblob_persistence_mismatched_nodes 1" in cluster.fetch_page(0, "/metrics")
    status = cluster.run_cli(0, "status", text=True).stdout
    assert "MIXED: disabled on node3" in status
    assert "Safe to stop  no: no other node with a working disk log" in status
    assert cluster.get_status(3)["replica_count"] == 0
    wait_until(lambda: "persistence.enabled differs" in cluster.read_log(3), "the warning")


def test_durable_commit_fails_if_its_uploaded_values_cannot_be_synced(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB", settings=SETTINGS)
    restart_with_persistence(cluster, 2, False)
    wait_until(lambda: cluster.get_status(2) and cluster.get_status(2)["owned_shard_count"], "a shard of node2")
    client = cluster.connect(0, timeout=60)
    # Most of these datasets have their head on an owner with persistence.
    for index in range(20):
        transaction = client.open_dataset(f"market{index}").begin_transaction(durable=True)
        transaction.put("weights", bytes(100_000))
        transaction.upload_values()
        with pytest.raises(coblob.InvalidArgumentError):
            transaction.commit()
