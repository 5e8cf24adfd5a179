"""Nodes that took over a shard on a restored etcd exit when they meet the nodes that have the lost records."""

import contextlib

import pytest

from support.daemon import wait_for_log
from support.etcd import Etcd
from support.forked_cluster import replace_etcd_data, start_forked_cluster
from support.polling import wait_until


@pytest.mark.parametrize("is_current_data_back", [False, True])
def test_nodes_of_the_restored_branch_exit_after_the_partition(start_cluster, tmp_path, is_current_data_back):
    cluster, cut_indices, other_indices = start_forked_cluster(start_cluster, tmp_path)
    cluster.connect(cut_indices[0]).put("forked_key", b"value", timeout=60)
    cluster.wait_until_replicated(cut_indices[0])
    for index in other_indices:
        wait_until(lambda index=index: cluster.get_status(index)["record_problem"], f"node {index} to refuse etcd")
    if is_current_data_back:
        Etcd(cluster).kill_member()
        replace_etcd_data(cluster, tmp_path / "current")
        for index in other_indices:
            wait_for_log(cluster, index, "etcd has the current records again")

    cluster.heal_network()
    for index in cut_indices:
        assert cluster.wait_for_exit_code(index) == 1
        assert "has followed an etcd that was restored" in cluster.read_log(index)
    # systemd restarts them.
    for index in cut_indices:
        with contextlib.suppress(AssertionError):
            cluster.restart_nodes(index)
        assert cluster.wait_for_exit_code(index) == 1
    for index in other_indices:
        assert cluster.connect(index).get("key", timeout=30) == b"new"
