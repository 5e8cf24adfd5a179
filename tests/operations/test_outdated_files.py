"""A rebuild of etcd reports the loss of each shard that three crashed nodes may have written after the last save."""

import re
import shutil
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
from support.cluster import pause_process
from support.daemon import check_blobs, get_saved_file, store_blobs, wait_for_log
from support.etcd import Etcd
from support.forked_cluster import restore_etcd_after_full_stop
from support.placement import Placement
from support.polling import wait_until
from support.rebuild import crash_after_false_declaration, export_all_records, rebuild_etcd, run_record_command

VERSION_SEQUENCE_BITS = 40
# After a restart or an accepted loss, a shard waits for both leases.
SETTINGS = {"protocol.rebalance_delay": "1s", "cluster.cache_lease": "250ms", "cluster.ownership_lease": "1s"}


def rebuild_with_missing_nodes_declared(cluster):
    """Export the records of all nodes, and declare only those that the restore names as missing."""
    paths = export_all_records(cluster)
    Etcd(cluster).delete_keys()
    result = run_record_command(cluster, 0, "--restore-records", *paths, check=False)
    if result.returncode != 0:
        names = re.search(r"are missing: ([^.]*)\.", result.stderr)[1].split()
        result = run_record_command(cluster, 0, "--restore-records", *paths, "--destroyed", *names)
    return result.stdout


def add_and_drain_node(cluster):
    [index] = cluster.add_nodes()
    cluster.wait_until_ready()
    wait_until(lambda: cluster.get_status(2)["node_count"] == 4, "node 2 to learn of the start")
    cluster.terminate_nodes(index)
    assert not get_saved_file(cluster, index).exists()
    wait_until(lambda: cluster.get_status(2)["node_count"] == 3, "node 2 to learn of the stop")


def overwrite_blobs_and_crash(cluster, *indices):
    blobs = store_blobs(cluster.connect(indices[0], timeout=30), seed=2)
    cluster.kill_nodes(*indices)
    return blobs


def check_loss_and_salvage(cluster, indices, old_blobs, new_blobs):
    cluster.restart_nodes(*indices)
    client = cluster.connect(indices[-1], timeout=30)
    for key in new_blobs:
        with pytest.raises(coblob.DataLostError):
            client.get(key)
    cluster.run_cli(indices[-1], "accept-data-loss", "--yes", "--timeout=60s")
    salvaged_keys = [entry.key for entry in client.list()]
    assert salvaged_keys
    for key in salvaged_keys:
        view = client.get(key)
        assert bytes(view) == old_blobs[key][1]
        assert view.version > new_blobs[key][0]


@pytest.mark.parametrize("returning_indices", [[], [0, 1, 2]])
def test_file_of_an_earlier_etcd_outage(start_cluster, returning_indices):
    cluster = start_cluster(node_count=4, settings=SETTINGS | {"protocol.drain_timeout": "1s"})
    etcd = Etcd(cluster)
    old_blobs = store_blobs(cluster.connect(), seed=1)
    etcd.kill_member()
    cluster.terminate_nodes(0, 1, 2, 3)
    etcd.restart_member()
    old_files = {index: get_saved_file(cluster, index).read_bytes() for index in returning_indices}
    cluster.restart_nodes(0, 1, 2)
    new_blobs = overwrite_blobs_and_crash(cluster, 0, 1, 2)
    rebuild_etcd(cluster)
    # As if these nodes had been unreachable, and had crashed before they removed their files.
    for index, content in old_files.items():
        get_saved_file(cluster, index).write_bytes(content)
    check_loss_and_salvage(cluster, range(4), old_blobs, new_blobs)


# The first declares each node without a saved file and uses no last start, as after the loss of those disks.
@pytest.mark.parametrize("rebuild", [rebuild_etcd, rebuild_with_missing_nodes_declared])
@pytest.mark.parametrize("unknown_start", ["return_from_drain", "new_node"])
def test_file_lacks_the_start_of_a_crashed_node(start_cluster, rebuild, unknown_start):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    old_blobs = store_blobs(cluster.connect(), seed=1)
    if unknown_start == "return_from_drain":
        add_and_drain_node(cluster)
    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1)
    if unknown_start == "return_from_drain":
        cluster.restart_nodes(3)
    else:
        cluster.add_nodes()
    cluster.wait_until_replicated()
    wait_until(lambda: not any(get_saved_file(cluster, index).exists() for index in (0, 1)), "the removal of the files")
    new_blobs = overwrite_blobs_and_crash(cluster, 0, 1, 3)
    assert "accept-data-loss" in rebuild(cluster)
    check_loss_and_salvage(cluster, range(4), old_blobs, new_blobs)


