"""Time connect and cached reads with and without prefaulting, and cached reads of several threads."""

import argparse
import random
import statistics
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from timing import print_row

import coblob

VALUE_SIZE = 256 << 10
HOT_READ_COUNT = 200_000


def get_resident_mebibytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) >> 8


def time_reads(client: coblob.Client, keys: list[str]) -> float:
    """Return the mean time to read the first byte of a key, in microseconds."""
    start = time.perf_counter()
    for key in keys:
        client.get(key)[0]
    return (time.perf_counter() - start) / len(keys) * 1e6


def measure_client(keys: list[str], prefault: bool) -> dict[str, float]:
    resident_mebibytes, start = get_resident_mebibytes(), time.perf_counter()
    with coblob.connect(prefault=prefault) as client:
        return {
            "connect, µs": (time.perf_counter() - start) * 1e6,
            "first read of a key, µs": statistics.median(time_reads(client, [key]) for key in keys[:100]),
            "random keys, µs": time_reads(client, keys * 5),
            "added resident size, MiB": get_resident_mebibytes() - resident_mebibytes,
            "one key, µs": time_reads(client, keys[:1] * HOT_READ_COUNT),
        }


def time_threads(client: coblob.Client, keys: list[str], thread_count: int) -> float:
    """Return the microseconds per read of all threads together. Each reads its own key."""

    def read_key(key: str) -> None:
        get = client.get
        for _ in range(5 * HOT_READ_COUNT):
            get(key)

    start = time.perf_counter()
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(read_key, keys[:thread_count]))
    return (time.perf_counter() - start) / (5 * HOT_READ_COUNT * thread_count) * 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--key-count", type=int, default=4096, help="of 256 KiB each; they must fit in the cache")
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    prefix = f"benchmark/{uuid.uuid4().hex[:4]}/"
    keys = [f"{prefix}{index}" for index in range(arguments.key_count)]
    with coblob.connect(prefault=False) as client:
        for key in keys:
            client.put(key, bytes(VALUE_SIZE))
            client.get(key)
        random.shuffle(keys)
        rounds = [[measure_client(keys, prefault) for prefault in (True, False)] for _ in range(arguments.rounds)]
        print("With and without prefaulting")
        for name in rounds[0][0]:
            print_row(name, [[figures[name] for figures in pair] for pair in rounds])
    with coblob.connect() as client:
        print("One thread and four")
        print_row("get, µs", [[time_threads(client, keys, count) for count in (1, 4)] for _ in range(arguments.rounds)])
        client.delete_prefix(prefix)


if __name__ == "__main__":
    main()
