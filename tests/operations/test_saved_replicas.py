"""Replicas that no node can take go to disk, and only a current, intact file of the same cluster is served."""

import signal
import time

import pytest

import coblob
from support.commands import run_command
from support.daemon import (
    check_blobs,
    get_last_record_file,
    get_saved_file,
    remove_idle_spare_file,
    send_signal,
    store_blobs,
    wait_for_exit,
    wait_for_log,
)
from support.etcd import Etcd
from support.load import CheckedLoad
from support.polling import wait_until
from support.repair import check_waits_for_repair, wait_for_readiness_failure

INDICES = range(3)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=len(INDICES))


def flip_middle_bit(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)
    return contents


def wait_until_files_removed(cluster, indices):
    wait_until(lambda: not any(get_saved_file(cluster, index).exists() for index in indices), "no saved file")


def check_all_shards_lost(cluster, keys):
    shard_count = cluster.get_status()["shard_count"]
    wait_until(lambda: cluster.get_status()["lost_shard_count"] == shard_count, f"{shard_count} lost shards")
    client = cluster.connect()
    for key in keys:
        with pytest.raises(coblob.DataLostError):
            client.get(key)


@pytest.mark.parametrize("node_count", [3, 6])
def test_sigterm_to_all_nodes_and_restart_loses_nothing(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count)
    indices = range(node_count)
    client = cluster.connect()
    with CheckedLoad([cluster.connect(index) for index in indices], allow_errors=True) as load:
        for seed in range(2):
            blobs = store_blobs(client, seed)
            deleted_key, _ = blobs.popitem()
            client.delete(deleted_key)
            cluster.terminate_nodes(*indices)
            cluster.restart_nodes(*indices)
            check_blobs(client, blobs)
            with pytest.raises(coblob.NotFoundError):
                client.get(deleted_key)
            load.wait_for_writes()
    wait_until_files_removed(cluster, indices)
    cluster.wait_until_replicated()


def test_nodes_that_stop_one_by_one_return_in_the_same_order(start_cluster):
    cluster = start_cluster()
    blobs = store_blobs(cluster.connect())
    for index in range(5):
        cluster.terminate_nodes(index)
    cluster.restart_nodes(4)
    cluster.terminate_nodes(4)
    for index in range(5):
        cluster.restart_nodes(index)
    cluster.wait_until_ready()
    cluster.wait_until_replicated()
    check_blobs(cluster.connect(), blobs)


def test_time_to_live_counts_the_downtime(cluster):
    time_to_live = 6
    client = cluster.connect()
    client.put("long", b"1", ttl=3600)
    client.put("short", b"2", ttl=time_to_live)
    cluster.terminate_nodes(*INDICES)
    time.sleep(time_to_live)
    cluster.restart_nodes(*INDICES)
    cluster.wait_until_ready()
    store_blobs(client)
    assert bytes(client.get("long")) == b"1"
    with pytest.raises(coblob.NotFoundError):
        client.get("short")


def test_old_files_are_never_served(cluster):
    store_blobs(cluster.connect(), seed=1)
    cluster.terminate_nodes(*INDICES)
    old_contents = [get_saved_file(cluster, index).read_bytes() for index in INDICES]
    cluster.restart_nodes(*INDICES)
    blobs = store_blobs(cluster.connect(), seed=2)
    cluster.kill_nodes(*INDICES)
    for index in INDICES:
        get_saved_file(cluster, index).write_bytes(old_contents[index])
    cluster.restart_nodes(*INDICES)
    check_all_shards_lost(cluster, blobs)


def test_damaged_file_is_kept_and_the_other_replicas_are_used(cluster):
    blobs = store_blobs(cluster.connect())
    cluster.terminate_nodes(*INDICES)
    damaged_contents = flip_middle_bit(get_saved_file(cluster, 0))
    cluster.restart_nodes(*INDICES)
    check_blobs(cluster.connect(), blobs)
    wait_for_log(cluster, 0, "replicas.bin is damaged")
    [kept_file] = get_saved_file(cluster, 0).parent.glob("replicas.bin.damaged-*")
    assert kept_file.read_bytes() == damaged_contents
    cluster.wait_until_replicated()


def test_damage_to_all_files_gives_data_lost_until_it_is_accepted(cluster):
    blobs = store_blobs(cluster.connect())
    cluster.terminate_nodes(*INDICES)
    for index in INDICES:
        flip_middle_bit(get_saved_file(cluster, index))
    cluster.restart_nodes(*INDICES)
    check_all_shards_lost(cluster, blobs)

    cluster.run_cli(0, "accept-data-loss", "--yes")
    with pytest.raises(coblob.NotFoundError):
        cluster.connect().get("blobs/0")
    check_blobs(cluster.connect(), store_blobs(cluster.connect()))


