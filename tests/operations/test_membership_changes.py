"""Planned stops and starts under load lose nothing and fail no call."""

import signal
import time

import pytest

from support.daemon import check_blobs, get_saved_file, send_signal, store_blobs, wait_for_exit, wait_for_log
from support.load import CheckedLoad
from support.polling import wait_until

SETTINGS = {"protocol.rebalance_delay": "500ms"}


def start_load(cluster, indices):
    return CheckedLoad([cluster.connect(index) for index in indices], value_sizes=(24, 600, 5000, 24, 200_000))


def wait_until_safe_to_stop(cluster, index):
    wait_until(lambda: cluster.get_status(index)["is_safe_to_stop"], f"node {index} to be safe to stop")


def wait_until_balanced(cluster, node_count):
    def is_balanced():
        status = cluster.get_status()
        mean_shard_count = status["shard_count"] / node_count
        return (
            status["responsive_node_count"] == status["node_count"] == node_count
            and status["under_replicated_shard_count"] == 0
            and all(node["owned_shard_count"] >= mean_shard_count / 2 for node in status["nodes"])
            and all(abs(node["replica_count"] - 3 * mean_shard_count) <= 2 for node in status["nodes"])
        )

    wait_until(is_balanced, f"the shards to be spread over {node_count} nodes", timeout=120, interval=0.2)


@pytest.mark.parametrize("node_count", [3, 5])
def test_rolling_restart_fails_no_call(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count, settings=SETTINGS)
    blobs = store_blobs(cluster.connect())
    with start_load(cluster, range(node_count)) as load:
        for index in range(node_count):
            wait_until_safe_to_stop(cluster, index)
            cluster.terminate_nodes(index)
            assert get_saved_file(cluster, index).exists() == (node_count == 3)
            cluster.restart_nodes(index)
            load.wait_for_writes()
    check_blobs(cluster.connect(), blobs)


def test_growth_from_8_to_16_nodes_and_back_fails_no_call(start_cluster):
    cluster = start_cluster(node_count=8, settings=SETTINGS)
    blobs = store_blobs(cluster.connect())
    with start_load(cluster, range(4)) as load:
        added_indices = cluster.add_nodes(8)
        wait_until_balanced(cluster, 16)
        check_blobs(cluster.connect(added_indices[0]), blobs)
        cluster.terminate_nodes(*added_indices)
        wait_until_balanced(cluster, 8)
        load.wait_for_writes()
    check_blobs(cluster.connect(), blobs)


def test_drain_revalidates_no_cached_copy(start_cluster):
    cluster = start_cluster(node_count=5)
    blobs = store_blobs(cluster.connect())
    remaining_indices = range(4)

    def sum_counter(name):
        return sum(cluster.get_status(index)["counters"][name] for index in remaining_indices)

    for index in remaining_indices:
        check_blobs(cluster.connect(index), blobs)
    previous_counts = {name: sum_counter(name) for name in ("revalidated_copies", "fetches")}
    cluster.terminate_nodes(4)
    time.sleep(4)  # The leases from the drained node end.
    for index in remaining_indices:
        check_blobs(cluster.connect(index), blobs)
    assert sum_counter("directory_transfers") > 0
    assert {name: sum_counter(name) for name in previous_counts} == previous_counts

    new_blobs = store_blobs(cluster.connect(), seed=1)
    for index in remaining_indices:
        check_blobs(cluster.connect(index), new_blobs)


def test_sigterm_to_a_third_of_the_nodes_loses_nothing(start_cluster):
    cluster = start_cluster(node_count=9)
    blobs = store_blobs(cluster.connect())
    member_ids = cluster.get_status()["shards"][0]["members"]
    stopped_indices = {index for index in range(9) if cluster.get_status(index)["id"] in member_ids}
    remaining_indices = set(range(9)) - stopped_indices
    assert len(stopped_indices) == 3
    with start_load(cluster, remaining_indices) as load:
        cluster.terminate_nodes(*stopped_indices)
        load.wait_for_writes()
    assert not any(get_saved_file(cluster, index).exists() for index in stopped_indices)
    check_blobs(cluster.connect(min(remaining_indices)), blobs)


def test_second_signal_ends_a_blocked_drain_and_saves_the_replicas(start_cluster):
    cluster = start_cluster(settings={"protocol.drain_timeout": "1h"})
    blobs = store_blobs(cluster.connect())
    view = cluster.connect(1).get("blobs/2")
    cluster.signal_etcd(signal.SIGSTOP)
    send_signal(cluster, 1, signal.SIGTERM)
    wait_for_log(cluster, 1, "draining")
    assert cluster.get_status(1)["phase"] == "draining"
    check_blobs(cluster.connect(1), blobs)

    send_signal(cluster, 1, signal.SIGINT)
    wait_for_exit(cluster, 1)
    assert get_saved_file(cluster, 1).exists()
    assert bytes(view) == blobs["blobs/2"][1]
    cluster.signal_etcd(signal.SIGCONT)
    cluster.restart_nodes(1)
    check_blobs(cluster.connect(1), blobs)


def test_departed_nodes_are_forgotten_and_can_return(start_cluster):
    cluster = start_cluster(node_count=6, settings=SETTINGS | {"protocol.departed_node_retention": "1s"})
    blobs = store_blobs(cluster.connect())
    cluster.terminate_nodes(3)
    cluster.kill_nodes(4)
    cluster.wait_until_replicated()
    cluster.pause_nodes(5)
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 3, "the deletion of the departed nodes", timeout=60)
    assert cluster.get_status()["node_count"] == 3

    cluster.resume_nodes(5)
    wait_until(lambda: "its records are deleted" in cluster.read_log(5), "the end of the paused incarnation")
    cluster.restart_nodes(3, 4)
    cluster.wait_for_voter_count(6)
    for index in (3, 4, 5):
        check_blobs(cluster.connect(index), blobs)
