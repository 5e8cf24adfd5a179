"""Node IDs and revisions count only in the history of etcd that gave them out."""

import shutil

import pytest

import coblob
from support.daemon import (
    check_blobs,
    get_last_record_file,
    get_saved_file,
    remove_last_records,
    store_blobs,
    wait_for_log,
)
from support.daemon_process import copy_config, write_extra_config
from support.etcd import Etcd
from support.polling import wait_until
from support.rebuild import rebuild_etcd, restore_all_records

# A drain cannot progress without etcd.
SETTINGS = {"protocol.drain_timeout": "1s", "protocol.rebalance_delay": "100ms"}


def sort_indices_by_id(cluster):
    return sorted(cluster.get_running_indices(), key=lambda index: cluster.get_status(index)["id"])


def stop_without_etcd(cluster, crashed_indices=()):
    """Stop all nodes, so that no record changes and each node that does not crash saves a file."""
    etcd = Etcd(cluster)
    etcd.kill_member()
    if crashed_indices:
        cluster.kill_nodes(*crashed_indices)
    cluster.terminate_nodes(*cluster.get_running_indices())
    etcd.restart_member()


def register_node(cluster, index):
    cluster.restart_nodes(index)

    def is_registered():
        status = cluster.get_status(index)
        return status["id"] in [node["id"] for node in status["nodes"]]

    wait_until(is_registered, f"node {index} to register")


def wait_for_record_problems(cluster):
    for index in cluster.get_running_indices():
        wait_until(lambda index=index: cluster.get_status(index)["record_problem"], f"node {index} to refuse etcd")


