"""The resident size of a worker, for which schedulers such as Dask kill it."""

import importlib.util
import os
import sys

import pytest

import coblob
from support.commands import run_command
from support.polling import wait_until
from support.views import MIB

TABLE_COUNT = 24
TABLE_SIZE = 32 * MIB
STORED_MEBIBYTES = TABLE_COUNT * TABLE_SIZE // MIB

WORKER_PREAMBLE = f"""
import asyncio, os, pathlib, pickle, re, time, zlib
import coblob, coblob.asyncio

KEYS = [f"table/{{index}}" for index in range({TABLE_COUNT})]

def get_shared_mebibytes():
    return int(re.search(r"RssShmem:\\s*(\\d+)", pathlib.Path("/proc/self/status").read_text())[1]) >> 10

def check_table(client, index):
    view = memoryview(client.get(KEYS[index]))
    assert bytes(view[::4096]) == bytes([index]) * (len(view) // 4096)
"""

DASK_SOURCE = """
from distributed import Client, LocalCluster

if __name__ == "__main__":
    store = coblob.connect(prefault=False)
    options = {"n_workers": 2, "threads_per_worker": 2, "memory_limit": "600MiB"}
    with LocalCluster(**options, host="127.0.0.1", dashboard_address=None) as cluster:
        with Client(cluster) as dask:
            process_ids = dask.run(os.getpid)
            dask.gather([dask.submit(check_table, store, n % len(KEYS), pure=False) for n in range(4 * len(KEYS))])
            time.sleep(0.3)  # The nanny checks the resident size every 0.1 s.
            assert dask.run(os.getpid) == process_ids
"""


@pytest.fixture
def filled_cluster(start_cluster):
    cluster = start_cluster(node_count=3, memory="3GiB")
    with cluster.connect(1, timeout=60) as client:
        for index in range(TABLE_COUNT):
            client.put(f"table/{index}", bytes([index]) * TABLE_SIZE)
    return cluster


def run_worker(cluster, source, **variables):
    environment = os.environ | {"COBLOB_SOCKET": str(cluster.get_socket(0)), "COBLOB_PREFAULT": ""} | variables
    return run_command(sys.executable, "-c", WORKER_PREAMBLE + source, env=environment, text=True).stdout


def test_resident_size_without_prefaulting_follows_the_open_views(filled_cluster):
    def measure_connection(expression, **variables):
        return int(run_worker(filled_cluster, f"client = {expression}; print(get_shared_mebibytes())", **variables))

    wait_until(lambda: measure_connection("coblob.connect()") >= STORED_MEBIBYTES, "the daemon to commit its pages")
    assert measure_connection("coblob.connect(prefault=True)", COBLOB_PREFAULT="0") >= STORED_MEBIBYTES
    assert measure_connection("coblob.connect()", COBLOB_PREFAULT="0") < 16
    assert measure_connection("asyncio.run(coblob.asyncio.connect(prefault=False))") < 16
    assert measure_connection("pickle.loads(pickle.dumps(coblob.connect(prefault=False)))") < 16

    source = f"""
client = coblob.connect(prefault=False)
for is_child in [False, True]:
    if is_child and os.fork() != 0:
        assert os.wait()[1] == 0
        break
    for index in list(range(len(KEYS))) * 2:  # Misses, then hits.
        check_table(client, index)
        assert get_shared_mebibytes() < 256
    views = client.get_many(KEYS)
    checksums = [zlib.crc32(view) for view in views]
    assert get_shared_mebibytes() >= {STORED_MEBIBYTES}
    del views
    deadline = time.monotonic() + 30
    while get_shared_mebibytes() >= 256:
        assert time.monotonic() < deadline
        time.sleep(0.01)
"""
    run_worker(filled_cluster, source)


@pytest.mark.skipif(not importlib.util.find_spec("distributed"), reason="Dask is not installed")
def test_dask_workers_read_more_than_their_memory_limit(filled_cluster):
    run_worker(filled_cluster, DASK_SOURCE)


def test_invalid_prefault_variable_is_named(shared_cluster, monkeypatch):
    monkeypatch.setenv("COBLOB_PREFAULT", "no")
    with pytest.raises(coblob.InvalidArgumentError, match="COBLOB_PREFAULT must be 0 or 1, not 'no'"):
        coblob.connect(shared_cluster.get_socket(0))
