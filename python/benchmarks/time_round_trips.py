"""Time the calls that wait for other nodes, with and without asyncio, on the node at COBLOB_SOCKET."""

import argparse
import asyncio
import math
import os
import statistics
import time
import uuid
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor

from timing import print_row

import coblob

VALUE = os.urandom(512)
BATCH_SIZE = 1000
WRITER_COUNT = 64

Call = Callable[[list[str]], Awaitable[object]]


async def time_call(client: coblob.Client, call: Call, key_count: int, call_count: int) -> float:
    """Return the median duration in microseconds. Each call gets key_count stored keys that no node has cached."""
    prefix = f"bench/{uuid.uuid4().hex[:8]}/"
    keys = [f"{prefix}{index:07}" for index in range(key_count * call_count)]
    for key in keys:
        client.put_async(key, VALUE)
    client.flush()
    durations = []
    for start_index in range(0, len(keys), key_count):
        call_keys = keys[start_index : start_index + key_count]
        start_time = time.perf_counter()
        await call(call_keys)
        durations.append(time.perf_counter() - start_time)
    if any(view != VALUE for view in client.get_many(keys)):
        raise RuntimeError(f"a value under the prefix {prefix!r} differs from the stored bytes")
    client.delete_prefix(prefix)
    return statistics.median(durations) * 1e6


def wrap_blocking_call(function: Callable[[list[str]], object]) -> Call:
    async def call(keys: list[str]) -> None:
        function(keys)

    return call


def split_keys(keys: list[str]) -> list[list[str]]:
    return [keys[index::WRITER_COUNT] for index in range(WRITER_COUNT)]


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3, help="alternating measurements of each call")
    parser.add_argument("--scale", type=float, default=1, help="factor for the number of calls in a measurement")
    arguments = parser.parse_args()
    print("Microseconds per call as median (range): the blocking client, and coblob.asyncio")
    async with await coblob.asyncio.connect() as client:
        blocking = client.blocking_client

        def write_batch(keys: list[str]) -> None:
            for key in keys:
                blocking.put_async(key, VALUE)
            blocking.flush()

        async def write_batch_async(keys: list[str]) -> None:
            for key in keys:
                client.put_async(key, VALUE)
            await client.flush()

        def put_keys(keys: list[str]) -> None:
            for key in keys:
                blocking.put(key, VALUE)

        async def put_keys_async(keys: list[str]) -> None:
            for key in keys:
                await client.put(key, VALUE)

        def put_on_threads(keys: list[str]) -> None:
            list(executor.map(put_keys, split_keys(keys)))

        async def put_in_tasks(keys: list[str]) -> None:
            await asyncio.gather(*map(put_keys_async, split_keys(keys)))

        executor = ThreadPoolExecutor(WRITER_COUNT)
        cases: list[tuple[str, int, Callable[[list[str]], object], Call]] = [
            ("miss", 1, lambda keys: blocking.get(keys[0]), lambda keys: client.get(keys[0])),
            ("put", 1, lambda keys: blocking.put(keys[0], VALUE), lambda keys: client.put(keys[0], VALUE)),
            ("get_many of 1,000 misses", BATCH_SIZE, blocking.get_many, client.get_many),
            ("1,000 put_async, flush", BATCH_SIZE, write_batch, write_batch_async),
            ("1,000 put from 64 writers", BATCH_SIZE, put_on_threads, put_in_tasks),
        ]
        for name, key_count, blocking_call, async_call in cases:
            calls = (wrap_blocking_call(blocking_call), async_call)
            call_count = math.ceil(arguments.scale * (500 if key_count == 1 else 10))
            rounds = []
            for _ in range(arguments.rounds):
                rounds.append([await time_call(blocking, call, key_count, call_count) for call in calls])
            print_row(name, rounds)
        executor.shutdown()


if __name__ == "__main__":
    asyncio.run(main())
