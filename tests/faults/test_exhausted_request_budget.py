import asyncio

import coblob

UNREACHED_VERSION = 1 << 62


def test_waiting_reads_do_not_block_other_reads_while_the_request_budget_is_exhausted(start_cluster):
    cluster = start_cluster(node_count=3, settings={"memory.staging": "1MiB"})
    key = "k" * 1000
    version = cluster.connect(0).put(key, b"value")
    cluster.connect(1).put("other", b"other")

    async def run_reads():
        budget_client = await coblob.asyncio.connect(cluster.get_socket(0), timeout=60)
        client = await coblob.asyncio.connect(cluster.get_socket(0), timeout=60)
        # At 3 KiB each, these exceed memory.staging.
        reads = [asyncio.ensure_future(budget_client.get(key, min_version=UNREACHED_VERSION)) for _ in range(1000)]
        try:
            await asyncio.sleep(0)
            # The daemon reads this request after the others.
            await budget_client.stat(key, timeout=20)
            await client.stat(key)
            reads += [asyncio.ensure_future(client.get(key, min_version=UNREACHED_VERSION)) for _ in range(100)]
            await asyncio.sleep(0)
            assert (await client.stat(key, timeout=20)).version == version
            assert bytes(await client.get("other", timeout=20)) == b"other"
            version_of_new_key = cluster.connect(1).put("new", b"new")
            assert bytes(await client.get("new", min_version=version_of_new_key, timeout=20)) == b"new"
            assert not any(read.done() for read in reads)
        finally:
            for read in reads:
                read.cancel()
            await asyncio.gather(*reads, return_exceptions=True)

    asyncio.run(run_reads())
