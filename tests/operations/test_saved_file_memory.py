"""Stops and starts stay within the daemon's memory limit."""

import os
import signal
import time
from pathlib import Path

import coblob
from support.daemon import get_peak_mebibytes, get_saved_file, send_signal, wait_for_log
from support.polling import wait_until

MIB = 1 << 20


def read_peak_memory(cluster, index):
    lines = Path(f"/proc/{cluster.get_node(index)['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM:"))


def store_large_blobs(cluster, blob_count, blob_size):
    values = {f"large/{index}": os.urandom(blob_size) for index in range(blob_count)}
    with coblob.connect(cluster.get_socket(0), timeout=60) as client:
        for key, value in values.items():
            client.put(key, value)
    return values


def store_long_keys(cluster, key_count, key_size, ttl=None):
    with coblob.connect(cluster.get_socket(1), timeout=60) as client:
        for index in range(key_count):
            client.put_async(f"{index}/".ljust(key_size, "k"), b"v", ttl=ttl)
            if index % 1000 == 0:
                client.flush()


def check_values(cluster, index, values):
    client = cluster.connect(index, timeout=60)
    assert [key for key, value in values.items() if bytes(client.get(key)) != value] == []


def test_save_does_not_copy_the_keys(start_cluster):
    key_count, key_size = 40_000, 1000
    cluster = start_cluster(node_count=3, memory="256MiB")
    store_long_keys(cluster, key_count, key_size)
    initial_peak_bytes = read_peak_memory(cluster, 0)

    send_signal(cluster, 0, signal.SIGTERM)
    assert cluster.wait_for_exit_code(0, timeout=60) == 0
    _, _, usage = os.wait4(cluster.get_node(0)["pid"], 0)
    assert get_saved_file(cluster, 0).stat().st_size > key_count * key_size
    assert (usage.ru_maxrss << 10) - initial_peak_bytes < key_count * key_size / 4


def test_full_nodes_with_long_expiring_keys_stay_within_the_limit(start_cluster):
    total_mebibytes, key_size = 320, 1000
    key_count = int(0.98 * 0.55 * total_mebibytes * MIB / (key_size + 1 + 320))
    cluster = start_cluster(node_count=3, memory=f"{total_mebibytes}MiB")
    store_long_keys(cluster, key_count, key_size, ttl=3600)
    # The reads fill the caches and the directories, and node 0 then takes over the shards of the others.
    for index in range(3):
        client = cluster.connect(index, timeout=60)
        for start in range(index, key_count, 3000):
            keys = [f"{number}/".ljust(key_size, "k") for number in range(start, min(start + 3000, key_count), 3)]
            assert all(view is not None for view in client.get_many(keys))
    cluster.terminate_nodes(1, 2)
    assert get_peak_mebibytes(cluster, 0) <= total_mebibytes + 64


def test_first_node_of_a_start_does_not_copy_all_keys_at_once(start_cluster):
    key_count, key_size = 120_000, 1000
    cluster = start_cluster(node_count=3, memory="512MiB")
    store_long_keys(cluster, key_count, key_size)
    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0)
    wait_for_log(cluster, 0, "info: loaded ")  # The socket listens before the file is loaded.
    loaded_mebibytes = get_peak_mebibytes(cluster, 0)
    cluster.run_cli(0, "declare-destroyed", "node1", "node2", "--force", "--timeout=60")
    # After protocol.rebalance_delay, node 0 takes over all shards once it has a second member. If the third returned
    # at the same time, the former owners would race with it.
    time.sleep(4)
    cluster.restart_nodes(1)
    wait_until(
        lambda: (
            sum(cluster.get_status(index)["owned_shard_count"] for index in range(2))
            == cluster.get_status(0)["shard_count"]
        ),
        "an owner for each shard",
    )
    cluster.restart_nodes(2)
    cluster.wait_until_replicated()
    assert cluster.get_status(0)["replica_blob_count"] == key_count
    assert (get_peak_mebibytes(cluster, 0) - loaded_mebibytes) * MIB < key_count * key_size / 2


def test_restarts_in_a_degraded_cluster_add_no_copies(start_cluster):
    blob_count = 32
    cluster = start_cluster(node_count=3, memory="256MiB")
    values = store_large_blobs(cluster, blob_count, MIB)
    cluster.kill_nodes(2)
    # Otherwise each restart would wait for the third voter.
    cluster.run_cli(0, "declare-destroyed", "node2", "--force", "--timeout=60")
    for _ in range(3):
        cluster.terminate_nodes(1)
        assert get_saved_file(cluster, 1).stat().st_size // MIB == blob_count
        cluster.restart_nodes(1)
        wait_until(lambda: cluster.get_status(1)["replica_blob_count"] == blob_count, "the end of the backfill")
    check_values(cluster, 1, values)
