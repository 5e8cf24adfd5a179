#!/usr/bin/env python3
"""Record writes until the cluster loses power, and then check docs/persistence.md against the record.

write       runs until it is killed or for --duration. Keep its output on a disk that keeps its power.
check-lost  runs after the restart, before `coblob accept-data-loss`: no read may return an older state.
verify      runs afterwards: each shard must have a prefix with the durable and synced writes, within max_lag.

Times are compared only within one record, so the clocks of the machines need not agree.
"""

import argparse
import collections
import dataclasses
import itertools
import json
import random
import sys
import threading
import time
from pathlib import Path

import coblob

KEYS_PER_THREAD = 40
VALUE_SIZES = [20] * 60 + [3000] * 30 + [60_000] * 9 + [400_000]
SYNC_INTERVAL_SECONDS = 0.7


@dataclasses.dataclass
class Write:
    key: str
    shard: int
    number: int  # Increases with each write of the key.
    size: int | None  # None for a delete.
    is_durable: bool
    start: float
    end: float | None = None
    version: int | None = None  # Set once it is acknowledged.
    has_failed: bool = False
    is_synced: bool = False
    exceeds_lag: bool = False


def make_value(key: str, number: int, size: int) -> bytes:
    return b"%19d " % number + random.Random(f"{key} {number}").randbytes(size - 20)


