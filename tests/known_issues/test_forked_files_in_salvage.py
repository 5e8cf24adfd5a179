"""After a rebuild that reports a loss, the salvage can take the replica of a node that ran on a restored etcd."""

import pytest

import coblob
from support.commands import BINARY_DIRECTORY, run_command
from support.etcd import Etcd
from support.forked_cluster import replace_etcd_data, restore_etcd_during_partition, start_fork
from support.known_issues import KnownIssueError, expect_known_issue
from support.polling import wait_until
from support.rebuild import export_all_records


def restore_records_in_etcd_namespace(cluster, *arguments):
    """The address of etcd exists only in the cluster's network namespaces."""
    [etcd_process] = cluster.read_description()["etcd"]
    command = [BINARY_DIRECTORY / "coblobd", "--config", cluster.get_node(0)["config"], "--restore-records", *arguments]
    run_command("nsenter", "--net", f"--target={etcd_process['pid']}", *command)


@expect_known_issue("the rebuilt record of a lost shard has only new members, so it can follow that of any file")
def test_salvage_prefers_the_current_replicas(start_cluster, tmp_path):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(start_cluster, tmp_path)
    cluster.pause_nodes(*other_indices)
    start_fork(cluster, cut_indices)
    client = cluster.connect(cut_indices[0])
    for _ in range(20):  # The forked log must be the longer one.
        client.put("forked_key", b"value", timeout=60)
    Etcd(cluster).kill_member()
    cluster.kill_nodes(other_indices[2])
    cluster.terminate_nodes(*cut_indices)
    cluster.resume_nodes(*other_indices[:2])
    cluster.terminate_nodes(*other_indices[:2])
    cluster.heal_network()

    current_names = [f"node{index}" for index in other_indices]
    paths = [path for path in export_all_records(cluster) if path.stem in current_names]
    (tmp_path / "empty").mkdir(mode=0o700)
    replace_etcd_data(cluster, tmp_path / "empty")
    destroyed_names = [f"node{index}" for index in [*cut_indices, other_indices[2]]]
    restore_records_in_etcd_namespace(cluster, *paths, "--destroyed", *destroyed_names)
    for indices in (cut_indices, other_indices):  # One of the first nodes becomes the owner.
        cluster.restart_nodes(*indices)
        for index in indices:
            wait_until(lambda index=index: cluster.get_status(index)["phase"] == "serving", f"node {index} to join")
    for index in range(6):
        wait_until(lambda index=index: cluster.get_status(index)["responsive_node_count"] == 6, "six responsive nodes")
    with pytest.raises(coblob.DataLostError):
        cluster.connect(other_indices[0]).get("key", timeout=60)
    cluster.run_cli(other_indices[0], "accept-data-loss", "--yes", "--timeout=60s")

    value = bytes(cluster.connect(other_indices[0]).get("key", timeout=30))
    if value == b"old":
        raise KnownIssueError("the salvage took the forked value, although two current files have a newer one")
    assert value == b"new"
