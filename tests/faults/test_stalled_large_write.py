import time

import pytest

import coblob
from support.polling import wait_until

MIB = 1 << 20
NODE_COUNT = 6


def find_members(cluster):
    """Return the nodes that store a blob."""
    return [index for index in range(NODE_COUNT) if cluster.get_status(index)["replica_blob_count"]]


def find_writable_key(client):
    for index in range(200):
        try:
            client.put(f"key/{index}", bytes(8 * MIB), timeout=1)
        except coblob.Error:
            continue
        return f"key/{index}"
    pytest.fail("no shard is writable")


def find_key_of_other_nodes(cluster, client):
    """Return a key whose shard has no member in common with that of the cluster's one blob."""
    for key in (f"key/{index}" for index in range(200)):
        client.put(key, b"", timeout=60)
        client.put(key, b"", timeout=60)  # The first put has now committed on all members.
        if len(find_members(cluster)) == NODE_COUNT:
            return key
        client.delete(key, timeout=60)
        wait_until(lambda: len(find_members(cluster)) == 3, "the delete to commit")
    pytest.fail("all shards have a common member")


def start_cluster_with_blob(start_cluster):
    """Return a cluster, the members of the shard of the blob "stalled", and another node."""
    cluster = start_cluster(node_count=NODE_COUNT, memory="256MiB")
    cluster.connect(0, timeout=60).put("stalled", b"")
    wait_until(lambda: len(find_members(cluster)) == 3, "the write to commit on all members")
    members = find_members(cluster)
    return cluster, members, min(set(range(NODE_COUNT)) - set(members))


def test_stalled_large_write_blocks_no_write_to_a_healthy_shard(start_cluster):
    cluster, members, index = start_cluster_with_blob(start_cluster)
    stalled_client, client = cluster.connect(index), cluster.connect(index)
    cluster.pause_nodes(*members)
    try:
        key = find_writable_key(client)
        stalled_write = stalled_client.put_async("stalled", bytes(12 * MIB), timeout=60)
        wait_until(lambda: cluster.get_status(index)["memory"]["staging"]["used_bytes"] >= 12 * MIB, "a started write")
        client.put(key, bytes(8 * MIB), timeout=3)
    finally:
        cluster.resume_nodes(*members)
    stalled_write.result()


@pytest.mark.parametrize("delay_seconds", [0, 1])
def test_started_and_waiting_writes_to_a_shard_that_stalls_block_no_other_write(start_cluster, delay_seconds):
    cluster, members, index = start_cluster_with_blob(start_cluster)
    client = cluster.connect(index)
    key = find_key_of_other_nodes(cluster, client)
    cluster.pause_nodes(*members)
    try:
        # The first write starts before the node notices the pause, and the others before or after that.
        stalled_writes = [client.put_async("stalled", bytes(12 * MIB), timeout=60)]
        time.sleep(delay_seconds)
        stalled_writes += [client.put_async("stalled", bytes(12 * MIB), timeout=60) for _ in range(4)]
        client.put_async(key, bytes(8 * MIB), timeout=10).result()
    finally:
        cluster.resume_nodes(*members)
    for write in stalled_writes:
        write.result()
