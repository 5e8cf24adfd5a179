import asyncio
import contextlib

import coblob
from support.known_issues import check_promise, expect_failure


@expect_failure("a flush outside an event loop cannot find a loop whose tasks have started no write")
def test_flush_in_another_thread_hides_no_failure_of_a_thread_from_a_task(start_cluster):
    client = start_cluster(node_count=3, memory="32MiB").connect(timeout=60)

    async def has_flush_raised():
        await asyncio.to_thread(client.put_async, "key", bytes(32 << 20))
        with contextlib.suppress(coblob.OutOfMemoryError):
            await asyncio.to_thread(client.flush)
        try:
            client.flush()
        except coblob.OutOfMemoryError:
            return True
        return False

    check_promise(asyncio.run(has_flush_raised()), "the flush of the writer's creator succeeded")
