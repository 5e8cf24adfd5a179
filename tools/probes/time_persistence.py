#!/usr/bin/env python3
"""Time durable writes, the recovery from a disk log and the restart from a saved file, each beside its floor.

It starts three local nodes from build/. The floors are an appending fdatasync and `dd iflag=direct` on the same disk.
"""

import argparse
import functools
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))

from support.cluster import Cluster
from support.daemon import get_saved_file
from support.persistence import SETTINGS, accept_loss, get_log_directory, wait_for_checkpoints

INDICES = range(3)
MIB = 1 << 20
BLOB_OVERHEAD_BYTES = 320


def time_call(call: Callable[[], object]) -> float:
    start = time.perf_counter()
    call()
    return time.perf_counter() - start


def time_writes(cluster: Cluster) -> None:
    client = cluster.connect()
    value = bytes(1024)
    descriptor = os.open(get_saved_file(cluster, 0).with_name("floor"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def append_value() -> None:
        os.write(descriptor, value)
        os.fdatasync(descriptor)

    calls = [
        lambda: client.put(f"k{random.randrange(100)}", value),
        append_value,
        lambda: client.put(f"k{random.randrange(100)}", value, durable=True),
    ]
    for _ in range(3):
        samples = [[time_call(call) * 1e6 for call in calls] for _ in range(400)]
        plain, floor, durable = (statistics.median(column) for column in zip(*samples, strict=True))
        print(f"median us: plain {plain:.0f}, fdatasync {floor:.0f}, durable {durable:.0f}", flush=True)


def time_writes_on_separate_disks(cluster: Cluster) -> None:
    """The syncs of one disk wait for each other, so this leaves only node 0 on it."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        cluster.terminate_nodes(*INDICES)
        for index in INDICES[1:]:
            shutil.rmtree(get_log_directory(cluster, index))
            get_log_directory(cluster, index).symlink_to(tempfile.mkdtemp(dir=directory))
        cluster.restart_nodes(*INDICES)
        cluster.connect().put("first", b"", timeout=30)
        wait_for_checkpoints(cluster)
        time_writes(cluster)


def time_direct_reads(paths: list[Path]) -> float:
    commands = [["dd", f"if={path}", "of=/dev/null", "bs=4M", "iflag=direct", "status=none"] for path in paths]
    return time_call(lambda: [subprocess.run(command, check=True) for command in commands])


def count_cached_bytes(paths: list[Path]) -> int:
    output = subprocess.run(["fincore", "-bno", "RES", *paths], capture_output=True, text=True, check=False).stdout
    return sum(map(int, output.split()))


def count_charged_bytes(cluster: Cluster, index: int, paths: list[Path]) -> int:
    """Return what a memory cgroup would count for the node: its private and shared pages, and those of its files."""
    status = Path(f"/proc/{cluster.get_node(index)['pid']}/status").read_text()
    return 1024 * sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s+(\d+)", status))) + count_cached_bytes(paths)


def time_loads(cluster: Cluster, list_files: Callable[[int], list[Path]]) -> None:
    for index in INDICES:
        paths = list_files(index)
        for path in paths:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        floor = time_direct_reads(paths)
        byte_count = sum(path.stat().st_size for path in paths)
        log_size = len(cluster.read_log(index))
        start_seconds = time_call(functools.partial(cluster.restart_nodes, index))
        peak_bytes = 0
        while not (match := re.search(r"loaded .* in (\d+) ms", cluster.read_log(index)[log_size:])):
            peak_bytes = max(peak_bytes, count_charged_bytes(cluster, index, paths))
        seconds = int(match[1]) / 1000
        print(
            f"{byte_count // MIB} MiB: dd {floor:.2f} s, load {seconds:.2f} s ({seconds / floor:.2f} times), "
            f"until the socket listens {start_seconds:.2f} s, peak with the page cache {peak_bytes // MIB} MiB",
            flush=True,
        )


def print_peak_memory(cluster: Cluster) -> None:
    texts = [Path(f"/proc/{cluster.get_node(index)['pid']}/status").read_text() for index in INDICES]
    peaks = [int(re.findall(r"VmHWM:\s+(\d+)", text)[0]) >> 10 for text in texts]
    paths = [path for index in INDICES for path in get_log_directory(cluster, index).glob("*.log")]
    print(f"peak resident MiB: {peaks}; the logs have {count_cached_bytes(paths) // MIB} MiB of page cache")


def time_restarts(cluster: Cluster, value_size: int, fraction: float) -> None:
    client = cluster.connect(timeout=60)
    limit_bytes = cluster.get_status()["memory"]["replicas"]["limit_bytes"]
    value = random.randbytes(value_size)
    blob_count = int(fraction * limit_bytes) // (value_size + BLOB_OVERHEAD_BYTES + 10)
    for index in range(blob_count * 5 // 4):
        client.put_async(f"b{index % blob_count:09}", value)
        if index % min(1 + 16 * MIB // value_size, 1000) == 0:
            client.flush()
    client.flush()
    client.sync_writes()
    cluster.kill_nodes(*INDICES)
    print("disk log:")
    time_loads(cluster, lambda index: sorted(get_log_directory(cluster, index).glob("*.log")))
    print(f"until the loss is accepted: {time_call(lambda: accept_loss(cluster)):.1f} s")
    wait_for_checkpoints(cluster)
    print_peak_memory(cluster)
    assert cluster.get_status()["replica_blob_count"] == blob_count
    cluster.terminate_nodes(*INDICES)
    print("saved file:")
    time_loads(cluster, lambda index: [get_saved_file(cluster, index)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["writes", "restarts"])
    parser.add_argument("--memory", default="1GiB", help="memory.total")
    parser.add_argument("--value-size", type=int, default=MIB)
    parser.add_argument("--fraction", type=float, default=0.85, help="of memory.replicas to fill")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="coblob-probe-") as directory:
        cluster = Cluster(directory)
        try:
            cluster.start(node_count=len(INDICES), memory=arguments.memory, settings=SETTINGS)
            wait_for_checkpoints(cluster)
            if arguments.measurement == "writes":
                print("three logs on one disk:")
                time_writes(cluster)
                print("one log on the disk, and two in memory:")
                time_writes_on_separate_disks(cluster)
            else:
                time_restarts(cluster, arguments.value_size, arguments.fraction)
        finally:
            cluster.destroy()


if __name__ == "__main__":
    main()
