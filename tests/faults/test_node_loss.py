"""Crashes that leave a shard with two replicas, one, or none."""

import pytest

import coblob
from support.blob_set import RETRYABLE_READ_ERRORS, BlobSet
from support.gateway import Gateway
from support.load import CheckedLoad
from support.placement import Placement
from support.polling import wait_until


def is_reported_lost(client, key):
    with pytest.raises((coblob.DataLostError, *RETRYABLE_READ_ERRORS)) as failure:
        client.get(key, timeout=0.2)
    return failure.errisinstance(coblob.DataLostError)


class ShardLossScenario:
    """Blobs whose three replicas are on victim_indices, other blobs, and a client of a fourth node."""

    def __init__(self, start_cluster):
        self.cluster = start_cluster(node_count=7)
        placement = Placement(self.cluster.get_status())
        self.victim_indices = set(placement.shard_members[0])
        self.survivor_index = min(set(range(7)) - self.victim_indices)
        self.client = self.cluster.connect(self.survivor_index)
        self.lost_keys = placement.find_keys(16, lambda members: set(members) == self.victim_indices)
        self.lost_blobs = BlobSet(self.lost_keys)
        self.other_blobs = BlobSet(placement.find_keys(200, lambda members: set(members) != self.victim_indices))
        self.lost_blobs.write_all(self.client)
        self.other_blobs.write_all(self.client)

    def wait_until_reported_lost(self):
        wait_until(lambda: self.cluster.get_status(self.survivor_index)["lost_shard_count"], "a lost shard", timeout=60)
        wait_until(lambda: all(is_reported_lost(self.client, key) for key in self.lost_keys), "data_lost")


def test_three_nodes_with_one_down_serve_reads_and_refuse_writes(start_cluster, settings):
    cluster = start_cluster(node_count=3, settings=settings)
    blobs = BlobSet(f"key/{index}" for index in range(100))
    clients = [cluster.connect(index) for index in range(3)]
    blobs.write_all(clients[2])
    cluster.kill_nodes(2)
    for client in clients[:2]:
        blobs.fill_cache(client)
    wait_until(lambda: all(shard["is_under_replicated"] for shard in cluster.get_status()["shards"]), "two replicas")

    writes = [clients[0].put_async(history.key, b"refused", timeout=1) for history in blobs.histories]
    writes.append(clients[0].delete_async("key/0", timeout=1))
    for write in writes:
        with pytest.raises(coblob.UnavailableError):
            write.result()
    for client in clients[:2]:
        blobs.fill_cache(client)
    assert not cluster.get_status()["is_safe_to_stop"]

    cluster.restart_nodes(2)
    cluster.wait_until_replicated()
    blobs.read_all(clients[2])
    blobs.write_all(clients[0])
    blobs.read_all(clients[2])


def test_gateway_reports_a_lost_shard_as_an_error(start_cluster, tmp_path):
    scenario = ShardLossScenario(start_cluster)
    cluster, key = scenario.cluster, scenario.lost_keys[0]
    cluster.pause_nodes(*scenario.victim_indices)
    cluster.kill_nodes(*scenario.victim_indices)
    cluster.restart_nodes(*scenario.victim_indices)
    scenario.wait_until_reported_lost()
    with (
        Gateway(cluster.get_socket(scenario.survivor_index), tmp_path / "log") as gateway,
        gateway.connect() as connection,
    ):
        requests = [["GET", key], ["MGET", key, key], ["EXISTS", key], ["INCR", key], ["SET", key, 1], ["SCAN", 0]]
        assert [reply.split()[0] for reply in connection.run_pipeline(*requests)] == ["DATA_LOST"] * len(requests)


def test_loss_of_all_replicas_is_reported_until_it_is_accepted(start_cluster):
    scenario = ShardLossScenario(start_cluster)
    cluster, client, key = scenario.cluster, scenario.client, scenario.lost_keys[0]
    lost_version = client.put(key, b"lost")
    cluster.pause_nodes(*scenario.victim_indices)
    cluster.kill_nodes(*scenario.victim_indices)
    scenario.other_blobs.read_all(client)
    assert not is_reported_lost(client, key)

    cluster.restart_nodes(*scenario.victim_indices)
    scenario.wait_until_reported_lost()

    def has_unready_page(index):
        error = cluster.run_dev("fetch", f"--node={index}", "/ready", check=False).stderr
        return "status 503" in error and "data_lost" in error

    wait_until(lambda: all(map(has_unready_page, cluster.get_running_indices())), "each /ready to name the loss")
    restarted_client = cluster.connect(min(scenario.victim_indices))
    for operation in (client.get, restarted_client.get, client.delete, client.list):
        with pytest.raises(coblob.DataLostError):
            operation(key)
    with pytest.raises(coblob.DataLostError):
        client.put(key, b"new", if_absent=True)

    refusal = cluster.run_cli(scenario.survivor_index, "accept-data-loss", check=False, text=True)
    assert refusal.returncode == 1
    assert "--yes" in refusal.stderr
    assert is_reported_lost(client, key)

    cluster.run_cli(scenario.survivor_index, "accept-data-loss", "--yes", "--timeout=60")
    cluster.wait_until_replicated(scenario.survivor_index)
    cluster.wait_until_ready()
    assert client.get_many(scenario.lost_keys) == [None] * len(scenario.lost_keys)
    assert client.put(key, b"new", if_absent=True) > lost_version
    assert restarted_client.get(key) == b"new"
    scenario.other_blobs.read_all(restarted_client)


def test_unavailable_shard_recovers_when_one_replica_returns(start_cluster):
    scenario = ShardLossScenario(start_cluster)
    returning_index, *killed_indices = scenario.victim_indices
    scenario.cluster.pause_nodes(*scenario.victim_indices)
    scenario.cluster.kill_nodes(*killed_indices)
    wait_until(lambda: len(scenario.cluster.get_status(scenario.survivor_index)["awaited_nodes"]) == 3, "3 holders")
    assert not any(is_reported_lost(scenario.client, key) for key in scenario.lost_keys)
    scenario.cluster.resume_nodes(returning_index)
    scenario.cluster.wait_until_replicated(scenario.survivor_index)
    scenario.lost_blobs.read_all(scenario.client)
    scenario.other_blobs.read_all(scenario.client)
    scenario.lost_blobs.write_all(scenario.client)


def test_blobs_survive_the_loss_of_every_node_in_pairs(start_cluster, settings):
    cluster = start_cluster(settings=settings)
    clients = [cluster.connect(index, timeout=60) for index in range(5)]
    large_blobs = BlobSet((f"large/{index}" for index in range(20)), value_size=500_000)
    large_blobs.write_all(clients[0])
    with CheckedLoad(clients, allow_errors=True) as load:
        for indices in [(0, 1), (2, 3), (4, 0)]:
            cluster.kill_nodes(*indices)
            survivor_indices = cluster.get_running_indices()
            load.wait_for_writes(client_indices=survivor_indices)
            cluster.restart_nodes(*indices)
            cluster.wait_until_ready()
            cluster.wait_until_replicated(survivor_indices[0])
        load.wait_for_writes()
    large_blobs.read_all(clients[0])
