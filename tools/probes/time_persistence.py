#!/usr/bin/env python3
"""Time durable writes, the recovery from a disk log or a saved file, and the reference load with persistence.

It starts local nodes from build/, and prints each figure as a ratio to its floor: an appending fdatasync and
`dd iflag=direct` on the same disk, or the same load without persistence. As root on a machine with cgroup v1, each
restarted node gets a memory cgroup below that of this process, with the least limit that it accepts.
"""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))

from support.cluster import Cluster
from support.commands import BINARY_DIRECTORY, SOURCE_DIRECTORY
from support.daemon import get_saved_file
from support.persistence import SETTINGS, accept_loss, confirm_new_log, get_log_directory, wait_for_checkpoints
from support.polling import wait_until

INDICES = range(3)
MIB = 1 << 20
BLOB_OVERHEAD_BYTES = 320
# The daemon refuses to start in a cgroup with less than memory.total plus this.
DAEMON_OVERHEAD_BYTES = 64 * MIB


def time_call(call: Callable[[], object]) -> float:
    start = time.perf_counter()
    call()
    return time.perf_counter() - start


def format_durable_ratio(columns: list[list[float]]) -> str:
    plain, floor, durable = (statistics.median(column) * 1e6 for column in columns)
    return f"{durable:.0f} / (1.5 * {plain:.0f} + {floor:.0f}) us = {durable / (1.5 * plain + floor):.2f}"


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
        samples = [[time_call(call) for call in calls] for _ in range(400)]
        alternating = format_durable_ratio([list(column) for column in zip(*samples, strict=True)])
        # The threads poll during a series of equal calls, so an ordinary put is faster there.
        consecutive = format_durable_ratio([[time_call(call) for _ in range(400)] for call in calls])
        print(f"  alternating {alternating}, consecutive {consecutive}", flush=True)


