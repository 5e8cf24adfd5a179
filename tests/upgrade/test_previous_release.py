"""Daemons of the current build and of the previous release in one cluster. scripts/build-previous-release builds it."""

import contextlib
import re
import signal
import struct
import subprocess

import pytest

import coblob
from support.cli_blobs import get_blob, make_value, put_blob
from support.cluster import pause_process
from support.commands import BINARY_DIRECTORY, PREVIOUS_BINARY_DIRECTORY, require_previous_release
from support.daemon import check_blobs, get_saved_file
from support.daemon_process import copy_config, write_extra_config
from support.etcd import MAX_EPOCH, Etcd, encode_shard_record
from support.placement import Placement
from support.polling import wait_until
from support.repair import restart_and_repair

PREVIOUS_PEER_VERSION = 5
PEER_VERSION = 6

pytestmark = require_previous_release


def store_cli_blobs(cluster, generation=0, blob_count=40):
    """Return {key: (version, value)}."""
    sizes = [300_000, *range(blob_count - 1)]
    values = {f"blobs/{index}": make_value(index, size, generation) for index, size in enumerate(sizes)}
    return {key: (put_blob(cluster, 0, key, value), value) for key, value in values.items()}


def check_cli_blobs(cluster, index, expected_blobs):
    for key, expected_blob in expected_blobs.items():
        assert get_blob(cluster, index, key) == expected_blob, key


def check_version_refusal(cluster, start_daemon, config_path):
    node_records = Etcd(cluster).read_items("metadata/nodes/")
    error = start_daemon(config_path).wait_for_refusal()
    assert {str(PREVIOUS_PEER_VERSION), str(PEER_VERSION)} <= set(re.findall(r"version (\d+)", error)), error
    assert Etcd(cluster).read_items("metadata/nodes/") == node_records


def select_current_binaries(cluster):
    """Make `coblob dev restart` start the current build."""
    cluster.select_daemon(BINARY_DIRECTORY)
    cluster.binary_directory = BINARY_DIRECTORY


@pytest.mark.parametrize("name", ["new", "drained", "crashed", "running"])
def test_current_daemon_is_refused_and_harms_nothing(start_cluster, start_daemon, name):
    cluster = start_cluster(PREVIOUS_BINARY_DIRECTORY)
    blobs = store_cli_blobs(cluster)
    if name == "drained":
        cluster.terminate_nodes(4)
    elif name == "crashed":
        cluster.kill_nodes(4)
    node_ids = {index: cluster.get_status(index)["id"] for index in cluster.get_running_indices()}

    if 4 in node_ids:
        config_path = write_extra_config(cluster, "extra" if name == "new" else "node4")
    else:
        config_path = cluster.get_node(4)["config"]
    check_version_refusal(cluster, start_daemon, config_path)

    if 4 not in node_ids:
        cluster.restart_nodes(4)
    check_cli_blobs(cluster, 4, blobs)
    check_cli_blobs(cluster, 1, store_cli_blobs(cluster, generation=1))
    assert {index: cluster.get_status(index)["id"] for index in node_ids} == node_ids


def test_refused_rolling_upgrade_keeps_the_saved_file_for_the_previous_release(start_cluster, start_daemon):
    cluster = start_cluster(PREVIOUS_BINARY_DIRECTORY, node_count=3)
    blobs = store_cli_blobs(cluster)
    cluster.terminate_nodes(0)
    contents = get_saved_file(cluster, 0).read_bytes()
    check_version_refusal(cluster, start_daemon, cluster.get_node(0)["config"])
    assert get_saved_file(cluster, 0).read_bytes() == contents
    cluster.restart_nodes(0)
    cluster.wait_until_replicated()
    check_cli_blobs(cluster, 0, blobs)


def test_upgrade_by_a_full_stop_keeps_the_blobs_also_through_a_repair(start_cluster):
    cluster = start_cluster(PREVIOUS_BINARY_DIRECTORY)
    indices = range(5)
    blobs = store_cli_blobs(cluster, blob_count=100)
    cluster.terminate_nodes(*indices)
    select_current_binaries(cluster)
    cluster.restart_nodes(*indices)
    check_blobs(cluster.connect(timeout=60), blobs)
    cluster.terminate_nodes(*indices)
    restart_and_repair(cluster, indices)
    check_blobs(cluster.connect(indices[-1], timeout=60), blobs)


