"""What only coblob.asyncio has. The tests of operations and errors run on both clients."""

import asyncio
import concurrent.futures
import functools
import gc
import inspect
import multiprocessing
import os

import pytest

import coblob
from client_state import get_pin_count, wait_until_cached
from support.polling import wait_until


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        asyncio.run(test(**fixtures))

    return run_test


def count_threads():
    return len(os.listdir("/proc/self/task"))


@pytest.fixture
def async_client(client):
    return coblob.asyncio.Client(client)


def test_has_every_call_of_the_blocking_client():
    names = {name for name in dir(coblob.Client) if not name.startswith("_")}
    coroutine_names = {name for name, _ in inspect.getmembers(coblob.asyncio.Client, inspect.iscoroutinefunction)}
    # subscribe is no coroutine function, because its result is also an asynchronous context manager.
    assert names - coroutine_names == {"miss_count", "put_async", "delete_async", "subscribe"}
    assert callable(coblob.asyncio.Client.subscribe)


def test_hit_does_not_suspend(client, async_client, key):
    version = client.put(key, b"value")

    def completes_at_once():
        wait_until_cached(client, key)
        coroutine = async_client.get(key)
        try:
            coroutine.send(None)
        except StopIteration as stop:
            return stop.value.version == version
        except RuntimeError:  # A lapse of the lease made it a miss, which needs an event loop.
            return False

    wait_until(completes_at_once, "a read without an event loop")


@run_in_event_loop
async def test_waiting_reads_do_not_block_the_write_that_they_await(async_client, key):
    version = await async_client.put(key, b"old")
    reads = [asyncio.create_task(async_client.get(key, min_version=version + 1, timeout=60)) for _ in range(1100)]
    await asyncio.sleep(0.1)
    await async_client.put(key, b"new", timeout=10)
    assert [bytes(view) for view in await asyncio.gather(*reads)] == [b"new"] * len(reads)


@run_in_event_loop
async def test_polling_for_lone_calls_loses_no_notice(async_client, key):
    """A poll of the loop can read the events of a subscription from the socket of the background thread."""
    keys = [f"{key}/{index}" for index in range(300)]
    async with async_client.subscribe(f"{key}/") as subscription:
        versions = [await async_client.put(name, name.encode()) for name in keys]
        events = [await subscription.wait_for_event(10) for _ in keys]
    assert sorted(event.version for event in events) == sorted(versions)
    for name in keys:
        await async_client.put(f"{key}-{name}", name.encode())
        assert await async_client.get(f"{key}-{name}") == name.encode()


@run_in_event_loop
async def test_waits_need_no_thread(async_client, remote_client, key):
    keys = [f"{key}{index}" for index in range(1000)]
    await async_client.get_many(keys)
    thread_count = count_threads()
    waits = [asyncio.create_task(async_client.wait_for_change(name, timeout=60)) for name in keys + keys[:1] * 10]
    await asyncio.sleep(0)
    assert count_threads() <= thread_count
    assert not any(wait.done() for wait in waits)

    for wait in waits[1::2]:
        wait.cancel()
    writes = [remote_client.put_async(name, name.encode()) for name in keys]
    assert await asyncio.gather(*waits[::2]) == [name.encode() for name in keys[::2] + keys[:1] * 5]
    assert [write.result() for write in writes[:1000:2]] == [wait.result().version for wait in waits[:1000:2]]


@run_in_event_loop
async def test_every_call_is_cancellable_while_the_daemon_is_paused(cluster):
    writer = cluster.connect(1, timeout=60)
    writer.put("key", bytes(100_000))
    async with await coblob.asyncio.connect(cluster.get_socket(0), timeout=600) as client:
        buffer = await client.create_buffer(1 << 20)
        cluster.pause_nodes(0)
        calls = [
            client.get("key"),
            client.get_into("key", bytearray(100_000)),
            client.get_many(["key", "b"]),
            client.get_snapshot(["key", "b"]),
            client.wait_for_change("key"),
            client.wait_for_any({"key": 0, "b": 0}),
            client.stat("key"),
            client.list(),
            client.put("sent", bytes(4 << 20)),
            client.publish("sent", buffer),
            client.delete("sent"),
            client.delete_prefix("sent"),
            client.run_admin_command("status"),
            *(client.put(f"queued/{index:03}", bytes(30_000)) for index in range(200)),
        ]
        tasks = [asyncio.create_task(call) for call in calls]
        await asyncio.sleep(0)
        assert all(task.cancel() for task in tasks)
        await asyncio.wait(tasks)
        assert all(task.cancelled() for task in tasks)

        cluster.resume_nodes(0)
        assert await client.get("key") == bytes(100_000)
        wait_until(lambda: get_pin_count(client.blocking_client) == 0, "the release of all pins")
        assert await client.get_many(["queued/199"]) == [None]  # The socket was full, so this write was never sent.


@run_in_event_loop
async def test_close_ends_waits(async_client, key):
    wait = asyncio.create_task(async_client.wait_for_change(key, timeout=60))
    await asyncio.sleep(0)
    await async_client.close()
    with pytest.raises(coblob.UnavailableError, match="closed"):
        await wait


