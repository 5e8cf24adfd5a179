"""Cancelled calls and released views return what they have used."""

import asyncio
import re
import signal
from pathlib import Path

import pytest

import coblob.asyncio
from support.placement import Placement


@pytest.mark.parametrize("call_name", ["stat", "list", "delete_prefix", "subscribe"])
def test_cancelled_calls_to_a_paused_owner_do_not_block_the_client(cluster, call_name):
    placement = Placement(cluster.get_status())
    [stalled_key] = placement.find_keys(1, lambda members: members[0] == 4)
    [healthy_key] = placement.find_keys(1, lambda members: 4 not in members)
    cluster.connect(1).put(healthy_key, b"value")

    async def run_calls():
        async with await coblob.asyncio.connect(cluster.get_socket(0)) as client:
            cluster.signal_etcd(signal.SIGSTOP)  # Prevents a failover.
            cluster.pause_nodes(4)
            calls = [getattr(client, call_name)(stalled_key, timeout=600) for _ in range(1100)]
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(asyncio.gather(*calls), 0.5)
            assert bytes(await client.get(healthy_key, timeout=15)) == b"value"

    asyncio.run(run_calls())


def read_anonymous_bytes():
    return sum(map(int, re.findall(r"Anonymous:\s+(\d+)", Path("/proc/self/smaps").read_text()))) << 10


@pytest.mark.parametrize("size", [2048, 1 << 20])
def test_held_private_copy_does_not_retain_released_ones(start_cluster, size):
    client = start_cluster(node_count=3).connect(0, timeout=60)
    for key, value_size in [("small", 8), ("held", 1 << 20), ("released", size)]:
        client.put(key, b"x" * value_size)
    views = [client.get("small") for _ in range(66_000)]  # Uses all pins, so later views are private copies.
    views.append(client.get("held"))
    initial_bytes = read_anonymous_bytes()
    batch = [client.get("released") for _ in range((200 << 20) // size)]
    assert read_anonymous_bytes() - initial_bytes > 150 << 20
    del batch
    assert read_anonymous_bytes() - initial_bytes < 100 << 20
