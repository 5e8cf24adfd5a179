"""A call that spans an accepted loss, or covers writes from before one, must not report success for them."""

import asyncio
import concurrent.futures
import contextlib
import time

import pytest

import coblob
from support.persistence import SETTINGS, accept_loss, kill_and_recover, wait_for_checkpoints, wait_for_loss

STORAGE_INDICES = range(3)
CACHE_INDEX = 3
# Only a durable write or a sync reaches the disks before a test kills the nodes.
RARE_FLUSH_SETTINGS = SETTINGS | {"persistence.flush_interval": "5m", "persistence.max_lag": "20m"}


def start_persistent_cluster(start_cluster, cache_node_count=0):
    cluster = start_cluster(
        node_count=len(STORAGE_INDICES), cache_node_count=cache_node_count, settings=RARE_FLUSH_SETTINGS
    )
    wait_for_checkpoints(cluster)
    return cluster


def test_sync_reports_an_accepted_loss_once_to_each_earlier_client(start_cluster):
    cluster = start_persistent_cluster(start_cluster, cache_node_count=1)
    clients = [cluster.connect(index, timeout=60) for index in (0, CACHE_INDEX)]
    clients[0].put("key", b"old", durable=True)
    clients[0].put("key", b"new")
    history_id = cluster.get_status(CACHE_INDEX)["history_id"]
    assert history_id == cluster.get_status()["history_id"]

    # The daemons of both clients restart too.
    kill_and_recover_with_cache_node(cluster)
    for client in clients:
        assert bytes(client.get("key")) == b"old"
        with pytest.raises(coblob.DataLostError, match="must be repeated"):
            client.sync_writes()
        client.sync_writes()
    cluster.connect().sync_writes()
    assert cluster.get_status(CACHE_INDEX)["history_id"] == cluster.get_status()["history_id"] > history_id


def test_cancelled_sync_does_not_consume_the_report_of_a_loss(start_cluster):
    cluster = start_persistent_cluster(start_cluster, cache_node_count=1)
    client = coblob.asyncio.Client(cluster.connect(timeout=60))
    kill_and_recover_with_cache_node(cluster)
    client.blocking_client.put("key", b"")

    async def cancel_and_repeat_sync():
        sync = asyncio.create_task(client.sync_writes())
        await asyncio.sleep(0)
        time.sleep(1)  # The reply arrives while the event loop is blocked.
        sync.cancel()
        with pytest.raises(coblob.DataLostError):
            with contextlib.suppress(asyncio.CancelledError):
                await sync
            await client.sync_writes()
        await client.sync_writes()

    asyncio.run(cancel_and_repeat_sync())


def test_first_commit_after_a_loss_needs_room_for_its_values_only_once(start_cluster):
    cluster = start_persistent_cluster(start_cluster, cache_node_count=1)
    client = cluster.connect(timeout=60)
    client.set_policy("market/", quota=10 << 20)
    dataset = client.open_dataset("market")
    with dataset.begin_transaction(durable=True) as transaction:
        transaction.put("small", b"1")
    client.flush()
    kill_and_recover_with_cache_node(cluster)
    with dataset.begin_transaction() as transaction:
        transaction.put("large", bytes(6 << 20))
    assert [entry.key for entry in dataset.get_snapshot().list()] == ["large", "small"]


def kill_and_recover_with_cache_node(cluster):
    cluster.kill_nodes(*STORAGE_INDICES, CACHE_INDEX)
    cluster.restart_nodes(*STORAGE_INDICES)
    accept_loss(cluster)
    cluster.restart_nodes(CACHE_INDEX)


def test_sync_of_a_cache_only_node_fails_across_a_power_loss(start_cluster):
    cluster = start_persistent_cluster(start_cluster, cache_node_count=1)
    client = cluster.connect(CACHE_INDEX, timeout=100)
    client.put("key", b"new")
    cluster.pause_nodes(*STORAGE_INDICES, CACHE_INDEX)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        sync = executor.submit(client.sync_writes)
        cluster.kill_nodes(*STORAGE_INDICES)
        cluster.restart_nodes(*STORAGE_INDICES)
        accept_loss(cluster)
        cluster.resume_nodes(CACHE_INDEX)
        with pytest.raises(coblob.DataLostError):
            sync.result()


def test_cache_only_node_answers_data_lost_while_all_shards_are_lost(start_cluster):
    cluster = start_cluster(node_count=len(STORAGE_INDICES), cache_node_count=1)
    client = cluster.connect(CACHE_INDEX, timeout=20)
    cluster.kill_nodes(*STORAGE_INDICES)
    cluster.restart_nodes(*STORAGE_INDICES)
    wait_for_loss(cluster)
    with pytest.raises(coblob.DataLostError):
        client.get("key")
    with pytest.raises(coblob.DataLostError):
        client.put("key", b"value")
    accept_loss(cluster)
    client.put("key", b"value")


def test_failed_condition_of_a_durable_write_survives_a_power_loss(start_cluster):
    cluster = start_persistent_cluster(start_cluster)
    client = cluster.connect()
    client.put("claim", b"first")
    with pytest.raises(coblob.VersionMismatchError):
        client.put("claim", b"second", if_absent=True, durable=True)
    kill_and_recover(cluster)
    assert bytes(client.get("claim")) == b"first"
