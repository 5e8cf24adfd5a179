"""Values that are large against memory.total wait for memory, and never for each other."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
from support.daemon import get_peak_mebibytes
from support.polling import wait_until

MIB = 1 << 20


def check_peak_memory(cluster, node_count, total_mebibytes):
    peaks = [get_peak_mebibytes(cluster, index) for index in range(node_count)]
    assert max(peaks) <= total_mebibytes + 64, peaks


def test_value_above_the_memory_limit_is_refused(start_cluster):
    cluster = start_cluster(node_count=3, memory="64MiB")
    with pytest.raises(coblob.OutOfMemoryError, match=r"memory\.total"):
        cluster.connect(0, timeout=60).put("key", bytes(200 * MIB))
    check_peak_memory(cluster, 3, 64)


def test_writers_without_room_for_a_second_value_take_turns(start_cluster):
    cluster = start_cluster(node_count=3, memory="128MiB")
    clients = [cluster.connect(index, timeout=120) for index in range(2)]
    value = bytes(66 * MIB)
    clients[0].put("key", value)
    cluster.pause_nodes(2)
    writes = []
    for index in range(2):
        writes.append(clients[index].put_async("key", value))
        wait_until(lambda index=index: cluster.get_status(index)["memory"]["staging"]["used_bytes"], "a started write")
    cluster.resume_nodes(2)
    assert len({write.result() for write in writes}) == 2
    check_peak_memory(cluster, 3, 128)


def test_reads_and_writes_share_the_memory(start_cluster):
    cluster = start_cluster(memory="256MiB")
    clients = [cluster.connect(index, timeout=120) for index in range(5)]
    values = {"first": b"1" * (68 * MIB), "second": b"2" * (68 * MIB)}
    for key, value in values.items():
        clients[0].put(key, value)

    def run_client(client):
        for key, value in values.items():
            write = client.put_async(key, value)
            assert client.get_many(list(values)) == list(values.values())
            write.result()

    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(run_client, clients))
    check_peak_memory(cluster, 5, 256)
