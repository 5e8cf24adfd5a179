"""No record that nodes store on a restored etcd takes effect. They serve no old value, and return to the majority."""

import contextlib
from pathlib import Path

import pytest

import coblob
from support.daemon import wait_for_log
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.forked_cluster import (
    attempt_fork,
    replace_etcd_data,
    restore_etcd_after_full_stop,
    restore_etcd_during_partition,
)
from support.polling import wait_until
from support.repair import check_unavailable, check_waits_for_repair, format_names, repair_etcd, restart_without_voters


def check_new_value(cluster, indices):
    for index in indices:
        client = cluster.connect(index, timeout=60)
        assert client.get("key") == b"new"
        assert client.get_many(["forked_key"]) == [None]


def check_all_nodes_return(cluster):
    indices = [node["index"] for node in cluster.read_description()["nodes"]]
    assert cluster.get_running_indices() == indices
    cluster.wait_until_ready()
    check_new_value(cluster, indices)


def check_no_old_value(cluster, indices):
    for index in indices:
        with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
            assert cluster.connect(index).get("key", timeout=2) == b"new"


def test_nodes_that_were_cut_off_since_the_snapshot_serve_no_old_value(start_cluster, tmp_path):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(start_cluster, tmp_path)
    cluster.resume_nodes(*cut_indices)
    client = cluster.connect(cut_indices[0])
    check_unavailable(client, "key", timeout=30)
    with pytest.raises((coblob.UnavailableError, coblob.OutcomeUnknownError)):
        client.put("forked_key", b"value", timeout=3)
    check_new_value(cluster, other_indices)


@pytest.mark.parametrize("is_current_data_back", [False, True])
def test_nodes_of_the_restored_branch_return_after_the_partition(start_cluster, tmp_path, is_current_data_back):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(start_cluster, tmp_path)
    cluster.pause_nodes(*other_indices)
    attempt_fork(cluster, cut_indices)
    # No node reads the records of the other branch from etcd, so only the handshakes decide.
    Etcd(cluster).kill_member()
    cluster.resume_nodes(*other_indices)
    if is_current_data_back:
        cluster.pause_nodes(*cut_indices)
        replace_etcd_data(cluster, tmp_path / "current")
        for index in other_indices:
            wait_for_log(cluster, index, "etcd has the current records again")
        Etcd(cluster).kill_member()
        cluster.resume_nodes(*cut_indices)

    cluster.heal_network()
    check_no_old_value(cluster, cut_indices)
    check_new_value(cluster, other_indices)
    cluster.restart_etcd()
    if not is_current_data_back:
        repair_etcd(cluster, other_indices[0])
    check_all_nodes_return(cluster)


@pytest.mark.parametrize("do_forked_nodes_reach_etcd", [False, True])
def test_forked_nodes_return_after_the_current_nodes_restart(start_cluster, tmp_path, do_forked_nodes_reach_etcd):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(start_cluster, tmp_path)
    cluster.terminate_nodes(*other_indices)
    attempt_fork(cluster, cut_indices)
    Etcd(cluster).kill_member()
    if not do_forked_nodes_reach_etcd:
        cluster.heal_network()
        cluster.isolate_nodes(*cut_indices, target="etcd")
    replace_etcd_data(cluster, tmp_path / "current")

    cluster.restart_nodes(*other_indices)
    check_new_value(cluster, other_indices)
    check_no_old_value(cluster, cut_indices)
    cluster.heal_network()
    check_all_nodes_return(cluster)


@pytest.mark.parametrize("clock_offset", [0, -3600])
def test_current_nodes_that_never_read_the_restored_etcd_outlast_the_fork(
    start_cluster, preload_library, tmp_path, clock_offset
):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(
        start_cluster, tmp_path, is_restore_observed=False
    )
    environment = preload_library.make_wall_clock_environment(clock_offset)
    attempt_fork(cluster, cut_indices, environment)
    cluster.terminate_nodes(*cut_indices)
    cluster.restart_nodes(*cut_indices, environment=environment)
    check_unavailable(cluster.connect(cut_indices[0]), "key")
    cluster.pause_nodes(*cut_indices)
    Etcd(cluster).kill_member()
    replace_etcd_data(cluster, tmp_path / "current")
    cluster.resume_nodes(*other_indices)
    check_new_value(cluster, other_indices)

    cluster.heal_network()
    cluster.isolate_nodes(*cut_indices, target="etcd")
    cluster.resume_nodes(*cut_indices)
    check_no_old_value(cluster, cut_indices)
    check_new_value(cluster, other_indices)
    cluster.heal_network()
    check_all_nodes_return(cluster)


def get_newest_index(cluster, index):
    return cluster.get_status(index)["quorum"]["newest_index"]


def append_entries(cluster, index, min_newest_index):
    """Restart a node until its log is that long. Each start appends a registration to etcd."""
    while (newest_index := get_newest_index(cluster, index)) < min_newest_index:
        cluster.kill_nodes(index)
        cluster.restart_nodes(index)
        wait_until(lambda old=newest_index: get_newest_index(cluster, index) > old, f"node {index} to register")


def test_long_fork_is_not_adopted_after_a_crash(start_cluster, tmp_path):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(
        start_cluster, tmp_path, is_restore_observed=False
    )
    attempt_fork(cluster, cut_indices)
    append_entries(cluster, cut_indices[-1], get_newest_index(cluster, cut_indices[0]) + 50)
    cluster.kill_nodes(other_indices[1])
    running_indices = [other_indices[0], other_indices[2]]
    cluster.resume_nodes(*running_indices)
    for index in running_indices:
        wait_until(lambda index=index: cluster.get_status(index)["record_problem"], f"node {index} to refuse etcd")
        assert get_newest_index(cluster, cut_indices[-1]) > get_newest_index(cluster, index) + 32

    cluster.heal_network()
    check_no_old_value(cluster, cut_indices + running_indices)
    repair_etcd(cluster, running_indices[0])
    cluster.restart_nodes(other_indices[1])
    check_all_nodes_return(cluster)


