"""Nodes that took over a shard on a restored etcd exit when they learn of the lost records."""

import contextlib

import pytest

from support.daemon import wait_for_log
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.forked_cluster import (
    replace_etcd_data,
    restore_etcd_after_full_stop,
    restore_etcd_during_partition,
    start_fork,
)
from support.polling import wait_until


def check_forked_nodes_exit(cluster, indices):
    for index in indices:
        assert cluster.wait_for_exit_code(index) == 1
        assert "has followed an etcd that was restored" in cluster.read_log(index)


def check_refusals_add_no_key(cluster, start_daemon, indices):
    keys = set(Etcd(cluster).read_items())
    for index in indices:
        error = start_daemon(cluster.get_node(index)["config"]).wait_for_refusal()
        assert set(Etcd(cluster).read_items()) == keys
        assert "out of node.state_directory" in error


def check_new_value(cluster, indices):
    for index in indices:
        assert cluster.connect(index).get("key", timeout=30) == b"new"


@pytest.mark.parametrize("is_current_data_back", [False, True])
def test_nodes_of_the_restored_branch_exit_after_the_partition(start_cluster, tmp_path, is_current_data_back):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(start_cluster, tmp_path)
    cluster.pause_nodes(*other_indices)
    start_fork(cluster, cut_indices)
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
    check_forked_nodes_exit(cluster, cut_indices)
    # systemd restarts them.
    cluster.restart_etcd()
    for index in cut_indices:
        with contextlib.suppress(AssertionError):  # The command fails, and reaps the daemon, if that exits at once.
            cluster.restart_nodes(index)
        wait_until(lambda index=index: "coblobd: etcd was restored" in cluster.read_log(index), f"node {index} to exit")
    check_new_value(cluster, other_indices)


@pytest.mark.parametrize("do_forked_nodes_reach_etcd", [False, True])
def test_forked_nodes_exit_after_the_current_nodes_restart(start_cluster, tmp_path, do_forked_nodes_reach_etcd):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(start_cluster, tmp_path)
    cluster.terminate_nodes(*other_indices)
    start_fork(cluster, cut_indices)
    Etcd(cluster).kill_member()
    if not do_forked_nodes_reach_etcd:
        cluster.heal_network()
        cluster.isolate_nodes(*cut_indices, target="etcd")
    replace_etcd_data(cluster, tmp_path / "current")

    cluster.restart_nodes(*other_indices)
    check_forked_nodes_exit(cluster, cut_indices)
    check_new_value(cluster, other_indices)


def test_current_nodes_that_never_read_the_restored_etcd_outlast_the_fork(start_cluster, tmp_path):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(
        start_cluster, tmp_path, is_restore_observed=False
    )
    start_fork(cluster, cut_indices)
    # The new incarnations know no etcd outage, so only a current node can identify the fork.
    cluster.terminate_nodes(*cut_indices)
    cluster.restart_nodes(*cut_indices)
    cluster.connect(cut_indices[0]).put("forked_key", b"second value", timeout=60)
    cluster.wait_until_replicated(cut_indices[0])
    cluster.pause_nodes(*cut_indices)
    Etcd(cluster).kill_member()
    replace_etcd_data(cluster, tmp_path / "current")
    cluster.resume_nodes(*other_indices)
    check_new_value(cluster, other_indices)

    cluster.heal_network()
    cluster.isolate_nodes(*cut_indices, target="etcd")
    cluster.resume_nodes(*cut_indices)
    check_forked_nodes_exit(cluster, cut_indices)
    assert cluster.get_running_indices() == sorted(other_indices)
    check_new_value(cluster, other_indices)


def test_file_from_a_fork_with_a_slow_clock_stops_no_current_node(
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
        daemon.wait_until_serving()
    # Only a branch with two records of its own can count as the earlier one.
    cluster.wait_until_replicated(late_indices[0])
    for daemon in daemons:
        daemon.process.terminate()
    for daemon in daemons:
        daemon.process.wait(60)
    Etcd(cluster).restore_data(tmp_path / "current")
    cluster.restart_nodes(*other_indices)
    check_new_value(cluster, other_indices)

    check_refusals_add_no_key(cluster, start_daemon, late_indices)
    check_new_value(cluster, other_indices)


def test_file_of_a_declared_node_stops_no_node_on_the_snapshot(start_cluster, start_daemon, tmp_path):
    cluster, late_indices, other_indices = restore_etcd_after_full_stop(start_cluster, tmp_path)
    cluster.restart_nodes(*late_indices)
    client = cluster.connect(late_indices[0])
    value = bytes(client.get("key", timeout=30))
    cluster.run_cli(late_indices[0], "declare-destroyed", *(f"node{index}" for index in other_indices), "--yes")

    check_refusals_add_no_key(cluster, start_daemon, other_indices)
    assert client.get("key", linearizable=True, timeout=30) == value
