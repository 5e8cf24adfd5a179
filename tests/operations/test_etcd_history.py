"""Node IDs and positions of the record log count only in the etcd that gave them out."""

import pytest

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
from support.repair import (
    accept_loss,
    check_repair_needs_force,
    check_salvage,
    check_unavailable,
    check_waits_for_repair,
    force_repair,
    repair_etcd,
    restart_and_repair,
    run_repair,
    start_on_emptied_etcd,
)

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
    etcd, key = Etcd(cluster), f"nodes/node{index}"
    old_value = etcd.read_record(key)
    cluster.restart_nodes(index)
    wait_until(lambda: etcd.read_record(key) != old_value, f"node {index} to register")


def wait_for_record_problems(cluster):
    for index in cluster.get_running_indices():
        wait_until(lambda index=index: cluster.get_status(index)["record_problem"], f"node {index} to refuse etcd")


@pytest.mark.parametrize("recovery", ["repair", "put_back"])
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

    if recovery == "repair":
        start_on_emptied_etcd(cluster, indices)
        force_repair(cluster, indices[1])
        check_salvage(cluster, indices[0], blobs)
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

    start_on_emptied_etcd(cluster, [0, 1, 2])
    assert "On another branch: node2" in check_repair_needs_force(cluster)
    cluster.terminate_nodes(2)
    force_repair(cluster, absent_indices=[2])
    cluster.restart_nodes(2)
    check_salvage(cluster, 0, blobs)


@pytest.mark.parametrize("end", ["drain", "crash"])
def test_node_without_a_saved_file_refuses_an_older_etcd(start_cluster, tmp_path, end):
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
        wait_until(lambda: cluster.get_status(0)["quorum"]["voter_count"] == 4, "node 3 to become a voter")
        stop_without_etcd(cluster, crashed_indices=[3])
    else:
        cluster.terminate_nodes(0, 1, 2)
    assert not get_saved_file(cluster, 3).exists()
    etcd.restore_data(tmp_path / "backup")
    cluster.restart_nodes(3)
    check_waits_for_repair(cluster, [3], "restored from an older state")

    cluster.restart_nodes(0, 1, 2)
    if end == "drain":
        repair_etcd(cluster, 3)
        check_blobs(cluster.connect(3, timeout=60), blobs)
    else:
        force_repair(cluster, 3)
        check_salvage(cluster, 3, blobs)


@pytest.mark.parametrize(("end", "recovery"), [("drain", "put_back"), ("crash", "repair")])
def test_nodes_without_saved_files_refuse_an_empty_etcd(start_cluster, tmp_path, end, recovery):
    # The added nodes receive no shards, so that they can all crash.
    cluster = start_cluster(node_count=3, settings={"protocol.rebalance_delay": "600s"})
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    indices = cluster.add_nodes(3)
    for index in indices:
        check_blobs(cluster.connect(index, timeout=60), blobs)  # A node that stops before it has joined saves a file.
        wait_until(get_last_record_file(cluster, index).exists, f"node {index} to keep its record")
    wait_until(lambda: cluster.get_status(0)["quorum"]["voter_count"] == 6, "the added nodes to become voters")
    (cluster.terminate_nodes if end == "drain" else cluster.kill_nodes)(*indices)
    cluster.terminate_nodes(0, 1, 2)
    assert not any(get_saved_file(cluster, index).exists() for index in indices)
    etcd.back_up_data(tmp_path / "current")
    etcd.restore_data(None)

    # The second start shows that the wait keeps the file.
    for _ in range(2):
        cluster.restart_nodes(*indices)
        for text in ("etcd holds no cluster", "put it back", "repair-etcd", "move last-record.bin"):
            check_waits_for_repair(cluster, indices, text)
        assert cluster.run_cli(indices[0], "create", check=False).returncode != 0
        cluster.terminate_nodes(*indices)
    assert etcd.read_items("metadata/") == {}

    if recovery == "repair":
        cluster.restart_nodes(0, 1, 2, *indices)
        force_repair(cluster)
        check_salvage(cluster, indices[0], blobs)
    else:
        etcd.restore_data(tmp_path / "current")
        cluster.restart_nodes(0, 1, 2, *indices)
        check_blobs(cluster.connect(indices[0], timeout=60), blobs)