def test_file_is_kept_when_etcd_is_empty(cluster):
    # An empty etcd assigns ID 1 again, which equals the incarnation in this node's file.
    index = min(INDICES, key=lambda index: cluster.get_status(index)["id"])
    store_blobs(cluster.connect())
    cluster.terminate_nodes(*INDICES)
    contents = get_saved_file(cluster, index).read_bytes()
    Etcd(cluster).delete_keys()

    cluster.restart_nodes(index)
    check_waits_for_repair(cluster, [index])
    cluster.terminate_nodes(index)
    assert get_saved_file(cluster, index).read_bytes() == contents


def test_file_of_another_cluster_is_kept_and_changes_no_node_record(cluster, start_cluster):
    cluster.terminate_nodes(*INDICES)
    contents = get_saved_file(cluster, 0).read_bytes()
    other_cluster = start_cluster()
    other_cluster.terminate_nodes(0)
    get_saved_file(other_cluster, 0).write_bytes(contents)
    node_records = Etcd(other_cluster).read_items("metadata/nodes/")
    assert len(node_records) == 5

    other_cluster.restart_nodes(0)
    check_waits_for_repair(other_cluster, [0], "another cluster")
    assert other_cluster.run_cli(0, "repair-etcd", check=False).returncode != 0
    other_cluster.terminate_nodes(0)
    assert get_saved_file(other_cluster, 0).read_bytes() == contents
    # A record with the file's incarnations would declare the running nodes with the same IDs ended.
    assert Etcd(other_cluster).read_items("metadata/nodes/") == node_records


@pytest.fixture
def full_disk(cluster):
    """Mount a file system without free space on the state directory of node 0, and return the file that fills it."""
    directory = get_saved_file(cluster, 0).parent
    if run_command("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", directory, check=False).returncode != 0:
        pytest.skip("mounting a tmpfs requires root")
    filler_path = directory / "filler"
    filler_path.write_bytes(bytes(16 << 20))
    yield filler_path
    run_command("umount", "--lazy", directory)


def test_full_disk_keeps_the_only_replicas_in_memory_until_space_appears(cluster, full_disk):
    blobs = store_blobs(cluster.connect())
    cluster.kill_nodes(1, 2)
    send_signal(cluster, 0, signal.SIGTERM)
    wait_for_log(cluster, 0, "replicas.bin: write: No space left on device")
    assert cluster.get_running_indices() == [0]

    full_disk.unlink()
    wait_for_exit(cluster, 0)
    cluster.restart_nodes(*INDICES)
    check_blobs(cluster.connect(), blobs)


def test_further_stop_signals_do_not_abandon_a_failing_save(cluster, full_disk):
    blobs = store_blobs(cluster.connect())
    cluster.kill_nodes(1, 2)
    send_signal(cluster, 0, signal.SIGTERM)
    wait_for_log(cluster, 0, "No space left on device")
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGQUIT):
        send_signal(cluster, 0, signal_number)
        time.sleep(0.5)
    assert cluster.get_running_indices() == [0]
    assert not get_saved_file(cluster, 0).exists()

    full_disk.unlink()
    assert cluster.wait_for_exit_code(0) == 0
    assert [path.name for path in get_saved_file(cluster, 0).parent.glob("replicas.*")] == ["replicas.bin"]
    cluster.restart_nodes(*INDICES)
    check_blobs(cluster.connect(), blobs)


def test_drained_node_does_not_exit_before_it_has_stored_its_last_position(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    etcd = Etcd(cluster)
    wait_until(get_last_record_file(cluster, 0).exists, "node 0 to store its position")
    obstacle = remove_idle_spare_file(cluster, 0)
    obstacle.mkdir()
    cluster.add_nodes()
    wait_for_readiness_failure(cluster, 0, "last-record.bin")
    etcd.back_up_data(tmp_path / "backup")
    send_signal(cluster, 0, signal.SIGTERM)
    wait_for_log(cluster, 0, "the save is retried")
    assert 0 in cluster.get_running_indices()

    obstacle.rmdir()
    assert cluster.wait_for_exit_code(0) == 0
    assert not get_saved_file(cluster, 0).exists()
    etcd.restore_data(tmp_path / "backup")
    cluster.restart_nodes(0)
    check_waits_for_repair(cluster, [0], "restored from an older state")
