"""The failure domains and the memory of the nodes decide which of them takes a shard."""

import itertools
import re
import signal
import time

import pytest

from support.cluster import pause_process
from support.daemon import check_blobs, store_blobs
from support.daemon_process import write_extra_config
from support.placement import compute_shard
from support.polling import wait_until

VALUE = bytes(16 << 10)


def start_extra_nodes(cluster, start_daemon, names, settings):
    daemons = [start_daemon(write_extra_config(cluster, name, settings)) for name in names]
    for daemon in daemons:
        daemon.wait_until_serving()
    return daemons


def wait_until_stable(cluster, quiet_seconds=2):
    """Wait until all shards have three replicas, and no record has changed for quiet_seconds."""

    def is_stable():
        shards = cluster.get_status()["shards"]
        time.sleep(quiet_seconds)
        status = cluster.get_status()
        return status["shards"] == shards and status["under_replicated_shard_count"] == 0

    wait_until(is_stable, "the shard records to stop changing", timeout=120)


def find_node_keys(status, node_name, key_count):
    """Return the first key_count keys whose shards have a replica on node_name."""
    [node_id] = (node["id"] for node in status["nodes"] if node["name"] == node_name)
    is_member = [node_id in shard["members"] for shard in status["shards"]]
    assert any(is_member), f"node {node_name} has no replica"
    keys = (f"key/{index}" for index in itertools.count())
    return list(itertools.islice((key for key in keys if is_member[compute_shard(key, len(is_member))]), key_count))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["failover", "drain"])
def test_late_node_of_the_second_domain_gets_the_replicas(start_cluster, start_daemon, signal_number):
    # With this lease, a node stays responsive for 1.2 s after its last message.
    settings = {
        "node.failure_domain": "rack0",
        "protocol.suspicion_timeout": "1800ms",
        "protocol.rebalance_delay": "500ms",
    }
    cluster = start_cluster(node_count=4, memory="64MiB", settings=settings)
    blobs = store_blobs(cluster.connect())
    leaving, late = start_extra_nodes(cluster, start_daemon, ["leaving", "late"], {"node.failure_domain": "rack1"})
    wait_until_stable(cluster)
    log_sizes = [len(cluster.read_log(index)) for index in range(4)]

    pause_process(late.process.pid)
    leaving.process.send_signal(signal_number)
    time.sleep(0.5)
    late.process.send_signal(signal.SIGCONT)
    leaving.process.wait(timeout=60)
    wait_until_stable(cluster)

    # The balancer would separate the replicas again, so only the logs show each record.
    logs = "".join(cluster.read_log(index)[size:] for index, size in enumerate(log_sizes))
    memberships = re.findall(r"epoch \d+: members (\w+, \w+, \w+)", logs)
    assert memberships
    assert [members for members in memberships if members.count("node") == 3] == []
    check_blobs(cluster.connect(), blobs)


@pytest.mark.parametrize("blob_count", [0, 2000])
@pytest.mark.parametrize("replica_memory", [1, "64KiB"])
def test_nodes_without_memory_take_no_shard(start_cluster, start_daemon, blob_count, replica_memory):
    cluster = start_cluster(node_count=6, memory="128MiB", settings={"protocol.rebalance_delay": "500ms"})
    client = cluster.connect()
    for index in range(blob_count):
        client.put_async(f"old/{index}", VALUE)
    client.flush()
    start_extra_nodes(cluster, start_daemon, ["small0", "small1", "small2"], {"memory.replicas": replica_memory})
    wait_until_stable(cluster)
    cluster.kill_nodes(5)
    for index in range(300):
        client.put(f"new/{index}", VALUE)
    wait_until_stable(cluster)
    nodes = cluster.get_status()["nodes"]
    assert [node["replica_count"] for node in nodes if node["name"].startswith("small")] == [0, 0, 0]


def test_node_with_a_quarter_of_the_memory_does_not_limit_the_capacity(start_cluster, start_daemon):
    settings = {"memory.replicas": "32MiB", "protocol.rebalance_delay": "500ms"}
    cluster = start_cluster(node_count=4, memory="128MiB", settings=settings)
    start_extra_nodes(cluster, start_daemon, ["small"], {"memory.replicas": "8MiB"})
    wait_until_stable(cluster)
    client = cluster.connect()
    # Three copies fill 60% of the 136 MiB. A fifth of them would be twice the memory of the small node.
    for index in range(1700):
        client.put(f"key/{index}", VALUE)
    assert next(node for node in cluster.get_status()["nodes"] if node["name"] == "small")["replica_count"] > 0


def test_replicas_return_to_a_restarted_node_of_a_full_domain(start_cluster, start_daemon):
    settings = {"node.failure_domain": "rack0", "memory.replicas": "16MiB", "protocol.rebalance_delay": "500ms"}
    cluster = start_cluster(node_count=8, memory="64MiB", settings=settings)
    configs = [write_extra_config(cluster, name, {"node.failure_domain": "rack1"}) for name in ["first", "second"]]
    daemons = [start_daemon(config) for config in configs]

    def count_single_domain_shards():
        status = cluster.get_status()
        second_domain = {node["id"] for node in status["nodes"] if node["failure_domain"] == "rack1"}
        return sum(second_domain.isdisjoint(shard["members"]) for shard in status["shards"])

    wait_until(lambda: count_single_domain_shards() == 0, "all shards to have a replica in rack1", timeout=60)
    wait_until_stable(cluster)  # Until then, one node of rack1 can have more than half of the shards.
    client = cluster.connect()
    # One copy fills 95% of each node of rack1. With consecutive keys, 1% of the placements would overfill one of them.
    status = cluster.get_status()
    for key in find_node_keys(status, "first", 950) + find_node_keys(status, "second", 950):
        client.put(key, VALUE)
    daemons[0].process.terminate()
    daemons[0].process.wait(timeout=60)
    assert count_single_domain_shards() > 0
    start_daemon(configs[0])
    wait_until(lambda: count_single_domain_shards() == 0, "all shards to return to rack1", timeout=60)
    wait_until_stable(cluster)