def time_writes_on_separate_disks(cluster: Cluster) -> None:
    """The syncs of one disk wait for each other, so this leaves only node 0 on it."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        cluster.terminate_nodes(*INDICES)
        for index in INDICES[1:]:
            shutil.rmtree(get_log_directory(cluster, index))
            confirm_new_log(cluster, index)
            get_log_directory(cluster, index).symlink_to(tempfile.mkdtemp(dir=directory))
        cluster.restart_nodes(*INDICES)
        cluster.connect().put("first", b"", timeout=30)
        wait_for_checkpoints(cluster)
        time_writes(cluster)


def time_direct_reads(paths: list[Path]) -> float:
    commands = [["dd", f"if={path}", "of=/dev/null", "bs=4M", "iflag=direct", "status=none"] for path in paths]
    return time_call(lambda: [subprocess.run(command, check=True) for command in commands])


@contextlib.contextmanager
def create_memory_cgroups(total_bytes: int) -> Iterator[list[Path]]:
    """Yield one cgroup for each node, or none if the machine does not permit that. Their processes must end first."""
    match = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    parent = Path("/sys/fs/cgroup/memory", match[1]) if match else None
    if parent is None or not os.access(parent, os.W_OK):
        yield []
        return
    with contextlib.ExitStack() as stack:
        cgroups = [parent / f"coblob-probe-{os.getpid()}-{index}" for index in INDICES]
        for cgroup in cgroups:
            cgroup.mkdir()
            stack.callback(cgroup.rmdir)
            (cgroup / "memory.limit_in_bytes").write_text(str(total_bytes + DAEMON_OVERHEAD_BYTES))
            (cgroup / "memory.swappiness").write_text("0")
        yield cgroups


def restart_node(cluster: Cluster, index: int, cgroups: list[Path]) -> None:
    """The node inherits its cgroup, because a later move would leave its first pages outside."""
    with contextlib.ExitStack() as stack:
        if cgroups:
            (cgroups[index] / "cgroup.procs").write_text("0")
            stack.callback((cgroups[index].parent / "cgroup.procs").write_text, "0")
        cluster.restart_nodes(index)


def time_load(cluster: Cluster, index: int, paths: list[Path], cgroups: list[Path]) -> str:
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    floor = time_direct_reads(paths)
    size = sum(path.stat().st_size for path in paths)
    log_size = len(cluster.read_log(index))
    restart_node(cluster, index, cgroups)
    match = wait_until(lambda: re.search(r"loaded .* in (\d+) ms", cluster.read_log(index)[log_size:]), "a load", 120)
    return f"{floor / (int(match[1]) / 1000):.2f} of {size / floor / 1e9:.1f} GB/s"


def print_peak_memory(cgroups: list[Path]) -> None:
    if not cgroups:
        print("  no memory cgroup could be created")
        return
    total_bytes = int((cgroups[0] / "memory.limit_in_bytes").read_text()) - DAEMON_OVERHEAD_BYTES
    peaks = [int((cgroup / "memory.max_usage_in_bytes").read_text()) / total_bytes for cgroup in cgroups]
    controls = "".join((cgroup / "memory.oom_control").read_text() for cgroup in cgroups)
    kill_count = sum(map(int, re.findall(r"oom_kill (\d+)", controls)))
    print(f"  cgroup peak / memory.total: {', '.join(f'{peak:.2f}' for peak in peaks)}; {kill_count} OOM kills")


def time_restarts(cluster: Cluster, value_size: int, fraction: float, cgroups: list[Path]) -> None:
    client = cluster.connect(timeout=60)
    limit_bytes = cluster.get_status()["memory"]["replicas"]["limit_bytes"]
    value = random.randbytes(value_size)
    blob_count = int(fraction * limit_bytes) // (value_size + BLOB_OVERHEAD_BYTES + 10)
    for index in range(blob_count * 7 // 4):
        client.put_async(f"b{index % blob_count:09}", value)
        if index % min(1 + 16 * MIB // value_size, 1000) == 0:
            client.flush()
    client.flush()
    client.sync_writes()
    cluster.kill_nodes(*INDICES)
    log_files = [sorted(get_log_directory(cluster, index).glob("*.log")) for index in INDICES]
    print(f"load rate / dd, {fraction:.0%} full of {value_size} B values:")
    print("  disk log:", ", ".join(time_load(cluster, index, log_files[index], cgroups) for index in INDICES))
    accept_loss(cluster)
    wait_for_checkpoints(cluster)
    print_peak_memory(cgroups)
    assert cluster.get_status()["replica_blob_count"] == blob_count
    assert all(client.get(f"b{index:09}") == value for index in range(0, blob_count, 1 + blob_count // 100))
    cluster.terminate_nodes(*INDICES)
    loads = [time_load(cluster, index, [get_saved_file(cluster, index)], cgroups) for index in INDICES]
    print("  saved file:", ", ".join(loads))
    wait_for_checkpoints(cluster)
    print_peak_memory(cgroups)


def time_reference_load(directory: Path, round_count: int, overrides: list[str]) -> None:
    command = [str(BINARY_DIRECTORY / "coblob"), "bench", str(SOURCE_DIRECTORY / "workloads/reference_local.toml")]
    command += [f"--report={directory}/report.json", *(f"--set={override}" for override in overrides)]
    figures: dict[str, list[tuple[float, float, float]]] = {"false": [], "true": []}
    for index in range(2 * round_count):
        setting = "true" if index % 4 in (1, 2) else "false"
        subprocess.run([*command, f"--daemon-set=persistence.enabled={setting}"], check=True, capture_output=True)
        report = json.loads((directory / "report.json").read_text())
        p99, percentage = report["writes"]["p99_ns"] / 1e6, report["reads"]["fraction_within_1us"] * 100
        core_count = report["daemons"]["mean"]["cpu_cores"]
        figures[setting].append((p99, percentage, core_count))
        print(f"persistence {setting}: write p99 {p99:.2f} ms, {percentage:.2f}% within 1 us, {core_count:.3f} cores")
    disabled, enabled = ([statistics.median(column) for column in zip(*rows, strict=True)] for rows in figures.values())
    print(f"  write p99 ratio {enabled[0] / disabled[0]:.2f}, reads {enabled[1] - disabled[1]:+.2f} points")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["writes", "restarts", "reference"])
    parser.add_argument("--memory-mib", type=int, default=1024, help="memory.total")
    parser.add_argument("--value-size", type=int, default=MIB)
    parser.add_argument("--fraction", type=float, default=0.85, help="of memory.replicas to fill")
    parser.add_argument("--rounds", type=int, default=3, help="pairs of runs of the reference load")
    parser.add_argument("--set", action="append", default=[], help="as in `coblob bench`")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="coblob-probe-")))
        if arguments.measurement == "reference":
            time_reference_load(directory, arguments.rounds, arguments.set)
            return
        is_restart = arguments.measurement == "restarts"
        cgroups = stack.enter_context(create_memory_cgroups(arguments.memory_mib * MIB)) if is_restart else []
        cluster = Cluster(directory)
        stack.callback(cluster.destroy)
        cluster.start(node_count=len(INDICES), memory=f"{arguments.memory_mib}MiB", settings=SETTINGS)
        wait_for_checkpoints(cluster)
        if is_restart:
            time_restarts(cluster, arguments.value_size, arguments.fraction, cgroups)
            return
        print("durable / (1.5 * ordinary + fdatasync), three logs on one disk:")
        time_writes(cluster)
        print("one log on the disk, and two in memory:")
        time_writes_on_separate_disks(cluster)


if __name__ == "__main__":
    main()
