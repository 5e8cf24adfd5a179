#!/usr/bin/env python3
"""Time the refill of an empty node, and the calls of a worker before and during it.

It starts three local nodes from build/, so each has all blobs. The worker makes one miss and one write at a time.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

BINARY_DIRECTORY = Path(__file__).resolve().parents[2] / "build/bin"
REFILLED_INDEX = 2


class LocalCluster:
    def __init__(self, directory: str, binary_directory: Path) -> None:
        self._directory = directory
        self._binary_directory = binary_directory

    def run_dev(self, command: str, *options: str) -> str:
        arguments = [str(self._binary_directory / "coblob"), "dev", command, "--dir", self._directory, *options]
        return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout

    def read_description(self) -> Any:
        return json.loads(Path(self._directory, "cluster.json").read_text())

    def get_node(self, index: int) -> Any:
        return self.read_description()["nodes"][index]

    def limit_downlink(self, index: int, mbit_per_second: int) -> None:
        network = self.read_description()["network"]
        router = f"coblob-{network['base_address']:x}-{network['base_port']}"
        queue = f"tbf rate {mbit_per_second}mbit burst 256k latency 50ms"
        subprocess.run(f"tc -n {router} qdisc replace dev node{index} root {queue}".split(), check=True)

    def read_metric(self, index: int, name: str) -> float:
        text = self.run_dev("fetch", f"--node={index}", "/metrics")
        return float(text.split(f"\n{name} ")[1].split()[0])

    def start_load(self, *arguments: object) -> subprocess.Popen[bytes]:
        command = [str(self._binary_directory / "blob_load"), *map(str, arguments)]
        environment = {"COBLOB_SOCKET": self.get_node(0)["socket"]}
        return subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def finish_load(process: subprocess.Popen[bytes]) -> Any:
    output, _ = process.communicate()
    if process.returncode != 0:
        sys.exit("blob_load has failed")
    return json.loads(output)


def wait_until(condition: Callable[[], bool]) -> float:
    while not condition():
        time.sleep(0.02)
    return time.perf_counter()


def time_refill(cluster: LocalCluster, value_size: int, byte_count: int, link_mbit: int | None) -> None:
    miss_key_count = 200_000
    for prefix, count, size in [("blobs/", byte_count // value_size, value_size), ("small/", miss_key_count, 8)]:
        if (statuses := finish_load(cluster.start_load("put", prefix, 0, count, size))["statuses"]) != {"ok": count}:
            sys.exit(f"the puts have failed: {statuses}")
    if link_mbit:
        cluster.limit_downlink(REFILLED_INDEX, link_mbit)
    worker = cluster.start_load("watch", "small/", 0, miss_key_count, 8)
    time.sleep(3)
    before = finish_load(worker)

    def read_copied_bytes() -> float:
        return cluster.read_metric(REFILLED_INDEX, "coblob_backfill_bytes_total")

    cluster.run_dev("stop", "--kill", "--node", str(REFILLED_INDEX))
    cluster.run_dev("restart", "--node", str(REFILLED_INDEX))
    # The shards refuse writes until the node has joined them.
    start_time = wait_until(lambda: cluster.read_metric(0, "coblob_read_only_shards") == 0 and read_copied_bytes() > 0)
    start_bytes = read_copied_bytes()
    worker = cluster.start_load("watch", "small/", 0, miss_key_count, 8)
    seconds = wait_until(lambda: cluster.read_metric(1, "coblob_under_replicated_shards") == 0) - start_time
    during = finish_load(worker)
    latencies = [
        f"{kind} p99 {before[kind]['p99_ms']:.2f} -> {during[kind]['p99_ms']:.2f} ms" for kind in ("reads", "writes")
    ]
    rate = (read_copied_bytes() - start_bytes) / seconds / 1e9
    print(f"{value_size} B: {rate:.2f} GB/s for {seconds:.1f} s; {'; '.join(latencies)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--value-sizes", type=int, nargs="+", default=[4096, 1 << 20, 64 << 20])
    parser.add_argument("--mebibytes", type=int, default=4096, help="of blobs on each node")
    parser.add_argument("--link-mbit", type=int, help="limits the link to the refilled node; requires root")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("dev_options", nargs="*", help="for `coblob dev up`, after --")
    arguments = parser.parse_args()
    if arguments.link_mbit:
        arguments.dev_options.append("--network-namespaces")
    for value_size in arguments.value_sizes:
        with tempfile.TemporaryDirectory(prefix="coblob-probe-") as directory:
            cluster = LocalCluster(directory, arguments.binary_directory)
            memory = f"--memory={arguments.mebibytes * 5 // 2 + 512}MiB"
            cluster.run_dev("up", "--nodes=3", memory, "--detach", *arguments.dev_options)
            try:
                time_refill(cluster, value_size, arguments.mebibytes << 20, arguments.link_mbit)
            finally:
                cluster.run_dev("stop", "--kill", *(f"--node={index}" for index in range(3)))
                cluster.run_dev("down")


if __name__ == "__main__":
    main()