def test_crashed_node_refuses_a_cluster_that_new_nodes_created(start_cluster, start_daemon):
    cluster = start_cluster(node_count=3)
    wait_until(get_last_record_file(cluster, 0).exists, "node 0 to keep its record")
    cluster.kill_nodes(0, 1, 2)
    Etcd(cluster).delete_keys()
    daemons = [start_daemon(write_extra_config(cluster, f"extra{index}")) for index in range(3)]
    daemons[0].run_cli("create", "--timeout=60")
    config_path = cluster.get_node(0)["config"]
    with start_daemon(config_path) as daemon:
        assert "move last-record.bin" in daemon.wait_for_wait_reason("but etcd holds cluster")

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
    cluster.create_cluster()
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


def test_nodes_refuse_copied_keys_until_a_repair(start_cluster):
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
    repair_etcd(cluster)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_declared_node_exits_after_a_repair_with_lower_revisions(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    etcd = Etcd(cluster)
    etcd.raise_revision(300)
    [declared_index] = cluster.add_nodes()
    wait_until(lambda: all(cluster.get_status(index)["node_count"] == 4 for index in range(4)), "the node to join")
    cluster.pause_nodes(declared_index)
    etcd.restore_data(None)
    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1, 2)
    force_repair(cluster, absent_indices=[declared_index])
    cluster.resume_nodes(declared_index)
    assert cluster.wait_for_exit_code(declared_index) == 1
    assert "declared node 'node3' destroyed" in cluster.read_log(declared_index)