def test_crashed_nodes_left_the_files_that_they_had_loaded(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    old_blobs = store_blobs(cluster.connect(), seed=1)
    cluster.terminate_nodes(0, 1, 2)
    for index in range(3):
        shutil.copy(get_saved_file(cluster, index), tmp_path / str(index))
    cluster.restart_nodes(0, 1, 2)
    new_blobs = overwrite_blobs_and_crash(cluster, 0, 1, 2)
    # As after a crash before the last shard had three copies again.
    for index in range(3):
        shutil.copy(tmp_path / str(index), get_saved_file(cluster, index))
    rebuild_with_missing_nodes_declared(cluster)
    check_loss_and_salvage(cluster, range(3), old_blobs, new_blobs)


def test_second_rebuild_repeats_no_version_of_the_first(start_cluster):
    cluster = start_cluster(
        node_count=5, settings=SETTINGS | {"cluster.shard_count": 1, "protocol.drain_timeout": "1s"}
    )
    etcd = Etcd(cluster)
    indices = Placement(cluster.get_status()).shard_members[0]
    etcd.kill_member()
    cluster.terminate_nodes(*range(5))
    etcd.restart_member()
    rebuild_etcd(cluster)
    record_file = get_saved_file(cluster, indices[0]).with_name("last-record.bin")
    record_file.unlink(missing_ok=True)
    cluster.restart_nodes(*indices)
    version = cluster.connect(indices[0]).put("key", b"value", timeout=60)
    wait_until(record_file.exists, "the node to store its start")
    cluster.kill_nodes(*indices)

    rebuild_with_missing_nodes_declared(cluster)
    epoch = struct.unpack_from("<I", etcd.read_value("metadata/shards/0"), 1)[0]
    assert epoch > (version >> VERSION_SEQUENCE_BITS) + 1000


def test_crashed_nodes_know_that_the_saved_nodes_were_declared(start_cluster):
    cluster, member_indices = crash_after_false_declaration(start_cluster)
    assert "1 shards are lost" in rebuild_with_missing_nodes_declared(cluster)
    cluster.restart_nodes(*member_indices)
    with pytest.raises(coblob.DataLostError):
        cluster.connect(member_indices[0]).get("key", timeout=60)


@pytest.mark.parametrize("is_second_rebuild", [False, True])
def test_declared_node_whose_start_no_file_knows_exits(start_cluster, is_second_rebuild):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    cluster.terminate_nodes(0, 1, 2)
    paths = export_all_records(cluster)
    if is_second_rebuild:
        rebuild_etcd(cluster)
    [index] = cluster.add_nodes()
    wait_until(lambda: cluster.get_status(index)["phase"] == "serving", "the node to join")
    Etcd(cluster).delete_keys()
    result = run_record_command(cluster, 0, "--restore-records", *paths, "--destroyed", f"node{index}")
    assert f"No file knows node node{index}" in result.stdout
    assert cluster.wait_for_exit_code(index) == 1
    assert "etcd was rebuilt" in cluster.read_log(index)


def test_rebuild_instead_of_an_old_snapshot_serves_no_old_value(start_cluster, tmp_path):
    cluster, late_indices, other_indices = restore_etcd_after_full_stop(start_cluster, tmp_path)
    assert "accept-data-loss" not in rebuild_with_missing_nodes_declared(cluster)
    cluster.restart_nodes(*late_indices)
    client = cluster.connect(late_indices[0])
    with pytest.raises((coblob.UnavailableError, coblob.TimeoutError)):
        client.get("key", timeout=3)
    cluster.restart_nodes(*other_indices)
    assert client.get("key", timeout=60) == b"new"


def test_export_reads_the_file_of_a_save_that_lacks_its_last_rename(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    cluster.terminate_nodes(0, 1, 2)
    for path in (get_saved_file(cluster, index) for index in range(3)):
        path.rename(path.with_suffix(".new"))
    assert "from 3 files" in rebuild_with_missing_nodes_declared(cluster)
    cluster.restart_nodes(0, 1, 2)
    check_blobs(cluster.connect(timeout=30), blobs)


def test_two_crashes_and_a_drained_node_lose_nothing(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    blobs = store_blobs(cluster.connect())
    add_and_drain_node(cluster)
    Etcd(cluster).kill_member()
    cluster.kill_nodes(0, 1)
    cluster.terminate_nodes(2)
    Etcd(cluster).restart_member()
    assert "accept-data-loss" not in rebuild_with_missing_nodes_declared(cluster)
    cluster.restart_nodes(0, 1, 2, 3)
    check_blobs(cluster.connect(timeout=30), blobs)


def test_acceptance_outlasts_a_node_that_is_silent_during_the_salvage(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS | {"cluster.shard_count": 1})
    store_blobs(cluster.connect(), blob_count=10)
    cluster.terminate_nodes(0, 1, 2)
    for index in (1, 2):
        get_saved_file(cluster, index).unlink()
    paths = export_all_records(cluster)
    Etcd(cluster).delete_keys()
    run_record_command(cluster, 0, "--restore-records", *paths, "--destroyed", "node1", "node2", "joined_later")
    cluster.restart_nodes(0, 1, 2)

    # The changes of members need etcd, so they must end before it is paused.
    def is_loss_stable():
        epoch = cluster.get_status()["shards"][0]["epoch"]
        time.sleep(0.5)
        status = cluster.get_status()
        [shard] = status["shards"]
        return shard["epoch"] == epoch and len(shard["members"]) == 3 and status["lost_shard_count"] == 1

    wait_until(lambda: cluster.get_status()["lost_shard_count"] == 1, "a lost shard")
    wait_until(is_loss_stable, "a lost shard with three members")
    pause_process(cluster.read_description()["etcd"][0]["pid"])
    with ThreadPoolExecutor() as executor:
        acceptance = executor.submit(cluster.run_cli, 0, "accept-data-loss", "--yes", "--timeout=60s", text=True)
        wait_for_log(cluster, 0, "an operator accepted the loss")
        cluster.pause_nodes(1)
        wait_until(lambda: cluster.get_status()["awaited_nodes"], "an awaited node")
        # The command repeats its request every 100 ms.
        time.sleep(0.5)
        cluster.resume_nodes(1)
        cluster.signal_etcd(signal.SIGCONT)
        assert 'salvaged from "node0"' in acceptance.result().stdout
