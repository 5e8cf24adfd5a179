import asyncio

import pytest

import coblob

UNREACHED_VERSION = 1 << 62


class ReadTimeoutError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=ReadTimeoutError, reason="waiting reads take all unreserved reads of a socket")
def test_waiting_reads_do_not_block_other_reads_while_the_request_budget_is_exhausted(start_cluster):
    cluster = start_cluster(node_count=3, settings={"memory.staging": "1MiB"})
    key = "k" * 1000
    cluster.connect(0).put(key, b"value")

    async def run_reads():
        budget_client = await coblob.asyncio.connect(cluster.get_socket(0), timeout=60)
        client = await coblob.asyncio.connect(cluster.get_socket(0), timeout=60)
        # At 3 KiB each, these exceed memory.staging.
        reads = [asyncio.ensure_future(budget_client.get(key, min_version=UNREACHED_VERSION)) for _ in range(1000)]
        try:
            await asyncio.sleep(0)
            with pytest.raises(TimeoutError):
                await budget_client.stat(key, timeout=2)
            await client.stat(key)
            reads += [asyncio.ensure_future(client.get(key, min_version=UNREACHED_VERSION)) for _ in range(100)]
            await asyncio.sleep(0)
            try:
                await client.stat(key, timeout=3)
            except TimeoutError as error:
                raise ReadTimeoutError(f"stat failed beside 100 waiting reads: {error}") from error
        finally:
            for read in reads:
                read.cancel()
            await asyncio.gather(*reads, return_exceptions=True)

    asyncio.run(run_reads())
