"""The calls and procedures of docs/persistence.md, on disks that work."""

import asyncio
import ctypes
import shutil

import pytest

import coblob
import coblob.asyncio
from support.commands import BINARY_DIRECTORY
from support.daemon import check_blobs, get_saved_file, run_failing_daemon, store_blobs
from support.etcd import Etcd
from support.persistence import (
    SETTINGS,
    accept_loss,
    confirm_new_log,
    get_log_directory,
    kill_and_recover,
    wait_for_checkpoints,
    wait_for_loss,
)
from support.polling import wait_until

INDICES = range(3)
# Only a durable write or a sync reaches the disks before a test kills the nodes.
RARE_FLUSH_SETTINGS = SETTINGS | {"persistence.flush_interval": "5m", "persistence.max_lag": "20m"}


class WriteOptions(ctypes.Structure):
    _fields_ = [
        ("if_version", ctypes.c_void_p),
        ("if_absent", ctypes.c_bool),
        ("ttl_ns", ctypes.c_uint64),
        ("timeout_ns", ctypes.c_uint64),
        ("durable", ctypes.c_bool),
    ]


def put_through_c(cluster, key, function_name="coblob_put_v2"):
    """Return the statuses of a durable put and of a sync."""
    library = ctypes.CDLL(str(BINARY_DIRECTORY.parent / "lib" / "libcoblob.so"))
    client = ctypes.c_void_p()
    assert library.coblob_connect(cluster.get_socket(0).encode(), ctypes.byref(client)) == 0
    size = ctypes.c_size_t(len(key))
    status = library[function_name](client, key, size, key, size, ctypes.byref(WriteOptions(durable=True)), None)
    statuses = status, library.coblob_sync_writes(client, ctypes.c_uint64(0))
    library.coblob_close(client)
    return statuses


def check_values(client, blobs):
    for key, (_, value) in blobs.items():
        assert bytes(client.get(key)) == value, key


def count_log_bytes(cluster, index):
    return sum(entry.stat().st_size for entry in get_log_directory(cluster, index).glob("*.log"))


def test_durable_and_synced_writes_of_each_interface_survive(start_cluster):
    cluster = start_cluster(node_count=len(INDICES), cache_node_count=1, settings=RARE_FLUSH_SETTINGS)
    wait_for_checkpoints(cluster)
    client = cluster.connect()
    blobs = store_blobs(client)
    cache_index = len(INDICES)
    cluster.run_cli(cache_index, "sync")
    assert put_through_c(cluster, b"c") == (0, 0)
    cluster.run_cli(cache_index, "put", "cli", "-", "--durable", input=b"cli")
    cluster.run_cli(1, "delete", blobs.popitem()[0], "--durable")

    async def write_in_event_loop():
        async with await coblob.asyncio.connect(cluster.get_socket(2)) as async_client:
            await async_client.put("synced", b"synced")
            await async_client.sync_writes()
            await async_client.put("asyncio", b"asyncio", durable=True)

    asyncio.run(write_in_event_loop())
    client.put_async("python", b"python", ttl=3600, durable=True).result()
    client.delete(blobs.popitem()[0], durable=True)
    with client.open_dataset("market").begin_transaction(durable=True) as transaction:
        for index in range(100):
            transaction.put(f"curve{index}", b"%d" % index)

    kill_and_recover(cluster)
    check_values(client, blobs)
    assert len(client.list("blobs/")) == len(blobs)
    for key in ["c", "cli", "synced", "asyncio", "python"]:
        assert bytes(client.get(key)) == key.encode()
    assert 3400 < client.stat("python").ttl < 3600
    snapshot = client.open_dataset("market").get_snapshot()
    assert [bytes(snapshot.get(f"curve{index}")) for index in range(100)] == [b"%d" % index for index in range(100)]


def test_calls_without_persistence_fail_and_change_nothing(shared_cluster):
    client = shared_cluster.connect()
    for call in [client.sync_writes, lambda: client.put("not durable", b"", durable=True)]:
        with pytest.raises(coblob.InvalidArgumentError, match=r"persistence\.enabled"):
            call()
    assert client.list("not durable") == []
    # A program from before the field has other bytes there.
    assert put_through_c(shared_cluster, b"old program", "coblob_put")[0] == 0


def test_planned_restart_needs_no_acceptance_and_a_kill_after_it_loses_nothing(start_cluster):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    client = cluster.connect()
    blobs = store_blobs(client)
    cluster.terminate_nodes(*INDICES)
    saved_files = {index: get_saved_file(cluster, index).read_bytes() for index in INDICES}
    cluster.restart_nodes(*INDICES)
    check_blobs(client, blobs)
    blobs["blobs/0"] = client.put("blobs/0", b"later", durable=True, timeout=30), b"later"
    wait_for_checkpoints(cluster)
    cluster.kill_nodes(*INDICES)
    for index, contents in saved_files.items():  # As if the daemons had not deleted them yet.
        get_saved_file(cluster, index).write_bytes(contents)
    cluster.restart_nodes(*INDICES)
    accept_loss(cluster)
    check_values(client, blobs)


