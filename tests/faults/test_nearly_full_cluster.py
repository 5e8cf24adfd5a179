"""All memory budgets of a nearly full cluster are used together."""

import time
from concurrent.futures import ThreadPoolExecutor

import coblob
from support.daemon import check_blobs, get_peak_mebibytes

MIB = 1 << 20
NODE_COUNT = 6
TOTAL_MIB = 256
LARGE_SIZE = 4 * MIB


def fill_cluster(cluster):
    """Store blobs until a node is full, delete a tenth of the large ones, and return {key: (version, value)}."""
    client = cluster.connect(0, timeout=60)
    writes = {key: client.put_async(key, b"small") for key in (f"small/{index:0500}" for index in range(10_000))}
    blobs = {key: (write.result(), b"small") for key, write in writes.items()}
    try:
        while True:
            key = f"large/{len(blobs)}"
            value = key.encode().ljust(LARGE_SIZE)
            blobs[key] = (client.put(key, value), value)
    except coblob.OutOfMemoryError:
        for _ in range((len(blobs) - len(writes)) // 10):
            client.delete(blobs.popitem()[0])
    return blobs


def check_peak_memory(cluster):
    peaks = [get_peak_mebibytes(cluster, index) for index in range(NODE_COUNT)]
    assert max(peaks) <= TOTAL_MIB + 64, peaks


def test_load_and_staggered_restart_stay_within_the_memory_limit(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, memory=f"{TOTAL_MIB}MiB")
    blobs = fill_cluster(cluster)
    large_keys = [key for key in blobs if key.startswith("large/")]
    assert len(large_keys) >= 30

    def read_blobs(client, _):
        for key, view in zip(large_keys, client.get_many(large_keys), strict=True):
            assert view == blobs[key][1]

    def write_blobs(client, index):
        writes = {key: client.put_async(key, blobs[key][1]) for key in large_keys[index::NODE_COUNT]}
        for key, write in writes.items():
            blobs[key] = (write.result(), blobs[key][1])

    def list_keys(client, _):
        assert len(client.list("")) == len(blobs)

    def export_blobs(_, index):
        cluster.run_cli(index, "--timeout=120", "export", "-o", "/dev/null")

    def repeat_task(task, index):
        with coblob.connect(cluster.get_socket(index), timeout=120) as client:
            for _ in range(3):
                task(client, index)

    tasks = [read_blobs, write_blobs, list_keys, export_blobs]
    with ThreadPoolExecutor(len(tasks) * NODE_COUNT) as executor:
        for future in [executor.submit(repeat_task, task, index) for task in tasks for index in range(NODE_COUNT)]:
            future.result()
        check_peak_memory(cluster)
        stop = executor.submit(cluster.terminate_nodes, *range(NODE_COUNT))
        while not stop.done():
            check_peak_memory(cluster)
            time.sleep(0.01)
        stop.result()

    cluster.restart_nodes(0, 1, 2)
    time.sleep(8)  # Longer than protocol.rebalance_delay, so that these nodes take over the others' shards.
    cluster.restart_nodes(*range(3, NODE_COUNT))
    cluster.wait_until_ready()
    cluster.wait_until_replicated(timeout=120)
    check_blobs(cluster.connect(0, timeout=60), blobs)
    check_peak_memory(cluster)