@pytest.mark.parametrize("recovery", ["rebuild", "put_back"])
def test_id_from_an_empty_etcd_answers_for_no_other_incarnation(start_cluster, tmp_path, recovery):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    indices = sort_indices_by_id(cluster)
    stop_without_etcd(cluster, crashed_indices=indices[:1])
    etcd.back_up_data(tmp_path / "current")
    etcd.delete_keys()
    remove_last_records(cluster, indices[0])
    register_node(cluster, indices[0])
    stop_without_etcd(cluster)
    assert get_saved_file(cluster, indices[0]).exists()

    if recovery == "rebuild":
        rebuild_etcd(cluster, destroyed_indices=indices[:1])
    else:
        etcd.restore_data(tmp_path / "current")
    cluster.restart_nodes(*indices)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_id_from_a_restored_etcd_answers_for_no_other_incarnation(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    etcd = Etcd(cluster)
    cluster.terminate_nodes(0, 1, 2)
    etcd.back_up_data(tmp_path / "backup")
    for index in range(3):
        cluster.restart_nodes(index)
    cluster.wait_until_ready()
    cluster.wait_until_replicated()
    blobs = store_blobs(cluster.connect(timeout=60))
    reused_id = cluster.get_status(0)["id"]
    stop_without_etcd(cluster, crashed_indices=[2])
    etcd.restore_data(tmp_path / "backup")
    get_saved_file(cluster, 2).unlink(missing_ok=True)
    remove_last_records(cluster, 2)
    register_node(cluster, 2)
    assert cluster.get_status(2)["id"] == reused_id
    stop_without_etcd(cluster)

    with pytest.raises(AssertionError, match=f"different daemons with ID {reused_id}"):
        rebuild_etcd(cluster)
    assert "Ignored the file of node node2" in rebuild_etcd(cluster, destroyed_indices=[2])
    for index in (2, 1):
        register_node(cluster, index)
    cluster.restart_nodes(0)
    check_blobs(cluster.connect(timeout=60), blobs)


@pytest.mark.parametrize("end", ["drain", "crash"])
def test_node_without_a_saved_file_refuses_an_older_etcd(start_cluster, start_daemon, tmp_path, end):
    cluster = start_cluster(node_count=4, settings=SETTINGS if end == "crash" else {})
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    etcd.back_up_data(tmp_path / "backup")
    cluster.terminate_nodes(3)
    if end == "crash":
        get_saved_file(cluster, 3).unlink(missing_ok=True)
        get_last_record_file(cluster, 3).unlink()
        cluster.restart_nodes(3)
        wait_until(get_last_record_file(cluster, 3).exists, "node 3 to keep its record")
        stop_without_etcd(cluster, crashed_indices=[3])
    else:
        cluster.terminate_nodes(0, 1, 2)
    assert not get_saved_file(cluster, 3).exists()
    etcd.restore_data(tmp_path / "backup")
    assert "restored from an older state" in start_daemon(cluster.get_node(3)["config"]).wait_for_refusal()

    rebuild_etcd(cluster)
    cluster.restart_nodes(0, 1, 2, 3)
    check_blobs(cluster.connect(3, timeout=60), blobs)


@pytest.mark.parametrize(("end", "recovery"), [("drain", "put_back"), ("crash", "rebuild")])
def test_nodes_without_saved_files_refuse_an_empty_etcd(start_cluster, start_daemon, tmp_path, end, recovery):
    # The added nodes receive no shards, so that they can all crash.
    cluster = start_cluster(node_count=3, settings={"protocol.rebalance_delay": "600s"})
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    indices = cluster.add_nodes(3)
    for index in indices:
        check_blobs(cluster.connect(index, timeout=60), blobs)  # A node that stops before it has joined saves a file.
        wait_until(get_last_record_file(cluster, index).exists, f"node {index} to keep its record")
    (cluster.terminate_nodes if end == "drain" else cluster.kill_nodes)(*indices)
    cluster.terminate_nodes(0, 1, 2)
    assert not any(get_saved_file(cluster, index).exists() for index in indices)
    etcd.back_up_data(tmp_path / "current")
    etcd.restore_data(None)

    # The second start shows that a refusal keeps the file.
    for _ in range(2):
        for daemon in [start_daemon(cluster.get_node(index)["config"]) for index in indices]:
            error = daemon.wait_for_refusal()
            for text in ("etcd holds no cluster", "put it back", "--restore-records", "move last-record.bin"):
                assert text in error
    assert etcd.read_items("metadata/") == {}

    if recovery == "rebuild":
        rebuild_etcd(cluster)
    else:
        etcd.restore_data(tmp_path / "current")
    cluster.restart_nodes(0, 1, 2, *indices)
    check_blobs(cluster.connect(indices[0], timeout=60), blobs)


def test_crashed_node_refuses_a_cluster_that_new_nodes_created(start_cluster, start_daemon):
    cluster = start_cluster(node_count=3)
    wait_until(get_last_record_file(cluster, 0).exists, "node 0 to keep its record")
    cluster.kill_nodes(0, 1, 2)
    Etcd(cluster).delete_keys()
    for daemon in [start_daemon(write_extra_config(cluster, f"extra{index}")) for index in range(3)]:
        daemon.wait_until_serving()
    config_path = cluster.get_node(0)["config"]
    error = start_daemon(config_path).wait_for_refusal()
    assert "but etcd holds cluster" in error
    assert "move last-record.bin" in error

    remove_last_records(cluster, 0)
    start_daemon(config_path).wait_until_serving()


def test_node_of_a_discarded_cluster_is_rejected(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    store_blobs(cluster.connect(), seed=1)
    indices = sort_indices_by_id(cluster)
    [old_index] = cluster.add_nodes()
    wait_until(lambda: cluster.get_status(old_index)["replica_blob_count"], "the added node to hold replicas")
    cluster.pause_nodes(old_index)
    cluster.kill_nodes(*indices)
    Etcd(cluster).delete_keys()
    remove_last_records(cluster, *indices)
    # Each node gets its former ID.
    for index in indices:
        cluster.restart_nodes(index)
    blobs = store_blobs(cluster.connect(timeout=60), seed=2)

    cluster.resume_nodes(old_index)
    for index in indices:
        wait_for_log(cluster, index, "belongs to cluster")
    for index in indices:
        assert cluster.get_status(index)["record_problem"] == ""
        check_blobs(cluster.connect(index), blobs)


def test_failover_writes_nothing_to_an_empty_etcd(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    etcd.kill_member()
    etcd.move_data(tmp_path / "current")
    cluster.kill_nodes(3)
    for index in range(3):
        wait_for_log(cluster, index, "cannot connect to node node3")
    etcd.restart_member()
    wait_for_record_problems(cluster)
    assert etcd.read_items() == {}

    etcd.restore_data(tmp_path / "current")
    check_blobs(cluster.connect(timeout=60), blobs)
    cluster.wait_until_replicated()


def test_running_nodes_refuse_copied_keys_and_starting_nodes_accept_them(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    etcd.raise_revision(300)
    cluster.terminate_nodes(2)
    cluster.restart_nodes(2)
    cluster.wait_until_ready()
    cluster.pause_nodes(0, 1, 2)
    # The restart ends the transactions that are in flight.
    etcd.kill_member()
    etcd.restart_member()
    items = etcd.read_items()
    etcd.restore_data(None)
    etcd.replace_items(items)
    cluster.resume_nodes(0, 1, 2)
    wait_for_record_problems(cluster)

    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1, 2)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_declared_node_exits_after_a_rebuild_with_lower_revisions(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    etcd = Etcd(cluster)
    etcd.raise_revision(300)
    [declared_index] = cluster.add_nodes()
    wait_until(lambda: all(cluster.get_status(index)["node_count"] == 4 for index in range(4)), "the node to join")
    cluster.pause_nodes(declared_index)
    etcd.restore_data(None)
    cluster.terminate_nodes(0, 1, 2)
    rebuild_etcd(cluster)
    cluster.resume_nodes(declared_index)
    assert cluster.wait_for_exit_code(declared_index) == 1
    assert "declared node 'node3' destroyed" in cluster.read_log(declared_index)


def test_waiting_daemon_exits_when_the_current_data_returns(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    etcd = Etcd(cluster)
    index = sort_indices_by_id(cluster)[0]
    stop_without_etcd(cluster, crashed_indices=[index])
    items = etcd.read_items()
    etcd.back_up_data(tmp_path / "current")
    etcd.restore_data(None)
    remove_last_records(cluster, index)
    register_node(cluster, index)
    etcd.restore_data(tmp_path / "current")
    assert cluster.wait_for_exit_code(index) == 1
    assert "does not hold the data on which a node started" in cluster.read_log(index)
    assert etcd.read_items() == items


def test_rebuild_can_be_repeated_and_follow_refused_starts(start_cluster, start_daemon):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    blobs = store_blobs(cluster.connect())
    cluster.terminate_nodes(0, 1, 2)
    rebuild_etcd(cluster)
    register_node(cluster, 0)
    cluster.terminate_nodes(0)
    Etcd(cluster).delete_keys()
    for _ in range(10):
        start_daemon(cluster.get_node(1)["config"]).wait_for_refusal()
    restore_all_records(cluster)
    cluster.restart_nodes(0, 1, 2)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_restore_refuses_to_ignore_the_newest_records(start_cluster):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    stop_without_etcd(cluster)
    cluster.restart_nodes(0, 1, 2)
    store_blobs(cluster.connect(timeout=60))
    stop_without_etcd(cluster)
    with pytest.raises(AssertionError, match="has newer shard records"):
        rebuild_etcd(cluster, destroyed_indices=[0, 1, 2])
    assert not Etcd(cluster).read_items()


def test_restore_refuses_a_file_of_another_branch_with_unused_ids(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    stop_without_etcd(cluster)
    etcd.back_up_data(tmp_path / "backup")
    cluster.restart_nodes(0, 1, 2)
    cluster.wait_until_ready()
    stop_without_etcd(cluster)
    etcd.restore_data(tmp_path / "backup")
    # As after many restarts on the restored etcd.
    for _ in range(20):
        etcd.put_value("node_counter", b"")
    register_node(cluster, 3)
    wait_until(lambda: cluster.get_status(3)["phase"] == "serving", "node 3 to join")
    stop_without_etcd(cluster)
    with pytest.raises(AssertionError, match="know different starts and stops"):
        rebuild_etcd(cluster)

    get_saved_file(cluster, 3).unlink()
    rebuild_etcd(cluster)
    cluster.restart_nodes(0, 1, 2)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_drained_node_refuses_a_backup_from_before_a_rebuild(start_cluster, start_daemon, tmp_path):
    cluster = start_cluster(node_count=4)
    etcd = Etcd(cluster)
    cluster.terminate_nodes(0, 1, 2, 3)
    etcd.back_up_data(tmp_path / "backup")
    rebuild_etcd(cluster)
    cluster.restart_nodes(0, 1, 2, 3)
    cluster.wait_until_ready()
    cluster.wait_until_replicated()
    cluster.terminate_nodes(3)
    cluster.terminate_nodes(0, 1, 2)
    assert not get_saved_file(cluster, 3).exists()
    etcd.restore_data(tmp_path / "backup")
    assert "restored from an older state" in start_daemon(cluster.get_node(3)["config"]).wait_for_refusal()


def test_starting_nodes_skip_a_restored_member(start_cluster, start_daemon, tmp_path):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    etcd = Etcd(cluster)
    etcd.back_up_data(tmp_path / "backup")
    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1, 2)
    cluster.wait_until_ready()
    # Only the etcd of this cluster is used.
    restored_cluster = start_cluster(node_count=3)
    restored_cluster.kill_nodes(0, 1, 2)
    Etcd(restored_cluster).restore_data(tmp_path / "backup")

    endpoints = [source.read_description()["etcd"][0]["url"] for source in (restored_cluster, cluster)]
    daemon = start_daemon(write_extra_config(cluster, "extra", {"etcd.endpoints": endpoints}))
    daemon.wait_until_serving()
    assert wait_until(daemon.get_status, "a status")["id"] > max(cluster.get_status(index)["id"] for index in range(3))

    cluster.terminate_nodes(0)
    start_daemon(copy_config(cluster, 0, {"etcd.endpoints": endpoints})).wait_until_serving()


def test_start_skips_an_endpoint_from_before_a_rebuild(start_cluster, start_daemon, tmp_path):
    cluster, other_cluster = start_cluster(node_count=3), start_cluster(node_count=3)
    Etcd(cluster).back_up_data(tmp_path / "backup")
    cluster.terminate_nodes(0, 1, 2)
    rebuild_etcd(cluster)
    cluster.restart_nodes(0, 1, 2)
    cluster.wait_until_ready()
    other_cluster.kill_nodes(0, 1, 2)
    Etcd(other_cluster).restore_data(tmp_path / "backup")
    endpoints = [source.read_description()["etcd"][0]["url"] for source in (other_cluster, cluster, cluster)]
    cluster.terminate_nodes(0)
    old_items = Etcd(other_cluster).read_items()
    start_daemon(copy_config(cluster, 0, {"etcd.endpoints": endpoints})).wait_until_serving()
    assert Etcd(other_cluster).read_items() == old_items


def test_rebuild_from_an_outdated_file_reports_the_loss(start_cluster):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    old_blobs = store_blobs(cluster.connect(), seed=1)
    cluster.terminate_nodes(0, 1, 2, 3)
    cluster.restart_nodes(0, 1, 2)
    new_blobs = store_blobs(cluster.connect(timeout=60), seed=2)
    cluster.kill_nodes(0, 1, 2)
    output = rebuild_etcd(cluster)
    cluster.restart_nodes(0, 1, 2, 3)
    client = cluster.connect(3, timeout=60)
    for key in old_blobs:
        with pytest.raises(coblob.DataLostError):
            client.get(key)
    assert "accept-data-loss" in output

    cluster.run_cli(3, "accept-data-loss", "--yes", "--timeout=60s")
    cluster.wait_until_replicated(3)
    salvaged_keys = [entry.key for entry in client.list()]
    assert salvaged_keys
    for key in salvaged_keys:
        assert bytes(client.get(key)) == old_blobs[key][1]
        assert client.put(key, b"value") > new_blobs[key][0]


def test_rebuild_keeps_shards_whose_replicas_are_all_saved(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS | {"protocol.rebalance_delay": "600s"})
    blobs = store_blobs(cluster.connect())
    cluster.kill_nodes(*cluster.add_nodes(3))
    cluster.terminate_nodes(0, 1, 2)
    assert "accept-data-loss" not in rebuild_etcd(cluster)
    cluster.restart_nodes(0, 1, 2)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_start_ignores_another_cluster_at_the_address_of_a_drained_node(start_cluster, start_daemon):
    cluster, other_cluster = start_cluster(node_count=4), start_cluster(node_count=3)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    cluster.terminate_nodes(3)
    settings = {"peer.listen": cluster.get_node(3)["peer_address"]}
    start_daemon(write_extra_config(other_cluster, "extra", settings)).wait_until_serving()
    cluster.terminate_nodes(0, 1, 2)
    for daemon in [start_daemon(cluster.get_node(index)["config"]) for index in range(3)]:
        daemon.wait_until_serving()
    check_blobs(cluster.connect(timeout=60), blobs)


def test_copies_of_saved_files_start_a_separate_cluster(start_cluster, start_daemon):
    cluster, separate_cluster = start_cluster(node_count=3), start_cluster(node_count=3)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    separate_cluster.kill_nodes(0, 1, 2)
    cluster.terminate_nodes(0, 1, 2)
    for index in range(3):
        shutil.copy(get_saved_file(cluster, index), get_saved_file(separate_cluster, index))
    cluster.restart_nodes(0, 1, 2)
    cluster.wait_until_ready()
    rebuild_etcd(separate_cluster)
    for daemon in [start_daemon(separate_cluster.get_node(index)["config"]) for index in range(3)]:
        daemon.wait_until_serving()
    check_blobs(separate_cluster.connect(timeout=60), blobs)
