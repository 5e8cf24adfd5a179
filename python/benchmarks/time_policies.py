"""Compare set_ttl with a put, and time new blobs under policies. It needs a cluster without policies."""

import argparse
import asyncio
import contextlib
import functools
import itertools
import subprocess
import time

from timing import Statement, compare_statements, print_row

import coblob

PREFIX = "time_policies/"
POLICY_COUNT = 64
LARGE_QUOTA = 1 << 40
BATCH_BYTES = 4 << 20
MAX_BATCH_LENGTH = 500
key_numbers = itertools.count()


def time_set_ttl(client: coblob.Client, cli_path: str, size: int, round_count: int) -> None:
    key = PREFIX + "ttl"
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        async_client = loop.run_until_complete(coblob.asyncio.connect())
        variables: dict[str, object] = {
            "client": client,
            "async_client": async_client,
            "run": loop.run_until_complete,
            "key": key,
        }
        variables |= {"value": bytes(size), "cli": cli_path}
        variables["run_cli"] = functools.partial(subprocess.run, check=True, stdout=subprocess.DEVNULL)
        client.put(key, bytes(size))
        for name, put, set_ttl in [
            ("Python", "client.put(key, value, ttl=60)", "client.set_ttl(key, 60)"),
            ("asyncio", "run(async_client.put(key, value, ttl=60))", "run(async_client.set_ttl(key, 60))"),
            (
                "command line",
                "run_cli([cli, 'put', key, '-', '--ttl=60'], input=value)",
                "run_cli([cli, 'set-ttl', key, '60'])",
            ),
        ]:
            compare_statements(f"{name}, {size:,} B", [Statement(put), Statement(set_ttl)], variables, round_count)
        loop.run_until_complete(async_client.close())
    client.delete(key)


def time_new_blobs(client: coblob.Client, policies: dict[str, int], size: int, byte_count: int) -> float:
    """Return the mean time for each put in microseconds. Those under a small quota are evictable."""
    for prefix, quota in policies.items():
        client.set_policy(prefix, quota=quota, evictable=quota < LARGE_QUOTA)
    value = bytes(size)
    batch_length = max(min(BATCH_BYTES // size, MAX_BATCH_LENGTH), 1)
    batch_count = max(byte_count // size // batch_length, 1)
    start_time = time.perf_counter()
    for _ in range(batch_count):
        for number in itertools.islice(key_numbers, batch_length):
            client.put_async(f"{PREFIX}{number % POLICY_COUNT}/{number}", value)
        client.flush()
    seconds = time.perf_counter() - start_time
    client.delete_prefix(PREFIX)
    for prefix in policies:
        client.delete_policy(prefix)
    return seconds / batch_count / batch_length * 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cli", default="coblob", help="path of the command")
    parser.add_argument("--large-size", type=int, default=61 << 20)
    parser.add_argument("--put-count", type=int, default=50_000, help="of 512 B; larger values get 8 times the bytes")
    parser.add_argument("--policy-count", type=int, default=POLICY_COUNT)
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    with coblob.connect(timeout=60) as client:
        print("Microseconds for put with a ttl, and for set_ttl")
        for size in [512, arguments.large_size]:
            time_set_ttl(client, arguments.cli, size, arguments.rounds)
        print(f"Microseconds for each new blob: no policy, {arguments.policy_count} large quotas, evictions at a quota")
        large_quotas = {f"{PREFIX}{index}/": LARGE_QUOTA for index in range(arguments.policy_count)}
        for size, byte_count in [(512, arguments.put_count * 512), (1 << 20, arguments.put_count * 4096)]:
            small_quota = {PREFIX: max(byte_count // 4, 4 * size)}
            rounds = [
                [time_new_blobs(client, policies, size, byte_count) for policies in [{}, large_quotas, small_quota]]
                for _ in range(arguments.rounds)
            ]
            print_row(f"new blobs of {size:,} B", rounds)


if __name__ == "__main__":
    main()
