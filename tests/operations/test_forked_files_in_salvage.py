"""After a rebuild that reports a loss, the salvage takes no replica of a node that ran on a restored etcd."""

import shutil

import pytest

import coblob
from support.commands import BINARY_DIRECTORY, run_command
from support.daemon import get_saved_file
from support.etcd import Etcd
from support.forked_cluster import replace_etcd_data, restore_etcd_during_partition, start_fork
from support.polling import wait_until
from support.rebuild import export_all_records


def restore_records_in_etcd_namespace(cluster, *arguments):
    """The address of etcd exists only in the cluster's network namespaces."""
    [etcd_process] = cluster.read_description()["etcd"]
    command = [BINARY_DIRECTORY / "coblobd", "--config", cluster.get_node(0)["config"], "--restore-records", *arguments]
    run_command("nsenter", "--net", f"--target={etcd_process['pid']}", *command)


def move_refused_file(cluster, index, output_directory):
    """Check that the node refuses to start and keeps its saved file, and then follow the advice of the error."""
    # The exit code depends on whether the command reaches the socket before the daemon exits.
    cluster.run_dev("restart", f"--node={index}", check=False)
    wait_until(lambda: index not in cluster.get_running_indices(), f"node {index} to refuse its saved file")
    assert "in the files from which etcd was rebuilt" in cluster.read_log(index)
    shutil.move(get_saved_file(cluster, index), output_directory / f"node{index}.bin")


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
    for index in cut_indices:
        move_refused_file(cluster, index, tmp_path)
    for indices in (cut_indices, other_indices):  # One of the first nodes becomes the owner.
        cluster.restart_nodes(*indices)
        for index in indices:
            wait_until(lambda index=index: cluster.get_status(index)["phase"] == "serving", f"node {index} to join")
    for index in range(6):
        wait_until(lambda index=index: cluster.get_status(index)["responsive_node_count"] == 6, "six responsive nodes")
    with pytest.raises(coblob.DataLostError):
        cluster.connect(other_indices[0]).get("key", timeout=60)
    cluster.run_cli(other_indices[0], "accept-data-loss", "--yes", "--timeout=60s")

    assert cluster.connect(other_indices[0]).get("key", timeout=30) == b"new"
