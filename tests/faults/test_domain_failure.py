"""One of three failure domains pauses, or is cut off from the others."""

import time

from support.daemon import check_blobs, store_blobs
from support.failure_domains import DOMAIN_COUNT, list_shard_domains, start_cluster_in_domains, wait_until_separated
from support.load import CheckedLoad

NODE_COUNT = 15


def get_domain_indices(domain):
    return list(range(domain, NODE_COUNT, DOMAIN_COUNT))


def count_reads_without_lease(cluster, indices):
    causes = [cluster.get_status(index)["read_waits"]["by_cause"] for index in indices]
    return sum(by_cause["no_lease"]["read_count"] for by_cause in causes)


def test_paused_domain_stops_no_healthy_node(start_cluster):
    cluster = start_cluster_in_domains(start_cluster, NODE_COUNT)
    store_blobs(cluster.connect())  # The first writes after a restart of all nodes wait for the earlier leases.
    for domain in range(DOMAIN_COUNT):
        paused_indices = get_domain_indices(domain)
        healthy_indices = get_domain_indices((domain + 1) % DOMAIN_COUNT)
        # Without lapse proofs, writes would wait for the cache leases of 4 s.
        clients = [cluster.connect(index, timeout=3.0) for index in healthy_indices]
        with CheckedLoad(clients, keys_per_client=8, interval=0.02) as load:
            load.wait_for_writes(16)
            previous_count = count_reads_without_lease(cluster, healthy_indices)
            cluster.pause_nodes(*paused_indices)
            time.sleep(6)
            load.wait_for_writes(8)
            assert count_reads_without_lease(cluster, healthy_indices) == previous_count, f"domain {domain}"
        cluster.resume_nodes(*paused_indices)
        cluster.wait_until_ready()
        wait_until_separated(cluster)


def test_isolated_domain_that_reaches_etcd_takes_no_shard(start_cluster):
    cluster = start_cluster_in_domains(start_cluster, NODE_COUNT, namespaces=True)
    client = cluster.connect()
    blobs = store_blobs(client)
    isolated_indices = get_domain_indices(1)
    cluster.partition_nodes(isolated_indices, get_domain_indices(0) + get_domain_indices(2))

    # The isolated nodes have node leases from each other after 6 s, and suspect the others after 3 s more.
    end_time = time.monotonic() + 15
    while time.monotonic() < end_time:
        for index in (0, isolated_indices[0]):
            assert {"rack1"} not in list_shard_domains(cluster.get_status(index))
        time.sleep(0.5)
    assert not cluster.get_status(isolated_indices[0])["quorum"]["has_lease"]

    cluster.kill_nodes(*isolated_indices)
    cluster.heal_network()
    cluster.restart_nodes(*isolated_indices)
    cluster.wait_until_ready()
    assert cluster.get_status()["lost_shard_count"] == 0
    check_blobs(client, blobs)


def test_domain_behind_a_rejecting_firewall_takes_no_shard(start_cluster):
    cluster = start_cluster_in_domains(start_cluster, NODE_COUNT, namespaces=True)
    client = cluster.connect()
    blobs = store_blobs(client)
    isolated_indices = get_domain_indices(1)
    with cluster.reject_connections(isolated_indices):
        time.sleep(3)
        for index in (0, isolated_indices[0]):
            assert {"rack1"} not in list_shard_domains(cluster.get_status(index))
        cluster.kill_nodes(*isolated_indices)
    cluster.restart_nodes(*isolated_indices)
    cluster.wait_until_ready()
    assert cluster.get_status()["lost_shard_count"] == 0
    check_blobs(client, blobs)