@run_in_event_loop
async def test_flush_has_a_timeout_and_reports_a_failure_once(start_cluster):
    cluster = start_cluster(node_count=3, memory="64MiB")
    client = coblob.asyncio.Client(cluster.connect(0, timeout=60))
    cluster.pause_nodes(0)
    write = client.put_async("key", b"value")
    with pytest.raises(coblob.TimeoutError):
        await client.flush(timeout=0.01)
    cluster.resume_nodes(0)
    assert await write == (await client.get("key")).version

    client.put_async("oversized", bytes(100 << 20))
    with pytest.raises(coblob.OutOfMemoryError, match="oversized"):
        await client.flush()
    await client.flush()


@run_in_event_loop
async def test_flush_waits_for_exactly_the_earlier_writes_even_if_their_futures_are_cancelled(start_cluster):
    cluster = start_cluster(node_count=3, memory="64MiB")
    client = coblob.asyncio.Client(cluster.connect(0, timeout=60))
    cluster.pause_nodes(0)
    first_write, second_write, last_write = (
        client.put_async(key, b"value", timeout=timeout) for key, timeout in [("a", 1), ("b", 2), ("c", 0.5)]
    )
    flush, cancelled_flush = (asyncio.create_task(client.flush()) for _ in range(2))
    await asyncio.sleep(0)
    later_write = client.put_async("d", b"value")
    for future in (cancelled_flush, last_write, second_write):
        future.cancel()

    with pytest.raises(coblob.OutcomeUnknownError, match="first of 3 failed writes"):
        await asyncio.wait_for(flush, timeout=30)
    assert first_write.done() and not later_write.done()
    cluster.resume_nodes(0)
    await asyncio.create_task(client.flush())
    assert later_write.result() == (await client.get("d")).version


def write_and_read(async_client, key):
    async def run_calls():
        wait = asyncio.create_task(async_client.wait_for_change(key))
        version = await async_client.put(key, b"value")
        assert (await wait).version == version

    asyncio.run(run_calls())


def test_client_serves_several_event_loops_and_leaks_no_descriptor(async_client, key):
    descriptor_counts = []
    for index in range(5):
        write_and_read(async_client, f"{key}{index}")
        gc.collect()
        descriptor_counts.append(len(os.listdir("/proc/self/fd")))
    assert descriptor_counts[-1] <= descriptor_counts[0]


@run_in_event_loop
async def test_forked_child_does_not_disturb_a_wait_of_the_parent(async_client, key):
    wait = asyncio.create_task(async_client.wait_for_change(key, timeout=60))
    await asyncio.sleep(0)
    child = multiprocessing.get_context("fork").Process(target=write_and_read, args=[async_client, key], daemon=True)
    child.start()
    assert await wait == b"value"
    child.join(60)
    assert child.exitcode == 0


async def start_writes(async_client, prefix):
    for index in range(200):
        async_client.put_async(f"{prefix}/{index}", b"value", timeout=60)


def test_flush_covers_the_writes_of_ended_loops_and_leaks_no_descriptor(client, async_client, key):
    gc.collect()
    descriptor_count = len(os.listdir("/proc/self/fd"))
    for index in range(5):
        asyncio.run(start_writes(async_client, f"{key}{index}"))
    asyncio.run(async_client.flush(timeout=60))
    assert len(client.list(key)) == 1000
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count


def test_threads_with_their_own_loops_flush_one_client(async_client, key):
    async def write_and_flush(prefix):
        for index in range(5):
            await start_writes(async_client, f"{prefix}/{index}")
            await async_client.flush(timeout=60)
        return len(await async_client.list(prefix))

    with concurrent.futures.ThreadPoolExecutor() as executor:
        assert list(executor.map(asyncio.run, [write_and_flush(key + name) for name in "ab"])) == [1000, 1000]


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("should_close", [True, False])
def test_loop_that_ends_during_a_wait_leaks_no_descriptor(async_client, key, should_close, monkeypatch):
    monkeypatch.setattr(asyncio.log.logger, "disabled", True)
    gc.collect()
    descriptor_count = len(os.listdir("/proc/self/fd"))
    loop = asyncio.new_event_loop()
    wait = loop.create_task(async_client.wait_for_change(key, timeout=3600))
    loop.run_until_complete(asyncio.sleep(0))
    if should_close:
        loop.close()
    del loop, wait
    gc.collect()
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count


def test_forked_child_does_not_wait_for_the_calls_of_its_parent(start_cluster):
    cluster = start_cluster(node_count=3, memory="64MiB")
    client = coblob.asyncio.Client(cluster.connect(0, timeout=600))
    loop = asyncio.new_event_loop()

    async def start_write():
        return client.put_async("key", b"value")

    def run_child():
        asyncio.run(client.flush(timeout=30))
        with pytest.raises(coblob.OutcomeUnknownError, match="parent process"):
            loop.run_until_complete(write)

    cluster.pause_nodes(0)
    write = loop.run_until_complete(start_write())
    child = multiprocessing.get_context("fork").Process(target=run_child, daemon=True)
    child.start()
    child.join(60)
    assert child.exitcode == 0
    cluster.resume_nodes(0)
    assert loop.run_until_complete(write) == loop.run_until_complete(client.get("key")).version
    loop.close()