def read_connections(cluster, index):
    """Return the local and remote address of each established TCP connection in the node's network namespace."""
    lines = Path(f"/proc/{cluster.get_node(index)['pid']}/net/tcp").read_text().splitlines()[1:]
    return {(local, remote) for _, local, remote, state, *_ in map(str.split, lines) if state == "01"}


def read_shared_connections(cluster, first_index, second_index):
    reversed_connections = {(remote, local) for local, remote in read_connections(cluster, second_index)}
    return read_connections(cluster, first_index) & reversed_connections


def test_failover_on_connections_from_before_the_partition_hides_no_fork(
    start_cluster, preload_library, monkeypatch, tmp_path
):
    for name, value in preload_library.make_no_tcp_timeout_environment().items():
        monkeypatch.setenv(name, value)
    connections = set()

    def record_connections(cluster, cut_indices, other_indices):
        connections.update(read_shared_connections(cluster, cut_indices[0], other_indices[0]))

    cluster, cut_indices, other_indices = restore_etcd_during_partition(
        start_cluster, tmp_path, before_partition=record_connections
    )
    cluster.resume_nodes(*cut_indices)
    append_entries(cluster, cut_indices[-1], get_newest_index(cluster, other_indices[0]) + 1)
    wait_until(
        lambda: get_newest_index(cluster, cut_indices[0]) == get_newest_index(cluster, cut_indices[-1]),
        f"node {cut_indices[0]} to adopt the fork",
    )
    Etcd(cluster).kill_member()
    cluster.isolate_nodes(*cut_indices, target="etcd")
    replace_etcd_data(cluster, tmp_path / "current")
    wait_for_log(cluster, other_indices[0], "etcd has the current records again")

    cluster.kill_nodes(other_indices[1])
    assert connections & read_shared_connections(cluster, cut_indices[0], other_indices[0])
    cluster.heal_network()
    check_no_old_value(cluster, cut_indices)
    cluster.restart_nodes(other_indices[1])
    check_all_nodes_return(cluster)
    assert {cluster.get_status(index)["record_problem"] for index in range(6)} == {""}


def test_files_from_a_fork_with_a_slow_clock_stop_no_current_node(
    start_cluster, start_daemon, preload_library, tmp_path
):
    cluster, late_indices, other_indices = restore_etcd_after_full_stop(start_cluster, tmp_path)
    environment = preload_library.make_wall_clock_environment(-3600)
    config_paths = [
        *(cluster.get_node(index)["config"] for index in late_indices),
        write_extra_config(cluster, "extra"),
    ]
    daemons = [start_daemon(path, environment) for path in config_paths]
    for daemon in daemons:
        daemon.wait_for_wait_reason("voters")
    check_unavailable(cluster.connect(late_indices[0]), "key")
    for daemon in daemons:
        daemon.process.terminate()
    for daemon in daemons:
        daemon.process.wait(60)
    Etcd(cluster).restore_data(tmp_path / "current")
    cluster.restart_nodes(*other_indices)
    check_new_value(cluster, other_indices)

    cluster.restart_nodes(*late_indices)
    check_all_nodes_return(cluster)


def test_files_of_declared_nodes_stop_no_node_on_the_snapshot(start_cluster, tmp_path):
    cluster, late_indices, other_indices = restore_etcd_after_full_stop(start_cluster, tmp_path)
    cluster.restart_nodes(*late_indices)
    cluster.run_cli(late_indices[0], "declare-destroyed", *format_names(other_indices), "--force", "--timeout=60")
    client = cluster.connect(late_indices[0], timeout=30)
    value = bytes(client.get("key"))

    records = Etcd(cluster).read_items("metadata/nodes/")
    cluster.restart_nodes(*other_indices)
    check_waits_for_repair(cluster, other_indices)
    assert Etcd(cluster).read_items("metadata/nodes/") == records
    assert client.get("key", linearizable=True) == value


@pytest.mark.parametrize("does_current_node_start", [False, True])
def test_nodes_that_were_stopped_since_the_snapshot_serve_no_old_value(
    start_cluster, tmp_path, does_current_node_start
):
    cluster, late_indices, other_indices = restore_etcd_after_full_stop(start_cluster, tmp_path)
    cluster.restart_nodes(*late_indices)
    if does_current_node_start:
        cluster.restart_nodes(other_indices[0])
        check_waits_for_repair(cluster, other_indices[:1], "etcd was restored")
    check_unavailable(cluster.connect(late_indices[0]), "key", timeout=30)

    cluster.restart_nodes(*other_indices[does_current_node_start:])
    check_waits_for_repair(cluster, other_indices)
    repair_etcd(cluster, other_indices[0])
    check_all_nodes_return(cluster)


def test_snapshot_from_before_two_new_nodes_causes_no_old_value(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings={"cluster.shard_count": 1, "protocol.drain_timeout": "1s"})
    etcd = Etcd(cluster)
    cluster.connect().put("key", b"old", timeout=60)
    cluster.terminate_nodes(0, 1, 2)
    etcd.back_up_data(tmp_path / "snapshot")
    restart_without_voters(cluster, [2], absent_indices=[0, 1])
    new_indices = cluster.add_nodes(2)
    cluster.connect(2).put("key", b"new", timeout=60)
    cluster.kill_nodes(2, *new_indices)
    etcd.restore_data(tmp_path / "snapshot")
    cluster.restart_nodes(0, 1)
    check_unavailable(cluster.connect(), "key", timeout=30)
