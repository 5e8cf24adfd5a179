"""No other thread, task or event loop can drop an asynchronous write or hide its failure."""

import asyncio
import contextlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob

OVERSIZED_VALUE = bytes(32 << 20)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=3, memory="32MiB")


@pytest.fixture
def client(cluster):
    return cluster.connect(timeout=60)


@pytest.fixture
def async_client(client):
    return coblob.asyncio.Client(client)


def raises_for_key(key):
    return pytest.raises(coblob.OutOfMemoryError, match=f"key '{key}'")


@pytest.mark.parametrize("first_call", ["flush", "close"])
@pytest.mark.parametrize("second_call", ["flush", "close"])
def test_each_thread_gets_its_own_failure(client, first_call, second_call):
    with ThreadPoolExecutor(1) as executor:
        executor.submit(client.put_async, "worker", OVERSIZED_VALUE).result()
        client.put_async("main", OVERSIZED_VALUE)
        with raises_for_key("main"):
            getattr(client, first_call)()
        with raises_for_key("worker"):
            executor.submit(getattr(client, second_call)).result()
    client.close()


def test_each_task_gets_its_own_failure(async_client):
    async def write_and_flush(key):
        await asyncio.wait([async_client.put_async(key, OVERSIZED_VALUE)])
        if key == "parent":
            await asyncio.create_task(write_and_flush("child"))
        with raises_for_key(key):
            await asyncio.wait_for(async_client.flush(), 60)
        await asyncio.wait_for(async_client.flush(), 60)

    asyncio.run(write_and_flush("parent"))
    asyncio.run(async_client.close())


async def flush_in_helper_task(client):
    async def finish_request():
        await client.flush()

    await asyncio.create_task(finish_request())


async def flush_blocking_client(client):
    client.blocking_client.flush()


@pytest.mark.parametrize(
    "flush",
    [
        lambda client: client.flush(),
        lambda client: asyncio.wait_for(client.flush(), 60),
        lambda client: asyncio.to_thread(client.blocking_client.flush),
        flush_in_helper_task,
        flush_blocking_client,
    ],
)
def test_no_flush_hides_the_failure_of_a_child_task_from_its_creator(async_client, flush):
    async def start_write():
        async_client.put_async("key", OVERSIZED_VALUE)

    async def run_handler(is_writer, previous_handler):
        if is_writer:
            await asyncio.gather(start_write())
        await previous_handler
        with raises_for_key("key"):
            await flush(async_client)

    async def run_handlers():
        handler = asyncio.sleep(0.01)
        for index in range(5):
            handler = asyncio.create_task(run_handler(index == 4, handler))
        await handler
        with raises_for_key("key"):
            await async_client.flush()
        await flush_in_helper_task(async_client)

    asyncio.run(run_handlers())


@pytest.mark.parametrize("writes_in_thread", [False, True])
@pytest.mark.parametrize("flushes_in_thread", [False, True])
def test_flush_of_a_blocking_client_in_another_thread_hides_no_failure_from_a_task(
    client, flushes_in_thread, writes_in_thread
):
    if writes_in_thread and sys.version_info >= (3, 14):
        pytest.xfail("no loop is known whose writes all start in other threads")

    async def start_write():
        client.put_async("key", OVERSIZED_VALUE)

    async def run_handler():
        await (
            asyncio.to_thread(client.put_async, "key", OVERSIZED_VALUE)
            if writes_in_thread
            else asyncio.gather(start_write())
        )
        with ThreadPoolExecutor(1) as other_handler, raises_for_key("key"):
            other_handler.submit(client.flush).result()
        await asyncio.sleep(0)
        with raises_for_key("key"):
            await asyncio.to_thread(client.flush) if flushes_in_thread else client.flush()

    asyncio.run(run_handler())


def test_no_flush_hides_the_failure_of_a_child_thread_from_its_creator(client):
    with ThreadPoolExecutor(1) as writer, ThreadPoolExecutor(1) as other_handler:
        writer.submit(client.put_async, "key", OVERSIZED_VALUE).result()
        with raises_for_key("key"):
            other_handler.submit(client.flush).result()
    with raises_for_key("key"):
        client.flush()
    client.flush()


def test_background_flush_does_not_hide_a_failure_from_its_writer(async_client):
    async def write_and_flush():
        async_client.put_async("key", OVERSIZED_VALUE)
        with raises_for_key("key"):
            await asyncio.create_task(async_client.flush())
        with raises_for_key("key"):
            await async_client.flush()
        await async_client.close()

    asyncio.run(write_and_flush())


@pytest.mark.parametrize("is_created_before_write", [False, True])
def test_background_flush_does_not_hide_a_failure_from_wait_for(async_client, is_created_before_write):
    async def flush_in_background():
        with raises_for_key("key"):
            await (asyncio.wait_for(async_client.flush(), 60) if is_created_before_write else async_client.flush())
        await async_client.flush()

    async def write_and_flush():
        async_client.put_async("key", b"" if is_created_before_write else OVERSIZED_VALUE)
        task = asyncio.create_task(flush_in_background())
        if is_created_before_write:
            async_client.put_async("key", OVERSIZED_VALUE)
        await task
        with raises_for_key("key"):
            await asyncio.wait_for(async_client.flush(), 60)
        await asyncio.wait_for(async_client.flush(), 60)
        await async_client.close()

    asyncio.run(write_and_flush())


