"""A shard record that etcd lacks, or that is unreadable, makes no node report the loss of a healthy shard."""

from support.daemon import check_blobs, get_saved_file, store_blobs
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until

SETTINGS = {"cluster.shard_count": 1}
SHARD_KEY = "metadata/shards/0"


def replace_members(cluster, indices):
    """Crash and restart each member of the shard in turn, so that all nodes of its current record are gone."""
    for index in indices:
        cluster.kill_nodes(index)
        cluster.restart_nodes(index)
        wait_until(lambda index=index: cluster.get_status(index)["phase"] == "serving", f"node {index} to join")
        cluster.wait_until_replicated(index)


def test_running_and_starting_nodes_refuse_an_etcd_without_a_shard_record(start_cluster, start_daemon):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    replace_members(cluster, Placement(cluster.get_status()).shard_members[0])
    # The newest record, which each request to etcd requires, is now another one.
    [added_index] = cluster.add_nodes()
    wait_until(lambda: all(cluster.get_status(index)["node_count"] == 5 for index in range(5)), "the node to join")
    value = etcd.read_value(SHARD_KEY)
    etcd.delete_keys(SHARD_KEY)

    daemon = start_daemon(write_extra_config(cluster, "extra"))
    assert not daemon.wait_until_decided(), f"it reports {daemon.get_status()['lost_shard_count']} lost shards"
    assert "restore-records" in daemon.wait_for_refusal()
    for index in range(5):
        wait_until(lambda index=index: "shards/0" in cluster.get_status(index)["record_problem"], "the cause")
    check_blobs(cluster.connect(added_index), blobs)

    etcd.put_value(SHARD_KEY, value)
    cluster.wait_until_ready()
    start_daemon(write_extra_config(cluster, "second_extra")).wait_until_serving()


def test_drained_node_refuses_an_etcd_without_a_shard_record(start_cluster, start_daemon):
    cluster = start_cluster(node_count=4, settings={"cluster.shard_count": 2})
    index = Placement(cluster.get_status()).shard_members[1][0]
    cluster.terminate_nodes(index)
    assert not get_saved_file(cluster, index).exists()
    cluster.terminate_nodes(*cluster.get_running_indices())
    Etcd(cluster).delete_keys("metadata/shards/1")
    assert "'shards/1' is missing" in start_daemon(cluster.get_node(index)["config"]).wait_for_refusal()


def test_node_that_missed_an_unreadable_record_reports_no_loss(start_cluster):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    other_indices = Placement(cluster.get_status()).shard_members[0]
    [paused_index] = set(range(4)) - set(other_indices)
    client = cluster.connect(paused_index, timeout=30)
    cluster.pause_nodes(paused_index)
    # The paused node's sockets can hold records of the first round.
    for _ in range(2):
        replace_members(cluster, other_indices)
    Etcd(cluster).put_value(SHARD_KEY, b"")
    # The node reads etcd before a peer can send it the record.
    cluster.pause_nodes(*other_indices)
    cluster.resume_nodes(paused_index)
    wait_until(lambda: cluster.get_status(paused_index)["record_problem"], "the node to read the record")
    assert cluster.get_status(paused_index)["lost_shard_count"] == 0
    cluster.resume_nodes(*other_indices)
    check_blobs(client, blobs)