def test_waiting_daemon_takes_another_id_when_the_current_data_returns(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    index, *other_indices = sort_indices_by_id(cluster)
    stop_without_etcd(cluster, crashed_indices=[index])
    etcd.back_up_data(tmp_path / "current")
    etcd.restore_data(None)
    remove_last_records(cluster, index)
    register_node(cluster, index)
    etcd.restore_data(tmp_path / "current")
    wait_until(lambda: cluster.get_status(index)["id"] > 3, f"node {index} to take an unused ID")
    cluster.restart_nodes(*other_indices)
    check_blobs(cluster.connect(index, timeout=60), blobs)


def test_repair_can_be_repeated_and_follow_starts_that_waited(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    blobs = store_blobs(cluster.connect())
    cluster.terminate_nodes(0, 1, 2)
    restart_and_repair(cluster, [0, 1, 2])
    repair_etcd(cluster, 1)
    cluster.terminate_nodes(0, 1, 2)
    Etcd(cluster).delete_keys()
    for _ in range(10):
        cluster.restart_nodes(1)
        check_waits_for_repair(cluster, [1])
        cluster.terminate_nodes(1)
    cluster.restart_nodes(0, 1, 2)
    repair_etcd(cluster)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_repair_does_not_ignore_the_newest_records(start_cluster):
    cluster = start_cluster(node_count=5, settings=SETTINGS)
    stop_without_etcd(cluster)
    cluster.restart_nodes(0, 1, 2, 3)
    blobs = store_blobs(cluster.connect(timeout=60))
    stop_without_etcd(cluster)
    start_on_emptied_etcd(cluster, [4])
    check_repair_needs_force(cluster, 4)
    cluster.restart_nodes(0, 1, 2, 3)
    check_waits_for_repair(cluster, range(5))
    assert "has a longer record log" in cluster.run_cli(4, "repair-etcd", "--force", check=False, text=True).stderr
    assert "is running" in run_repair(cluster, 4, "--force", "node0", "node1", "node2", "node3").stderr
    assert not Etcd(cluster).read_items("copies/")
    repair_etcd(cluster, 4)
    check_blobs(cluster.connect(4, timeout=60), blobs)


def test_file_of_another_branch_with_unused_ids_changes_no_blob(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5, settings=SETTINGS)
    etcd = Etcd(cluster)
    store_blobs(cluster.connect(), seed=1)
    stop_without_etcd(cluster)
    etcd.back_up_data(tmp_path / "backup")
    cluster.restart_nodes(0, 1, 2, 3)
    blobs = store_blobs(cluster.connect(timeout=60), seed=2)
    cluster.wait_for_voter_count(4)
    stop_without_etcd(cluster)
    etcd.restore_data(tmp_path / "backup")
    # As after many restarts on the restored etcd.
    for _ in range(20):
        etcd.put_value("node_counter", b"")
    register_node(cluster, 4)
    check_unavailable(cluster.connect(4), "blobs/3")
    stop_without_etcd(cluster)

    restart_and_repair(cluster, range(5))
    for index in (0, 4):
        check_blobs(cluster.connect(index, timeout=60), blobs)


def test_drained_node_refuses_a_backup_from_before_a_repair(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    etcd = Etcd(cluster)
    stop_without_etcd(cluster)
    etcd.back_up_data(tmp_path / "backup")
    restart_and_repair(cluster, range(4))
    cluster.wait_until_ready()
    cluster.wait_until_replicated()
    cluster.terminate_nodes(3)
    cluster.terminate_nodes(0, 1, 2)
    assert not get_saved_file(cluster, 3).exists()
    etcd.restore_data(tmp_path / "backup")
    cluster.restart_nodes(3)
    check_waits_for_repair(cluster, [3], "restored from an older state")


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


def test_start_skips_an_endpoint_from_before_a_repair(start_cluster, start_daemon, tmp_path):
    cluster, other_cluster = start_cluster(node_count=3), start_cluster(node_count=3)
    Etcd(cluster).back_up_data(tmp_path / "backup")
    cluster.terminate_nodes(0, 1, 2)
    restart_and_repair(cluster, [0, 1, 2])
    cluster.wait_until_ready()
    other_cluster.kill_nodes(0, 1, 2)
    Etcd(other_cluster).restore_data(tmp_path / "backup")
    endpoints = [source.read_description()["etcd"][0]["url"] for source in (other_cluster, cluster, cluster)]
    cluster.terminate_nodes(0)
    old_items = Etcd(other_cluster).read_items()
    start_daemon(copy_config(cluster, 0, {"etcd.endpoints": endpoints})).wait_until_serving()
    assert Etcd(other_cluster).read_items() == old_items


def test_repair_from_an_outdated_file_reports_the_loss(start_cluster):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    old_blobs = store_blobs(cluster.connect(), seed=1)
    cluster.terminate_nodes(0, 1, 2, 3)
    cluster.restart_nodes(0, 1, 2)
    cluster.run_cli(0, "declare-destroyed", "node3", "--force", "--timeout=60")
    new_blobs = store_blobs(cluster.connect(timeout=60), seed=2)
    wait_until(lambda: not any(get_saved_file(cluster, index).exists() for index in range(3)), "no loaded file")
    cluster.kill_nodes(0, 1, 2)
    start_on_emptied_etcd(cluster, range(4))
    force_repair(cluster, 3)
    accept_loss(cluster, 3, old_blobs)

    cluster.wait_until_replicated(3)
    client = cluster.connect(3, timeout=60)
    salvaged_keys = [entry.key for entry in client.list()]
    assert salvaged_keys
    for key in salvaged_keys:
        assert bytes(client.get(key)) == old_blobs[key][1]
        assert client.put(key, b"value") > new_blobs[key][0]


def test_forced_repair_keeps_shards_whose_replicas_are_all_saved(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS | {"protocol.rebalance_delay": "600s"})
    blobs = store_blobs(cluster.connect())
    crashed_indices = cluster.add_nodes(3)
    cluster.wait_for_voter_count(6)
    stop_without_etcd(cluster, crashed_indices)
    start_on_emptied_etcd(cluster, [0, 1, 2])
    force_repair(cluster, absent_indices=crashed_indices)
    check_salvage(cluster, 0, blobs)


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
