"""A shard record that etcd lacks, or that is unreadable, makes no node report the loss of a healthy shard."""

import coblob
from support.daemon import check_blobs, get_saved_file, store_blobs
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until
from support.repair import check_unavailable

SETTINGS = {"cluster.shard_count": 1}
SHARD_KEY = "metadata/shards/0"


def replace_members(cluster, indices):
    """Crash and restart each member of the shard in turn, so that all nodes of its current record are gone."""
    for index in indices:
        cluster.kill_nodes(index)
        cluster.restart_nodes(index)
        wait_until(lambda index=index: cluster.get_status(index)["phase"] == "serving", f"node {index} to join")
        cluster.wait_until_replicated(index)


def test_start_and_failover_lose_nothing_on_an_etcd_without_a_shard_record(start_cluster, start_daemon):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    replace_members(cluster, Placement(cluster.get_status()).shard_members[0])
    # The newest entry, which each request to etcd requires, now has another record.
    [added_index] = cluster.add_nodes()
    wait_until(lambda: all(cluster.get_status(index)["node_count"] == 5 for index in range(5)), "the node to join")
    member_indices = Placement(cluster.get_status()).shard_members[0]
    Etcd(cluster).delete_keys(SHARD_KEY)

    daemon = start_daemon(write_extra_config(cluster, "extra"))
    daemon.wait_until_serving()
    assert daemon.get_status()["lost_shard_count"] == 0
    check_blobs(cluster.connect(added_index), blobs)
    owner_index, _, killed_index = member_indices
    cluster.kill_nodes(killed_index)
    blobs = store_blobs(cluster.connect(owner_index, timeout=60), seed=1, blob_count=10)
    cluster.wait_until_replicated(owner_index)
    with coblob.connect(daemon.socket, timeout=60) as client:
        check_blobs(client, blobs)


def test_drained_node_reports_no_loss_on_an_etcd_without_a_shard_record(start_cluster):
    cluster = start_cluster(node_count=4, settings={"cluster.shard_count": 2})
    blobs = store_blobs(cluster.connect(), blob_count=10)
    index = Placement(cluster.get_status()).shard_members[1][0]
    cluster.terminate_nodes(index)
    assert not get_saved_file(cluster, index).exists()
    other_indices = cluster.get_running_indices()
    cluster.terminate_nodes(*other_indices)
    Etcd(cluster).delete_keys("metadata/shards/1")
    cluster.restart_nodes(index)
    check_unavailable(cluster.connect(index), "blobs/0")
    cluster.restart_nodes(*other_indices)
    check_blobs(cluster.connect(index, timeout=60), blobs)
    cluster.wait_until_replicated()


def test_node_that_missed_an_unreadable_record_reports_no_loss(start_cluster):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    other_indices = Placement(cluster.get_status()).shard_members[0]
    [paused_index] = set(range(4)) - set(other_indices)
    client = cluster.connect(paused_index, timeout=30)
    old_index = cluster.get_status(paused_index)["quorum"]["newest_index"]
    cluster.pause_nodes(paused_index)
    cluster.wait_for_voter_count(3, other_indices[0])
    # The paused node's sockets can hold records of the first round.
    for _ in range(2):
        replace_members(cluster, other_indices)
    Etcd(cluster).put_value(SHARD_KEY, b"")
    # The node reads etcd before a peer can send it the record.
    cluster.pause_nodes(*other_indices)
    cluster.resume_nodes(paused_index)
    wait_until(lambda: cluster.get_status(paused_index)["quorum"]["newest_index"] > old_index, "the node to read etcd")
    assert cluster.get_status(paused_index)["lost_shard_count"] == 0
    cluster.resume_nodes(*other_indices)
    check_blobs(client, blobs)
