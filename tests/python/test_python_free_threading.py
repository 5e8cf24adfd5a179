"""Threads that share the module's state. In a free-threaded build, they run at the same time."""

import asyncio
import contextlib
import sys
import sysconfig
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
import coblob.asyncio
from support.commands import run_command

THREAD_COUNT = 8


def run_in_threads(function):
    barrier = threading.Barrier(THREAD_COUNT)

    def run_after_barrier(index):
        barrier.wait()
        return function(index)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        return list(executor.map(run_after_barrier, range(THREAD_COUNT)))


@pytest.mark.skipif(not sysconfig.get_config_var("Py_GIL_DISABLED"), reason="this build of Python has a GIL")
def test_import_keeps_the_gil_disabled():
    source = "import sys, coblob, coblob.asyncio; print(sys._is_gil_enabled())"
    assert run_command(sys.executable, "-W", "error", "-c", source, text=True).stdout == "False\n"


def test_threads_read_whole_versions_in_order(client, key):
    client.put(key, bytes(1000))

    def read_or_write(index):
        if index == 0:
            return [client.put(key, bytes([count]) * 1000) for count in range(200)]
        versions = []
        for _ in range(5000):
            view = client.get(key)
            assert view == bytes([view[0]]) * 1000
            versions.append(view.version)
        return versions

    for versions in run_in_threads(read_or_write):
        assert versions == sorted(versions)


def test_short_lived_threads_and_clients_each_get_their_own_failure(shared_cluster, client, key):
    client.put(key, b"value")

    def fail_write(writer):
        write = writer.put_async(key, b"other", durable=True)
        with pytest.raises(coblob.InvalidArgumentError):
            write.result()

    def use_clients(_index):
        for _ in range(10):
            with coblob.connect(shared_cluster.get_socket(0)) as own_client:
                for writer in [own_client, client] * 5:
                    with ThreadPoolExecutor(1) as executor:
                        executor.submit(fail_write, writer).result()

    run_in_threads(use_clients)
    assert client.get(key) == b"value"


def test_event_loops_of_several_threads_share_a_client(client, key):
    async def write_and_read(index):
        shared_client = coblob.asyncio.Client(client)
        keys = [f"{key}{index}/{count}" for count in range(200)]
        await asyncio.gather(*(shared_client.put(name, name.encode()) for name in keys))
        return await shared_client.get_many(keys) == [name.encode() for name in keys]

    assert all(run_in_threads(lambda index: asyncio.run(write_and_read(index))))


def test_threads_that_commit_one_transaction_make_one_generation(client, key):
    dataset = client.open_dataset(key + "market")
    transaction = dataset.begin_transaction()
    transaction.put("usd", b"curve")

    def commit_transaction(_index):
        with contextlib.suppress(coblob.InvalidArgumentError):
            return transaction.commit()

    assert set(run_in_threads(commit_transaction)) - {None} == {1}
    assert dataset.get_snapshot(linearizable=True).generation == transaction.generation == 1


def test_threads_raise_one_failure_at_the_same_time(client, key):
    client.put(key, b"value")
    write = client.put_async(key, b"other", durable=True)  # The cluster has no persistence.

    def count_failures(_index):
        failure_count = 0
        for _ in range(10_000):
            try:
                write.result()
            except coblob.InvalidArgumentError:
                failure_count += 1
        return failure_count

    assert run_in_threads(count_failures) == [10_000] * THREAD_COUNT
