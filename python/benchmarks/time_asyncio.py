"""Time every call of coblob.asyncio beside the blocking client, and idle waits, on the node at COBLOB_SOCKET."""

import argparse
import asyncio
import contextlib
import functools
import math
import os
import statistics
import time
import uuid
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from timing import MIN_ROUND_SECONDS, print_row

import coblob

SMALL_VALUE_SIZE = 512


SINGLE_KEY_CALLS = [
    "get(key)",
    "get_into(key, destination)",
    "wait_for_change(key)",
    "stat(key)",
    "put(key, value)",
    "publish(key, buffer)",
]
BATCH_CALLS = ["get_many(keys)", "get_snapshot(keys)", "wait_for_any(versions)", "list(prefix)"]


async def time_expression(expression: str, variables: dict[str, Any]) -> float:
    """Return the mean duration of one evaluation in a coroutine, in microseconds."""
    exec(f"async def repeat(count):\n for _ in range(count): {expression}", variables)
    await variables["repeat"](1)
    count = 1
    while True:
        start = time.perf_counter()
        await variables["repeat"](count)
        if (seconds := time.perf_counter() - start) >= MIN_ROUND_SECONDS:
            return seconds / count * 1e6
        count *= 4


async def compare(name: str, measures: Sequence[Callable[[], Awaitable[float]]], round_count: int) -> None:
    async def measure_round() -> list[float]:
        return [await measure() for measure in measures]

    print_row(name, [await measure_round() for _ in range(round_count)])


async def time_calls(client: coblob.asyncio.Client, prefix: str, key_count: int, size: int, round_count: int) -> None:
    print(f"{key_count:,} x {size:,} bytes")
    keys = [f"{prefix}{index:07}" for index in range(key_count)]
    value = os.urandom(size)
    versions = dict(zip(keys, await asyncio.gather(*(client.put(key, value) for key in keys)), strict=True))
    if any(view != value for view in await client.get_snapshot(keys)):
        raise RuntimeError(f"a value under the prefix {prefix!r} differs from the stored bytes")
    key, destination, buffer = keys[0], bytearray(size), await client.create_buffer(size)
    versions[key] = 0
    variables = dict(locals(), blocking=client.blocking_client)

    async def compare_expressions(name: str, *expressions: str) -> None:
        measures = [functools.partial(time_expression, expression, variables) for expression in expressions]
        await compare(name, measures, round_count)

    for call in SINGLE_KEY_CALLS if key_count == 1 else BATCH_CALLS:
        await compare_expressions(call, f"await client.{call}", f"blocking.{call}")
    if key_count > 1:
        variables["asyncio"] = asyncio
        await compare_expressions(
            "all writes at once",
            "await asyncio.gather(*(client.put(key, value) for key in keys))",
            "[blocking.put_async(key, value) for key in keys]; blocking.flush()",
        )
        await compare_expressions(
            "put_async, flush",
            "[client.put_async(key, value) for key in keys]; await client.flush()",
            "[blocking.put_async(key, value) for key in keys]; blocking.flush()",
        )
        await time_waits(client, keys, round_count)
    await client.delete_prefix(prefix)


async def time_waits(client: coblob.asyncio.Client, keys: list[str], round_count: int) -> None:
    views = await client.get_many(keys)
    versions = {key: view.version for key, view in zip(keys, views, strict=True) if view is not None}

    async def time_wake_up(create_wait: Callable[[], Awaitable[object]]) -> float:
        durations = []
        for key in keys[:10]:
            wait = asyncio.ensure_future(create_wait())
            await asyncio.sleep(0)
            start = time.perf_counter()
            versions[key] = await client.put(key, b"")
            await wait
            durations.append(time.perf_counter() - start)
        return statistics.median(durations) * 1e6

    async def time_start() -> float:
        start = time.perf_counter()
        with contextlib.suppress(coblob.TimeoutError):
            await client.wait_for_any(versions, timeout=0)
        return (time.perf_counter() - start) * 1e6

    wait_for_any = functools.partial(client.wait_for_any, versions)
    await compare(
        "put and wake-up; put alone",
        [functools.partial(time_wake_up, wait) for wait in (wait_for_any, functools.partial(asyncio.sleep, 0))],
        round_count,
    )
    await compare("wait_for_any, unchanged", [time_start], round_count)

    waits = [asyncio.create_task(client.wait_for_change(*item, timeout=math.inf)) for item in versions.items()]
    await asyncio.sleep(0.1)

    async def measure_idle_cpu() -> float:
        start, cpu_start = time.perf_counter(), time.process_time()
        await asyncio.sleep(0.2 * round_count)
        return (time.process_time() - cpu_start) / (time.perf_counter() - start) * 100

    await compare("idle waits, % of a core", [measure_idle_cpu], min(round_count, 3))
    if not all(wait.cancel() for wait in waits):
        raise RuntimeError("a wait has ended without a change")
    await asyncio.wait(waits)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5, help="alternating measurements of each call")
    parser.add_argument("--large-size", type=int, default=64 << 20, help="bytes in a large value")
    parser.add_argument("--key-counts", type=int, nargs="+", default=[10, 1000, 20_000], help="keys in each batch")
    arguments = parser.parse_args()
    inputs = [(1, SMALL_VALUE_SIZE), (1, arguments.large_size)]
    inputs += [(key_count, SMALL_VALUE_SIZE) for key_count in arguments.key_counts]
    print("Microseconds per call as median (range): coblob.asyncio, and the blocking client")
    async with await coblob.asyncio.connect() as client:
        for key_count, size in inputs:
            await time_calls(client, f"bench/{uuid.uuid4().hex[:8]}/", key_count, size, arguments.rounds)


if __name__ == "__main__":
    asyncio.run(main())
