"""Compare a dataset of 300 curves of 4 KiB with separate keys, blocking and in asyncio. Every node subscribes."""

import argparse
import asyncio
import multiprocessing
import random
import statistics
import time
import uuid
from collections.abc import Awaitable, Callable

from timing import Statement, compare_statements, print_row

import coblob

CURVE = bytes(4096)
CURVE_COUNT = 300
PUBLISHER_COUNT = 12
CURVES_PER_COMMIT = 5
COMMIT_INTERVAL = 0.1
WRITERS = ["put", "commit", "asyncio put", "asyncio commit"]


def get_curve_keys(prefix: str) -> list[str]:
    return [f"{prefix}/curves/{index}" for index in range(CURVE_COUNT)]


async def publish_ticks(
    socket_path: str | None, prefix: str, publisher: int, writer: str, seconds: float
) -> list[float]:
    """Return the latency of each put or commit, in milliseconds."""
    latencies = []
    async with await coblob.asyncio.connect(socket_path) as client:
        market = await client.open_dataset(prefix)

        async def write_curves(keys: list[str]) -> None:
            if writer == "put":
                client.blocking_client.put(keys[0], CURVE)
            elif writer == "asyncio put":
                await client.put(keys[0], CURVE)
            elif writer == "commit":
                with market.blocking_dataset.begin_transaction() as blocking_transaction:
                    for key in keys:
                        blocking_transaction.put(key, CURVE)
            else:
                async with market.begin_transaction() as transaction:
                    for key in keys:
                        transaction.put(key, CURVE)

        own_keys, start_time = get_curve_keys(prefix)[publisher::PUBLISHER_COUNT], time.monotonic()
        for tick in range(round(seconds / COMMIT_INTERVAL)):
            await asyncio.sleep(start_time + (tick + random.random()) * COMMIT_INTERVAL - time.monotonic())
            keys = random.sample(own_keys, CURVES_PER_COMMIT)
            for batch in [keys] if writer.endswith("commit") else [[key] for key in keys]:
                call_time = time.perf_counter()
                await write_curves(batch)
                latencies.append((time.perf_counter() - call_time) * 1e3)
    return latencies


def run_publisher(socket_path: str | None, prefix: str, publisher: int, writer: str, seconds: float) -> list[float]:
    return asyncio.run(publish_ticks(socket_path, prefix, publisher, writer, seconds))


def time_publishers(socket_paths: list[str | None], prefix: str, seconds: float, round_count: int) -> None:
    percentiles: dict[str, list[list[float]]] = {writer: [] for writer in WRITERS}
    with multiprocessing.get_context("spawn").Pool(PUBLISHER_COUNT) as pool:
        for writer in WRITERS * round_count:
            tasks = [(socket_paths[n % len(socket_paths)], prefix, n, writer, seconds) for n in range(PUBLISHER_COUNT)]
            latencies = [latency for result in pool.starmap(run_publisher, tasks, 1) for latency in result]
            percentiles[writer].append(statistics.quantiles(latencies, n=100))
    print("Milliseconds with twelve publishers: a put, a commit of five curves")
    for interface in ["", "asyncio "]:
        rounds = list(zip(percentiles[interface + "put"], percentiles[interface + "commit"], strict=True))
        for percent in [50, 99]:
            print_row(f"{interface}p{percent}", [[put[percent - 1], commit[percent - 1]] for put, commit in rounds])


async def time_asyncio_reads(get_value: Callable[[str], Awaitable[object]], keys: list[str]) -> float:
    start_time = time.perf_counter()
    for key in keys * 100:
        await get_value(key)
    return (time.perf_counter() - start_time) / 100 * 1e6


def time_reads(client: coblob.Client, market: coblob.Dataset, keys: list[str], round_count: int) -> None:
    snapshot = market.get_snapshot()
    variables = {"client": client, "market": market, "snapshot": snapshot, "keys": keys}
    print("Microseconds for 300 cached curves: separate keys, a dataset")
    for name, *statements in [
        ("get of each", "for key in keys: client.get(key)", "for key in keys: snapshot.get(key)"),
        ("get_many", "client.get_many(keys)", "snapshot.get_many(keys)"),
        ("snapshot of all", "client.get_snapshot(keys)", "market.get_snapshot().get_many(keys)"),
    ]:
        compare_statements(name, [Statement(code) for code in statements], variables, round_count)
    readers = [coblob.asyncio.Client(client).get, coblob.asyncio.DatasetSnapshot(snapshot).get]
    rounds = [[asyncio.run(time_asyncio_reads(get, keys)) for get in readers] for _ in range(round_count)]
    print_row("asyncio get of each", rounds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", action="append", help="a node; repeatable (default: COBLOB_SOCKET)")
    parser.add_argument("--seconds", type=float, default=35, help="of each load; 0 skips them (default: %(default)s)")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    socket_paths, prefix = arguments.socket or [None], f"benchmark/{uuid.uuid4().hex[:4]}"
    clients, keys = [coblob.connect(path) for path in socket_paths], get_curve_keys(prefix)
    subscriptions = [client.subscribe(prefix + "/curves/") for client in clients]
    markets = [client.open_dataset(prefix, subscribe=True) for client in clients]
    with markets[0].begin_transaction() as transaction:
        for key in keys:
            transaction.put(key, CURVE)
            clients[0].put(key, CURVE)
    time_reads(clients[-1], markets[-1], keys, arguments.rounds)
    if arguments.seconds > 0:
        time_publishers(socket_paths, prefix, arguments.seconds, arguments.rounds)
    for subscription in subscriptions:
        subscription.close()
    clients[0].delete_prefix(prefix + "/")


if __name__ == "__main__":
    main()
