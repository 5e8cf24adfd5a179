import asyncio
import contextlib

import coblob
from support.known_issues import check_promise, expect_failure


@expect_failure("a flush outside an event loop cannot find that loop's tasks")
def test_flush_in_another_thread_hides_no_failure_from_a_task(start_cluster):
    client = start_cluster(node_count=3, memory="32MiB").connect(timeout=60)

    async def start_write():
        client.put_async("key", bytes(32 << 20))

    async def has_flush_raised():
        await asyncio.gather(start_write())
        with contextlib.suppress(coblob.OutOfMemoryError):
            await asyncio.to_thread(client.flush)
        try:
            client.flush()
        except coblob.OutOfMemoryError:
            return True
        return False

    check_promise(asyncio.run(has_flush_raised()), "the flush of the writer's creator succeeded")
