"""The subscriptions of cache-only nodes, through pauses and changes of their parents."""

import re
import time
from pathlib import Path

from support.polling import wait_until

MIB = 1 << 20


def read_peak_memory(cluster, index):
    status = Path(f"/proc/{cluster.get_node(index)['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) << 10


def wait_for_key(subscription, writer, key):
    """Write key until an event of it arrives, and return the earlier events."""
    events = []
    while True:
        writer.put(key, b"")
        while (event := subscription.wait_for_event(timeout=30)).key != key:
            events.append(event)
            if event.is_gap:
                break
        else:
            return events


def test_subscriptions_move_to_a_parent_that_has_reached_its_limit(start_cluster):
    cluster = start_cluster(node_count=4, cache_node_count=1)
    parent_index = cluster.get_parent_index(4)
    subscriptions = {}
    for index in {0, 1, 2, 3, 4} - {parent_index}:
        client = cluster.connect(index)
        subscriptions[index] = [client.subscribe(f"node{index}/{number}/") for number in range(256)]
    cluster.terminate_nodes(parent_index)
    writer = cluster.connect(4, timeout=60)
    wait_until(lambda: cluster.get_parent_index(4) not in (None, parent_index), "another parent")
    for index in (4, cluster.get_parent_index(4)):
        for number, subscription in enumerate(subscriptions[index]):
            earlier_events = wait_for_key(subscription, writer, f"node{index}/{number}/key")
            assert all(event.is_gap for event in earlier_events)


def test_paused_children_take_bounded_memory_of_their_parents_and_get_gaps(start_cluster):
    cluster = start_cluster(node_count=3, cache_node_count=9, memory="128MiB")
    child_indices = range(3, 12)
    clients = [cluster.connect(index, timeout=60) for index in child_indices]
    subscriptions = [[client.subscribe("q" * size) for size in range(1, 33)] for client in clients]
    writer = cluster.connect(0, timeout=60)
    writer.put("q" * 1000, b"")
    start_bytes = [read_peak_memory(cluster, index) for index in range(3)]
    cluster.pause_nodes(*child_indices)
    time.sleep(1)  # Writes do not wait for a child without a lease.
    for number in range(2000):
        writer.put_async("q" * 1000 + str(number), b"")
    writer.flush()
    time.sleep(0.5)
    growth_bytes = [read_peak_memory(cluster, index) - start_bytes[index] for index in range(3)]
    cluster.resume_nodes(*child_indices)
    assert max(growth_bytes) < 64 * MIB
    for child_subscriptions in subscriptions:
        while not child_subscriptions[0].wait_for_event(timeout=30).is_gap:
            continue
