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


@pytest.mark.xfail(raises=coblob.ResourceExhaustedError, reason="a stalled write keeps its part of memory.staging")
def test_stalled_large_write_blocks_no_write_to_a_healthy_shard(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, memory="256MiB")
    cluster.connect(0, timeout=60).put("stalled", b"")
    wait_until(lambda: len(find_members(cluster)) == 3, "the write to commit on all members")
    members = find_members(cluster)
    index = min(set(range(NODE_COUNT)) - set(members))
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
