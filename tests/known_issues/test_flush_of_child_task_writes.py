import asyncio

import pytest

import coblob


@pytest.mark.xfail(
    reason="known issue: the first flush of any task takes the failure of an ended task", raises=pytest.fail.Exception
)
def test_flush_raises_the_failure_of_a_child_task_despite_another_flush(start_cluster):
    client = coblob.asyncio.Client(start_cluster(node_count=3, memory="32MiB").connect(timeout=60))

    async def start_write():
        client.put_async("key", bytes(32 << 20))

    async def write_and_flush():
        other_handler_start = asyncio.Event()

        async def flush_in_other_handler():
            await other_handler_start.wait()
            await client.flush()

        other_handler = asyncio.create_task(flush_in_other_handler())
        await asyncio.create_task(start_write())
        other_handler_start.set()
        assert isinstance((await asyncio.gather(other_handler, return_exceptions=True))[0], coblob.OutOfMemoryError)
        with pytest.raises(coblob.OutOfMemoryError):
            await client.flush()

    asyncio.run(write_and_flush())
