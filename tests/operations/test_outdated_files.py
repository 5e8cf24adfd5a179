"""Saved files that may lack later writes repair etcd only with --force, after which every shard reports a loss."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import pause_process
from support.daemon import (
    check_blobs,
    get_last_record_file,
    get_saved_file,
    remove_last_records,
    store_blobs,
    wait_for_log,
)
from support.etcd import Etcd
from support.forked_cluster import restore_etcd_after_full_stop
from support.placement import Placement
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
    restart_without_voters,
    start_on_emptied_etcd,
)

# After a restart or an accepted loss, a shard waits for both leases.
SETTINGS = {
    "protocol.rebalance_delay": "1s",
    "protocol.drain_timeout": "1s",
    "cluster.cache_lease": "250ms",
    "cluster.ownership_lease": "1s",
}


def add_and_drain_node(cluster):
    [index] = cluster.add_nodes()
    cluster.wait_until_ready()
    wait_until(lambda: cluster.get_status(2)["node_count"] == 4, "node 2 to learn of the start")
    cluster.terminate_nodes(index)
    assert not get_saved_file(cluster, index).exists()
    wait_until(lambda: cluster.get_status(2)["node_count"] == 3, "node 2 to learn of the stop")


def stop_without_etcd(cluster, saved_indices, crashed_indices=()):
    etcd = Etcd(cluster)
    etcd.kill_member()
    if crashed_indices:
        cluster.kill_nodes(*crashed_indices)
    cluster.terminate_nodes(*saved_indices)
    etcd.restart_member()


def overwrite_blobs_and_crash(cluster, *indices):
    blobs = store_blobs(cluster.connect(indices[0], timeout=30), seed=2)
    wait_until(lambda: not any(get_saved_file(cluster, index).exists() for index in indices), "no loaded file")
    cluster.kill_nodes(*indices)
    return blobs


def check_loss_and_salvage(cluster, index, old_blobs, new_blobs):
    accept_loss(cluster, index, new_blobs)
    client = cluster.connect(index, timeout=30)
    salvaged_keys = [entry.key for entry in client.list()]
    assert salvaged_keys
    for key in salvaged_keys:
        view = client.get(key)
        assert bytes(view) == old_blobs[key][1]
        assert view.version > new_blobs[key][0]


@pytest.mark.parametrize("returning_indices", [[], [0, 1, 2]])
def test_file_of_an_earlier_etcd_outage(start_cluster, returning_indices):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    old_blobs = store_blobs(cluster.connect(), seed=1)
    stop_without_etcd(cluster, range(4))
    old_files = {index: get_saved_file(cluster, index).read_bytes() for index in returning_indices}
    restart_without_voters(cluster, [0, 1, 2], absent_indices=[3])
    new_blobs = overwrite_blobs_and_crash(cluster, 0, 1, 2)
    start_on_emptied_etcd(cluster, [3])
    force_repair(cluster, 3, absent_indices=[0, 1, 2])
    # As if these nodes had been unreachable, and had crashed before they removed their files.
    for index, content in old_files.items():
        get_saved_file(cluster, index).write_bytes(content)
    cluster.restart_nodes(0, 1, 2)
    check_loss_and_salvage(cluster, 3, old_blobs, new_blobs)


@pytest.mark.parametrize("are_disks_lost", [False, True])
@pytest.mark.parametrize("unknown_start", ["return_from_drain", "new_node"])
def test_file_lacks_the_start_of_a_crashed_node(start_cluster, are_disks_lost, unknown_start):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    old_blobs = store_blobs(cluster.connect(), seed=1)
    if unknown_start == "return_from_drain":
        add_and_drain_node(cluster)
    cluster.terminate_nodes(0, 1, 2)
    restart_without_voters(cluster, [0, 1], absent_indices=[2])
    if unknown_start == "return_from_drain":
        cluster.restart_nodes(3)
    else:
        cluster.add_nodes()
    cluster.wait_until_replicated()
    new_blobs = overwrite_blobs_and_crash(cluster, 0, 1, 3)
    if are_disks_lost:
        remove_last_records(cluster, 0, 1, 3)
    start_on_emptied_etcd(cluster, range(4))
    force_repair(cluster, 2)
    check_loss_and_salvage(cluster, 3, old_blobs, new_blobs)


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
    start_on_emptied_etcd(cluster, range(3))
    force_repair(cluster)
    check_loss_and_salvage(cluster, 2, old_blobs, new_blobs)


def test_second_forced_repair_repeats_no_version_of_the_first(start_cluster):
    cluster = start_cluster(node_count=5, settings=SETTINGS | {"cluster.shard_count": 1})
    indices = Placement(cluster.get_status()).shard_members[0]
    other_indices = sorted(set(range(5)) - set(indices))
    stop_without_etcd(cluster, range(5))
    start_on_emptied_etcd(cluster, indices)
    force_repair(cluster, indices[0], other_indices)
    accept_loss(cluster, indices[0], ["key"])
    version = cluster.connect(indices[0]).put("key", b"value", timeout=60)
    wait_until(lambda: not any(get_saved_file(cluster, index).exists() for index in indices), "no loaded file")
    assert get_last_record_file(cluster, indices[0]).exists()
    cluster.kill_nodes(*indices)

    start_on_emptied_etcd(cluster, range(5))
    force_repair(cluster, other_indices[0])
    accept_loss(cluster, other_indices[0], ["key"])
    assert cluster.connect(other_indices[0]).put("key", b"other value", timeout=60) > version


@pytest.mark.parametrize("do_crashed_nodes_start", [False, True])
def test_files_of_falsely_declared_nodes_serve_no_old_value(start_cluster, do_crashed_nodes_start):
    settings = {"cluster.shard_count": 1, "protocol.drain_timeout": "1s", "protocol.rebalance_delay": "600s"}
    cluster = start_cluster(node_count=6, settings=settings)
    cluster.connect().put("key", b"old", timeout=60)
    member_indices = Placement(cluster.get_status()).shard_members[0]
    other_indices = sorted(set(range(6)) - set(member_indices))
    stop_without_etcd(cluster, member_indices, other_indices)
    restart_without_voters(cluster, other_indices, member_indices)
    accept_loss(cluster, other_indices[0], ["key"])
    cluster.connect(other_indices[0]).put("key", b"new", timeout=60)
    cluster.kill_nodes(*other_indices)

    start_on_emptied_etcd(cluster, range(6) if do_crashed_nodes_start else member_indices)
    check_repair_needs_force(cluster, member_indices[0])
    check_unavailable(cluster.connect(member_indices[0]), "key")
    force_repair(cluster, member_indices[0], [] if do_crashed_nodes_start else other_indices)
    accept_loss(cluster, member_indices[0], ["key"])


@pytest.mark.parametrize("clock_offset", [None, 0, 3600], ids=["first_repair", "second_repair", "fast_clock"])
def test_node_whose_start_no_file_knows_joins_the_repaired_cluster(start_cluster, preload_library, clock_offset):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    cluster.terminate_nodes(0, 1, 2)
    if clock_offset is not None:
        restart_and_repair(cluster, range(3), preload_library.make_wall_clock_environment(clock_offset))
        cluster.wait_until_ready()
        cluster.terminate_nodes(0, 1, 2)
    [index] = cluster.add_nodes()
    wait_until(lambda: Etcd(cluster).read_record(f"nodes/node{index}"), "the node to register")
    check_unavailable(cluster.connect(index), "blobs/0", timeout=1)
    restart_and_repair(cluster, range(3))
    cluster.wait_until_ready()
    check_blobs(cluster.connect(index, timeout=60), blobs)
    assert len({cluster.get_status(index)["id"] for index in range(4)}) == 4


def test_repair_instead_of_an_old_snapshot_serves_no_old_value(start_cluster, tmp_path):
    cluster, late_indices, other_indices = restore_etcd_after_full_stop(start_cluster, tmp_path)
    start_on_emptied_etcd(cluster, late_indices)
    check_repair_needs_force(cluster, late_indices[0])
    client = cluster.connect(late_indices[0])
    check_unavailable(client, "key")
    cluster.restart_nodes(*other_indices)
    check_waits_for_repair(cluster, other_indices)
    repair_etcd(cluster, late_indices[0])
    assert client.get("key", timeout=60) == b"new"


def test_repair_uses_the_file_of_a_save_that_lacks_its_last_rename(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    cluster.terminate_nodes(0, 1, 2)
    for path in (get_saved_file(cluster, index) for index in range(3)):
        path.rename(path.with_suffix(".new"))
    restart_and_repair(cluster, range(3))
    check_blobs(cluster.connect(timeout=30), blobs)


def test_salvage_after_two_crashes_and_a_drained_node_keeps_every_value(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    blobs = store_blobs(cluster.connect())
    add_and_drain_node(cluster)
    stop_without_etcd(cluster, [2], crashed_indices=[0, 1])
    start_on_emptied_etcd(cluster, range(4))
    force_repair(cluster, 2)
    check_salvage(cluster, 0, blobs)


def test_acceptance_outlasts_a_node_that_is_silent_during_the_salvage(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS | {"cluster.shard_count": 1})
    store_blobs(cluster.connect(), blob_count=10)
    cluster.terminate_nodes(0, 1, 2)
    for index in (1, 2):
        get_saved_file(cluster, index).unlink()
    start_on_emptied_etcd(cluster, range(3))
    force_repair(cluster)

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
        wait_for_log(cluster, 0, 'an operator runs "accept_data_loss"')
        cluster.pause_nodes(1)
        wait_until(lambda: cluster.get_status()["awaited_nodes"], "an awaited node")
        # The command repeats its request every 100 ms.
        time.sleep(0.5)
        cluster.resume_nodes(1)
        cluster.signal_etcd(signal.SIGCONT)
        assert 'salvaged from "node0"' in acceptance.result().stdout