def test_nodes_that_start_after_the_deletion_of_departed_nodes_use_their_files(start_cluster):
    cluster = start_cluster(PREVIOUS_BINARY_DIRECTORY, node_count=7)
    blobs = store_cli_blobs(cluster)
    early_indices, saving_index, drained_index = range(5), 5, 6
    cluster.terminate_nodes(drained_index)
    cluster.wait_until_replicated()
    cluster.terminate_nodes(*early_indices, saving_index)
    assert get_saved_file(cluster, saving_index).exists()
    select_current_binaries(cluster)
    for index in early_indices:
        config_path = copy_config(cluster, index, {"protocol.departed_node_retention": "1s"})
        config_path.replace(cluster.get_node(index)["config"])
    cluster.restart_nodes(*early_indices)
    wait_until(lambda: not Etcd(cluster).read_items(f"metadata/nodes/node{drained_index}"), "the deletion")
    cluster.restart_nodes(saving_index, drained_index)
    cluster.wait_until_ready()
    check_blobs(cluster.connect(saving_index, timeout=60), blobs)


def test_worker_with_the_previous_library_keeps_running_through_the_upgrade(start_cluster):
    cluster = start_cluster(PREVIOUS_BINARY_DIRECTORY, node_count=3)
    put_blob(cluster, 0, "key", b"before")
    command = [PREVIOUS_BINARY_DIRECTORY / "coblob", "watch", "key", "--count=2", "--timeout=60"]
    with subprocess.Popen(command, env=cluster.make_environment(1), stdout=subprocess.PIPE) as worker:
        try:
            assert b"before" in worker.stdout.readline()
            cluster.terminate_nodes(0, 1, 2)
            select_current_binaries(cluster)
            cluster.restart_nodes(0, 1, 2)
            cluster.wait_until_ready()
            put_blob(cluster, 0, "key", b"after")
            assert b"after" in worker.stdout.readline()
            assert worker.wait(60) == 0
        finally:
            worker.kill()


def test_one_release_exits_if_both_start_together(start_cluster, start_daemon):
    cluster = start_cluster(PREVIOUS_BINARY_DIRECTORY, node_count=3)
    cluster.terminate_nodes(0, 1, 2)
    pause_process(cluster.read_description()["etcd"][0]["pid"])
    previous_daemon = start_daemon(cluster.get_node(0)["config"], executable=PREVIOUS_BINARY_DIRECTORY / "coblobd")
    daemons = [previous_daemon, start_daemon(cluster.get_node(1)["config"])]
    wait_until(lambda: all("loaded" in daemon.read_log() for daemon in daemons), "both daemons to wait for etcd")
    cluster.signal_etcd(signal.SIGCONT)
    exited_daemon = wait_until(
        lambda: next((daemon for daemon in daemons if daemon.process.poll() is not None), None), "one daemon to exit"
    )
    error = exited_daemon.wait_for_refusal()
    # The previous release can instead report that the upgrade has changed etcd.
    if not (exited_daemon is previous_daemon and "does not hold the data on which a node started" in error):
        assert len(set(re.findall(r"version (\d+)", error))) == 2, error
    daemons.remove(exited_daemon)
    wait_until(lambda: "started with ID" in daemons[0].read_log(), "the other daemon to start")
    assert daemons[0].process.poll() is None


def test_last_epoch_never_wraps_a_version(start_cluster):
    """Only the previous release accepts a record that a test stores, so the cluster starts with it."""
    cluster = start_cluster(PREVIOUS_BINARY_DIRECTORY)
    etcd = Etcd(cluster)
    placement = Placement(cluster.get_status())
    owner_index, _, backup_index = placement.shard_members[0]
    keys = placement.find_shard_keys(0, 4)
    versions = {key: put_blob(cluster, owner_index, key, b"old") for key in keys}
    member_ids = cluster.get_status()["shards"][0]["members"]
    etcd.kill_member()
    cluster.terminate_nodes(*range(5))
    etcd.restart_member()
    etcd.put_value("metadata/shards/0", encode_shard_record(MAX_EPOCH - 1, member_ids))
    select_current_binaries(cluster)
    # Replacing the members takes two epochs: one for the new ones and one when they are complete.
    cluster.restart_nodes(*set(range(5)) - {backup_index})

    def are_other_shards_replicated():
        status = cluster.get_status(owner_index)
        shards = status["shards"][1:]
        return status["responsive_node_count"] == 4 and not any(shard["is_under_replicated"] for shard in shards)

    wait_until(are_other_shards_replicated, "three copies of the other shards", timeout=60)
    client = cluster.connect(owner_index)
    for key in keys:
        with contextlib.suppress(coblob.UnavailableError, coblob.OutcomeUnknownError):
            assert client.put(key, b"new", timeout=0.5) > versions[key]
    assert MAX_EPOCH - 1 <= struct.unpack_from("<I", etcd.read_record("shards/0"), 1)[0] <= MAX_EPOCH
