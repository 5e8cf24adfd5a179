"""Price a bond portfolio in several processes on one state of the market, while a publisher keeps changing it.

The publisher commits all curves of a tick together. The run pins one generation and passes its name to the workers,
which can be on any node. If the run is killed, its pin expires and later commits free that generation.
"""

import argparse
import itertools
import math
import multiprocessing
import os
import time

import numpy as np

import coblob
from coblob.numpy import get_array, put_array

BASE_RATES = {"usd": 0.03, "eur": 0.025, "gbp": 0.035}
PAYMENT_YEARS = np.arange(1, 31)
PARTITION_COUNT = 32
BONDS_PER_PARTITION = 1000
TICK_INTERVAL = 0.01
PIN_TTL = 60


def generate_curve(currency, tick):
    return BASE_RATES[currency] + 0.005 * np.log(PAYMENT_YEARS) + 0.002 * math.sin(tick)


def publish_ticks(socket_path, dataset_name):
    market = coblob.connect(socket_path).open_dataset(dataset_name)
    for tick in itertools.count():
        with market.begin_transaction() as transaction:
            transaction.put("tick", str(tick).encode())
            for currency in BASE_RATES:
                put_array(transaction, f"curves/{currency}", generate_curve(currency, tick))
        time.sleep(TICK_INTERVAL)


def price_partition(index, get_curve):
    random = np.random.default_rng(index)
    coupons = random.uniform(0, 0.08, BONDS_PER_PARTITION)
    maturities = random.integers(len(PAYMENT_YEARS), size=BONDS_PER_PARTITION)
    total = 0.0
    for currency in BASE_RATES:
        discount_factors = np.exp(-get_curve(currency) * PAYMENT_YEARS)
        total += 100 * (coupons * discount_factors.cumsum()[maturities] + discount_factors[maturities]).sum()
    return total


def run_worker(socket_path, dataset_name, pin, indices):
    with coblob.connect(socket_path) as client:
        snapshot = client.open_dataset(dataset_name).get_snapshot(pin=pin)
        return sum(price_partition(index, lambda name: get_array(snapshot, f"curves/{name}")) for index in indices)


def run_valuation(context, market, socket_paths):
    pin = f"run-{os.getpid()}"
    snapshot = market.pin_snapshot(pin, ttl=PIN_TTL)
    try:
        market.wait_for_change(snapshot.generation + 10)
        worker_count = 2 * len(socket_paths)
        tasks = [
            (path, market.name, pin, range(index, PARTITION_COUNT, worker_count))
            for index, path in enumerate(2 * socket_paths)
        ]
        with context.Pool(worker_count) as pool:
            total = sum(pool.starmap(run_worker, tasks))
        tick = int(bytes(snapshot.get("tick")))
    finally:
        market.delete_pin(pin)

    expected = sum(price_partition(index, lambda name: generate_curve(name, tick)) for index in range(PARTITION_COUNT))
    if not math.isclose(total, expected):
        raise SystemExit(f"expected the present value {expected} of tick {tick}, got {total}")
    print(f"priced {PARTITION_COUNT} partitions on generation {snapshot.generation}: present value {total:,.0f}")
    print(f"the market is now at generation {market.get_snapshot().generation}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", action="append", help="a node for two workers; repeatable (default: COBLOB_SOCKET)")
    parser.add_argument("--dataset", default="example/market", help="name of the dataset (default: %(default)s)")
    arguments = parser.parse_args()
    socket_paths = arguments.socket or [None]
    context = multiprocessing.get_context("spawn")
    with coblob.connect(socket_paths[0]) as client:
        market = client.open_dataset(arguments.dataset)
        generation = market.get_snapshot().generation
        context.Process(target=publish_ticks, args=[socket_paths[-1], market.name], daemon=True).start()
        market.wait_for_change(generation, timeout=60)
        run_valuation(context, market, socket_paths)


if __name__ == "__main__":
    main()
