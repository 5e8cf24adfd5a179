import contextlib

import coblob
from support.placement import Placement
from support.polling import wait_until


def test_resumed_subscription_has_events_while_a_shard_has_no_owner(start_cluster):
    cluster = start_cluster(node_count=8, memory="64MiB")
    cluster.wait_until_replicated()
    placement = Placement(cluster.get_status())
    crashed_nodes = set(placement.shard_members[0])
    [key] = placement.find_keys(1, lambda members: len(crashed_nodes & set(members)) <= 1)
    subscriber_index = min(set(range(8)) - crashed_nodes - set(placement.get_members(key)))
    client = cluster.connect(subscriber_index, timeout=30)
    subscription = client.subscribe(key)

    cluster.pause_nodes(*crashed_nodes)
    cluster.kill_nodes(*crashed_nodes)
    client.put(key, b"before the restart")
    cluster.terminate_nodes(subscriber_index)
    cluster.restart_nodes(subscriber_index)
    wait_until(lambda: client.run_admin_command("status")["subscriptions"], "the subscription to resume")

    version = client.put(key, b"after the restart")
    events = []

    def has_new_event():
        client.put(key, b"later")
        with contextlib.suppress(coblob.TimeoutError):
            events.append(subscription.wait_for_event(0.2))
        return events and not events[-1].is_gap and events[-1].version >= version

    wait_until(has_new_event, "an event of a write after the restart")
    assert events[-2].is_gap
