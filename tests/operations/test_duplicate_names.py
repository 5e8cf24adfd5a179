"""A second daemon with the name of a node destroys none of that node's replicas."""

import shutil

import pytest

import coblob
from support.blob_set import RETRYABLE_READ_ERRORS
from support.daemon import check_blobs, get_saved_file, store_blobs
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.load import CheckedLoad
from support.placement import Placement
from support.polling import wait_until

INDICES = range(3)


def get_node_ids(cluster):
    return [cluster.get_status(index)["id"] for index in cluster.get_running_indices()]


def check_refusal(cluster, index, daemon):
    error = daemon.wait_for_refusal()
    assert f"node{index}" in error
    assert cluster.get_node(index)["peer_address"] in error


@pytest.mark.parametrize("has_tls", [False, True], ids=["plain", "tls"])
def test_copied_configs_of_all_members_of_a_shard_are_refused(start_cluster, start_daemon, has_tls):
    cluster = start_cluster(tls=has_tls)
    blobs = store_blobs(cluster.connect())
    node_ids = get_node_ids(cluster)
    member_indices = Placement(cluster.get_status()).shard_members[0]
    with CheckedLoad([cluster.connect(index) for index in member_indices]) as load:
        daemons = {}
        for index in member_indices:
            config_path = write_extra_config(cluster, f"node{index}")
            for pattern in ("*.crt", "*.key"):
                for path in (cluster.directory / "node0").glob(pattern):
                    shutil.copy(path, config_path.parent)
            daemons[index] = start_daemon(config_path)
        for index, daemon in daemons.items():
            check_refusal(cluster, index, daemon)
        load.wait_for_writes()
    assert get_node_ids(cluster) == node_ids
    check_blobs(cluster.connect(), blobs)


def test_cloned_machine_with_an_old_saved_file_is_refused(start_cluster, start_daemon):
    cluster = start_cluster(node_count=len(INDICES))
    store_blobs(cluster.connect(), seed=1)
    cluster.terminate_nodes(*INDICES)
    config_path = write_extra_config(cluster, "node0")
    shutil.copytree(get_saved_file(cluster, 0).parent, config_path.with_name("state"))
    contents = get_saved_file(cluster, 0).read_bytes()
    cluster.restart_nodes(*INDICES)
    blobs = store_blobs(cluster.connect(), seed=2)
    node_records = Etcd(cluster).read_items("metadata/nodes/")

    clone = start_daemon(config_path)
    check_refusal(cluster, 0, clone)
    assert clone.saved_file.read_bytes() == contents
    assert Etcd(cluster).read_items("metadata/nodes/") == node_records
    check_blobs(cluster.connect(), blobs)


def test_paused_node_is_replaced_and_exits_when_it_resumes(cluster, start_daemon):
    blobs = store_blobs(cluster.connect())
    cluster.pause_nodes(4)
    replacement = start_daemon(write_extra_config(cluster, "node4"))
    replacement.wait_until_serving()
    blobs |= store_blobs(cluster.connect(), seed=1, blob_count=100)

    cluster.resume_nodes(4)
    assert cluster.wait_for_exit_code(4) == 1
    assert get_saved_file(cluster, 4).exists()
    # A service manager starts the replaced node again.
    contents = get_saved_file(cluster, 4).read_bytes()
    assert "node4" in start_daemon(cluster.get_node(4)["config"]).wait_for_refusal()
    assert get_saved_file(cluster, 4).read_bytes() == contents
    with coblob.connect(replacement.socket) as client:
        check_blobs(client, blobs)


def test_replaced_nodes_save_the_only_replicas_and_serve_them_after_a_restart(start_cluster, start_daemon):
    cluster = start_cluster(node_count=len(INDICES))
    blobs = store_blobs(cluster.connect())
    cluster.pause_nodes(*INDICES)
    replacements = [start_daemon(write_extra_config(cluster, f"node{index}")) for index in INDICES]
    for replacement in replacements:
        replacement.wait_for_wait_reason("quorum")
    with coblob.connect(replacements[0].socket) as client, pytest.raises(coblob.Error) as read_error:
        client.get("blobs/1", timeout=1)

    cluster.resume_nodes(*INDICES)
    assert [cluster.wait_for_exit_code(index) for index in INDICES] == [1] * len(INDICES)
    assert all(get_saved_file(cluster, index).exists() for index in INDICES)
    assert read_error.errisinstance(RETRYABLE_READ_ERRORS), "the paused nodes were only silent"

    # The replacements are the voters now, and a daemon at another address needs two of them.
    for index, replacement in enumerate(replacements):
        replacement.process.terminate()
        assert replacement.process.wait(timeout=60) == 0
        cluster.restart_nodes(index)
        wait_until(lambda index=index: cluster.get_status(index)["phase"] == "serving", f"node {index} to join")
    cluster.wait_until_ready()
    cluster.wait_until_replicated()
    check_blobs(cluster.connect(), blobs)