def test_repeated_failure_does_not_hide_a_new_one(async_client):
    async def start_write():
        async_client.put_async("new", OVERSIZED_VALUE)

    async def write_and_flush():
        async_client.put_async("old", OVERSIZED_VALUE)
        with raises_for_key("old"):
            await asyncio.create_task(async_client.flush())
        await asyncio.create_task(start_write())
        with raises_for_key("new"):
            await async_client.flush()

    asyncio.run(write_and_flush())


def test_close_in_a_child_task_does_not_hide_a_failure_from_its_writer(async_client):
    async def write_and_flush():
        async_client.put_async("key", OVERSIZED_VALUE)
        with raises_for_key("key"):
            await asyncio.create_task(async_client.close())
        with raises_for_key("key"):
            await async_client.flush()

    asyncio.run(write_and_flush())


def test_all_flushes_that_wait_for_a_write_raise_its_failure(cluster, async_client):
    async def start_write():
        async_client.put_async("key", OVERSIZED_VALUE)

    async def flush_concurrently():
        cluster.pause_nodes(0)
        await asyncio.create_task(start_write())
        flushes = [asyncio.create_task(async_client.flush()) for _ in range(2)]
        await asyncio.sleep(0)
        cluster.resume_nodes(0)
        for flush in flushes:
            with raises_for_key("key"):
                await flush
        await async_client.flush()

    asyncio.run(flush_concurrently())


def test_flush_does_not_wait_for_the_later_writes_of_another_thread(start_cluster):
    cluster = start_cluster(node_count=3)
    client = cluster.connect(timeout=60)
    cluster.pause_nodes(0)
    client.put_async("earlier", b"", timeout=2)
    with ThreadPoolExecutor(1) as executor:
        flush = executor.submit(client.flush, timeout=10)
        time.sleep(1)
        client.put_async("later", b"")
        error = flush.exception()
    cluster.resume_nodes(0)
    assert isinstance(error, coblob.OutcomeUnknownError) and error.key == "earlier"


def test_flush_reports_all_failures_of_its_caller_at_once(client):
    for key in "abc":
        client.put_async(key, OVERSIZED_VALUE)
    with pytest.raises(coblob.OutOfMemoryError, match="first of 3 failed writes"):
        client.flush()
    client.flush()
    client.close()


def test_close_raises_the_unreported_failure_among_many_ended_tasks(async_client):
    async def write_value(index):
        write = async_client.put_async(str(index), OVERSIZED_VALUE)
        with contextlib.suppress(coblob.OutOfMemoryError):
            await (asyncio.wait([write]) if index in (0, 7, 12) else write)

    async def run_tasks():
        for index in range(20):
            await asyncio.create_task(write_value(index))
        with raises_for_key("0"):
            await async_client.flush()
        with raises_for_key("7"):
            await async_client.close()
        await async_client.close()

    asyncio.run(run_tasks())


def test_close_raises_a_failure_that_gather_has_discarded(async_client):
    async def run_writes():
        absent_delete = async_client.delete_async("absent")
        await asyncio.wait([absent_delete])
        write = async_client.put_async("key", OVERSIZED_VALUE)
        with pytest.raises(coblob.NotFoundError):
            await asyncio.gather(absent_delete, write)
        await asyncio.wait([write])
        with raises_for_key("key"):
            await async_client.close()

    asyncio.run(run_writes())


def test_close_raises_a_failure_whose_task_was_cancelled_before_it_woke(async_client):
    async def await_write():
        task = asyncio.current_task()
        write = async_client.put_async("key", OVERSIZED_VALUE)
        write.add_done_callback(lambda _: task.cancel())
        await write

    with pytest.raises(asyncio.CancelledError):
        asyncio.run(await_write())
    with raises_for_key("key"):
        asyncio.run(async_client.close())


def test_writes_outlive_a_loop_whose_task_awaits_them(cluster, client, async_client):
    async def await_writes():
        await asyncio.gather(*(async_client.put_async(str(index), bytes(1024)) for index in range(2000)))

    async def start_task():
        task = asyncio.create_task(await_writes())
        await asyncio.sleep(0)
        return task

    cluster.pause_nodes(0)
    assert asyncio.run(start_task()).cancelled()
    cluster.resume_nodes(0)
    asyncio.run(async_client.flush())
    assert len(client.list()) == 2000


def test_asyncio_close_refuses_writes_until_it_is_cancelled(cluster, async_client):
    """The blocking part of close would wait for such a write on the thread of the event loop."""

    async def write_during_close():
        cluster.pause_nodes(0)
        first_write = async_client.put_async("first", b"value")
        close = asyncio.create_task(async_client.close())
        await asyncio.sleep(0)
        try:
            with pytest.raises(coblob.UnavailableError, match="being closed"):
                async_client.put_async("refused", b"value")
            close.cancel()
            await asyncio.wait([close])
        finally:
            cluster.resume_nodes(0)
        await asyncio.gather(first_write, async_client.put_async("last", b"value"))
        assert [entry.key for entry in await async_client.list()] == ["first", "last"]

    asyncio.run(write_during_close())


def test_flush_raises_the_failure_of_writes_that_a_close_ends(start_cluster):
    cluster = start_cluster(node_count=3)
    clients = [cluster.connect(timeout=60) for _ in range(20)]
    cluster.kill_nodes(0)

    def write_and_flush(client, has_written):
        for index in range(1000):
            client.put_async(f"key/{index}", b"")
        has_written.set()
        client.flush()

    with ThreadPoolExecutor(1) as executor:
        for client in clients:
            has_written = threading.Event()
            flush = executor.submit(write_and_flush, client, has_written)
            has_written.wait()
            with contextlib.suppress(coblob.Error):
                client.close(timeout=0.05)
            assert isinstance(flush.exception(), coblob.Error)