@pytest.mark.parametrize("indices", [INDICES, INDICES[:1]], ids=["after_joining", "before_joining"])
def test_planned_stop_without_the_log_does_not_hide_it(start_cluster, tmp_path, indices):
    """After a power loss, daemons start before the volumes of their logs are mounted, and are then restarted."""
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    client = cluster.connect()
    blobs = store_blobs(client)
    wait_for_checkpoints(cluster)
    client.sync_writes()
    cluster.kill_nodes(*INDICES)
    for index in INDICES:
        get_log_directory(cluster, index).rename(tmp_path / str(index))
    cluster.restart_nodes(*indices)
    if indices == INDICES:
        wait_for_loss(cluster)
    else:
        wait_until(lambda: cluster.get_status()["quorum"]["newest_index"] > 0, "the record log")
        wait_until(lambda: "voters" in cluster.get_status()["wait_reason"], "the registration")
    cluster.terminate_nodes(*indices)
    for index in indices:  # The other logs stay lost.
        assert get_saved_file(cluster, index).exists()
        shutil.rmtree(get_log_directory(cluster, index))
        (tmp_path / str(index)).rename(get_log_directory(cluster, index))
    cluster.restart_nodes(*INDICES)
    accept_loss(cluster)
    check_values(client, blobs)


def test_synced_writes_survive_the_loss_of_two_disks_and_of_etcd(start_cluster):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    client = cluster.connect()
    blobs = store_blobs(client)
    wait_for_checkpoints(cluster)
    client.sync_writes()
    cluster.kill_nodes(*INDICES)
    Etcd(cluster).delete_keys()
    for index in INDICES[1:]:
        shutil.rmtree(get_log_directory(cluster, index).parent)
    cluster.restart_nodes(*INDICES)
    cluster.run_cli(0, "repair-etcd", "--force", "--timeout=60", timeout=90)
    accept_loss(cluster)
    check_values(client, blobs)


def test_time_to_live_of_99_years_survives_a_restart_and_a_power_loss(start_cluster):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    client = cluster.connect(timeout=60)
    ttl = 99 * 365 * 86_400
    client.put("key", b"value", ttl=ttl, durable=True)
    assert ttl - 600 < client.stat("key").ttl <= ttl
    kill_and_recover(cluster)
    assert ttl - 600 < client.stat("key").ttl <= ttl + 1
    cluster.terminate_nodes(*INDICES)
    cluster.restart_nodes(*INDICES)
    assert ttl - 600 < client.stat("key").ttl <= ttl + 2


def test_overwrites_do_not_grow_the_log_and_a_drain_deletes_it(start_cluster):
    cluster = start_cluster(node_count=4, settings=SETTINGS)
    client = cluster.connect()
    for round_index in range(40):
        blobs = store_blobs(client, round_index, blob_count=20)
    live_bytes = sum(len(value) for _, value in blobs.values())
    client.sync_writes()
    assert cluster.get_status()["persistence"]["written_bytes"] > 15 * live_bytes
    wait_until(lambda: cluster.get_status()["persistence"]["disk_bytes"] < 10 * live_bytes, "a small log")
    cluster.terminate_nodes(3)
    assert count_log_bytes(cluster, 0) < 12 * live_bytes
    assert count_log_bytes(cluster, 3) == 0
    kill_and_recover(cluster)
    check_values(client, blobs)


def test_damaged_log_leaves_the_other_disks_and_a_foreign_one_is_refused(start_cluster):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    client = cluster.connect()
    blobs = store_blobs(client)
    client.sync_writes()
    cluster.kill_nodes(*INDICES)
    path = max(get_log_directory(cluster, 0).glob("*.log"), key=lambda entry: entry.stat().st_size)
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 4] ^= 1
    path.write_bytes(contents)
    shutil.rmtree(get_log_directory(cluster, 2))
    shutil.copytree(get_log_directory(cluster, 1), get_log_directory(cluster, 2))
    assert "belongs to node 'node1'" in run_failing_daemon(cluster.get_node(2)["config"])
    shutil.rmtree(get_log_directory(cluster, 2))
    confirm_new_log(cluster, 2)
    cluster.restart_nodes(*INDICES)
    assert "is torn or damaged at offset" in cluster.read_log(0)
    accept_loss(cluster)
    check_values(client, blobs)