class Writer:
    """Each key has one thread, which writes it sequentially. Only thread 0 is durable, so that the others lag."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._client = coblob.connect(arguments.socket)
        self._output = arguments.output.open("w", buffering=1)
        self._lock = threading.Lock()
        self._deadline = time.monotonic() + arguments.duration

    def run_threads(self) -> None:
        threads = [threading.Thread(target=self._write_keys, args=[index]) for index in range(4)]
        if not self._arguments.plain_only:
            threads.append(threading.Thread(target=self._repeat_syncs))
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def _record_event(self, **fields: object) -> None:
        with self._lock:
            self._output.write(json.dumps(fields) + "\n")

    def _write_keys(self, thread_index: int) -> None:
        generator = random.Random()
        keys = [f"{self._arguments.prefix}/{thread_index}/{index}" for index in range(KEYS_PER_THREAD)]
        shards = {key: self._client.run_admin_command(f"locate {key}")["shard"] for key in keys}
        is_durable = thread_index == 0 and not self._arguments.plain_only
        for number in itertools.takewhile(lambda _: time.monotonic() < self._deadline, itertools.count(1)):
            key = generator.choice(keys)
            size = None if generator.random() < 0.1 else generator.choice(VALUE_SIZES)
            write = Write(key, shards[key], number, size, is_durable, time.monotonic())
            self._record_event(start=dataclasses.asdict(write))
            try:
                if size is None:
                    version = self._client.delete(key, durable=is_durable)
                else:
                    version = self._client.put(key, make_value(key, number, size), durable=is_durable)
                self._record_event(key=key, end=time.monotonic(), version=version)
            except coblob.OutcomeUnknownError:
                keys.remove(key)  # The write could take effect after a later one.
                if not keys:
                    return
            except coblob.Error:
                self._record_event(key=key, has_failed=True)
            time.sleep(generator.uniform(0, 0.2 if is_durable else 0.004))

    def _repeat_syncs(self) -> None:
        while time.monotonic() < self._deadline:
            time.sleep(SYNC_INTERVAL_SECONDS)
            start = time.monotonic()
            try:
                self._client.sync_writes()
            except coblob.Error:
                continue
            self._record_event(sync_start=start)


def read_record(path: Path, max_lag: float) -> list[Write]:
    writes: list[Write] = []
    last_writes: dict[str, Write] = {}
    sync_start = 0.0
    for line in path.read_text().split("\n")[:-1]:
        event = json.loads(line)
        if "start" in event:
            writes.append(Write(**event["start"]))
            last_writes[writes[-1].key] = writes[-1]
        elif "sync_start" in event:
            sync_start = event["sync_start"]
        else:
            vars(last_writes[event["key"]]).update(event)
    last_starts = {write.shard: write.start for write in writes if write.version}
    for write in writes:
        write.is_synced = write.end is not None and write.end < sync_start
        write.exceeds_lag = write.end is not None and write.end + max_lag < last_starts[write.shard]
    return writes


def find_source(value: bytes | None, writes: list[Write], min_number: int) -> Write | None:
    """Return the oldest write from min_number on that explains value. Number 0 is the initial absence."""
    for write in [dataclasses.replace(writes[0], number=0, size=None, version=None, has_failed=False), *writes]:
        if write.number < min_number or write.has_failed or (write.size is None) != (value is None):
            continue
        if value is None or write.size is None:
            return write
        if value.startswith(b"%19d " % write.number) and value == make_value(write.key, write.number, write.size):
            return write
    return None


def read_value(client: coblob.Client, key: str) -> bytes | None:
    try:
        return bytes(client.get(key))
    except coblob.NotFoundError:
        return None


def group_by_key(writes: list[Write]) -> dict[str, list[Write]]:
    groups = collections.defaultdict(list)
    for write in writes:
        groups[write.key].append(write)
    return groups


def check_lost(client: coblob.Client, writes: list[Write]) -> list[str]:
    violations = []
    counts: collections.Counter[str] = collections.Counter()
    for key, key_writes in group_by_key(writes).items():
        try:
            value = read_value(client, key)
        except (coblob.DataLostError, coblob.UnavailableError) as error:
            counts[type(error).__name__] += 1
            continue
        counts["answered"] += 1
        last_number = max((write.number for write in key_writes if write.version), default=0)
        if find_source(value, key_writes, last_number) is None:
            violations.append(f"{key} has a state from before write {last_number}, and no loss was accepted")
    print(f"reads: {dict(counts)}")
    return violations


def verify_recovery(client: coblob.Client, writes: list[Write]) -> list[str]:
    groups = group_by_key(writes)
    values = {key: read_value(client, key) for key in groups}
    last_versions: dict[int, int] = collections.defaultdict(int)
    recovered_writes = [find_source(values[key], key_writes, 0) for key, key_writes in groups.items()]
    required_writes = [write for write in writes if write.is_durable or write.is_synced or write.exceeds_lag]
    for write in recovered_writes + required_writes:
        if write and write.version:
            last_versions[write.shard] = max(last_versions[write.shard], write.version)

    violations = []
    lost_writes = []
    for key, key_writes in groups.items():
        acknowledged = [write for write in key_writes if write.version]
        required = [write for write in acknowledged if (write.version or 0) <= last_versions[write.shard]]
        source = find_source(values[key], key_writes, required[-1].number if required else 0)
        if source is None:
            violations.append(
                f"{key} has {(values[key] or b'no value')[:20]!r}, but must have at least {required[-1:]}"
            )
        else:
            lost_writes += [write for write in acknowledged if write.number > source.number]
    acknowledged = [write for write in writes if write.version]
    print(
        f"{len(acknowledged)} acknowledged writes: {sum(write.is_durable for write in acknowledged)} durable, "
        f"{sum(write.is_synced for write in acknowledged)} synced, {len(lost_writes)} lost"
    )
    if lost_times := [write.end for write in lost_writes if write.end]:
        print(f"the lost writes span {max(lost_times) - min(lost_times):.3f} s, if the records have one clock")
    return violations if acknowledged else ["the records have no acknowledged write"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--socket", help="[default: COBLOB_SOCKET]")
    commands = parser.add_subparsers(dest="command", required=True)
    write_parser = commands.add_parser("write")
    write_parser.add_argument("--prefix", required=True, help="of the keys; it must be new, and differ for each writer")
    write_parser.add_argument("--output", type=Path, required=True)
    write_parser.add_argument("--duration", type=float, default=600)
    write_parser.add_argument("--plain-only", action="store_true", help="no durable write and no sync")
    for name in ["check-lost", "verify"]:
        check_parser = commands.add_parser(name)
        check_parser.add_argument("records", type=Path, nargs="+")
        check_parser.add_argument("--max-lag", type=float, default=5.0, help="persistence.max_lag in seconds")
    arguments = parser.parse_args()
    if arguments.command == "write":
        Writer(arguments).run_threads()
        return 0
    writes = [write for path in arguments.records for write in read_record(path, arguments.max_lag)]
    check = check_lost if arguments.command == "check-lost" else verify_recovery
    violations = check(coblob.connect(arguments.socket), writes)
    print(*violations, f"{len(violations)} violations", sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
