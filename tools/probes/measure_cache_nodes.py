#!/usr/bin/env python3
"""Measures on this machine how fast cache-only nodes join, and what their failures and those of a parent cost."""

import argparse
import contextlib
import json
import multiprocessing
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import coblob

KEY_COUNT = 20
OBSERVATION_SECONDS = 5
SOCKETS_PER_PROCESS = 10  # One interpreter would be slower than the nodes.


def write_keys(socket: str, connection: Connection) -> None:
    """Rewrite the first key until connection has input, and then send the longest latency."""
    client = coblob.connect(socket)
    longest_seconds = 0.0
    connection.send(None)
    while not connection.poll(0.01):
        start = time.monotonic()
        client.put("curves/0", bytes(4096))
        longest_seconds = max(longest_seconds, time.monotonic() - start)
    connection.send(longest_seconds)


def read_first_value(socket: str) -> tuple[float, float]:
    """Return the seconds from the start of the node until its first read, and the time of that start."""
    while True:
        with contextlib.suppress(coblob.UnavailableError):
            client = coblob.connect(socket)
            break
        time.sleep(0.05)
    client.get("curves/0")
    uptime_seconds = client.run_admin_command("status_summary")["uptime_seconds"]
    return uptime_seconds, time.monotonic() - uptime_seconds


def read_first_values(sockets: list[str], connection: Connection) -> None:
    connection.send(None)
    with ThreadPoolExecutor(len(sockets)) as executor:
        connection.send(list(executor.map(read_first_value, sockets)))


@contextlib.contextmanager
def run_process(function: Callable[[Any, Connection], None], argument: Any) -> Iterator[Connection]:
    connection, process_connection = multiprocessing.Pipe()
    process = multiprocessing.get_context("spawn").Process(
        target=function, args=(argument, process_connection), daemon=True
    )
    process.start()
    process_connection.close()
    yield connection
    process.join()


def is_hit(client: coblob.Client) -> bool:
    miss_count = client.miss_count
    for index in range(KEY_COUNT):
        client.get(f"curves/{index}")
    return client.miss_count == miss_count


class Experiment:
    def __init__(self, executable: Path, directory: Path, storage_node_count: int, cache_node_count: int) -> None:
        self.executable = executable
        self.directory = directory
        self.storage_node_count = storage_node_count
        self.children = range(storage_node_count, storage_node_count + cache_node_count)
        self.clients: dict[int, coblob.Client] = {}

    def run_dev(self, command: str, *arguments: str) -> None:
        subprocess.run(
            [self.executable, "dev", command, f"--dir={self.directory}", *arguments],
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def get_socket(self, index: int) -> str:
        return str(self.directory / f"node{index}.sock")

    def send_signal(self, indices: range | list[int], signal_number: int) -> None:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        for index in indices:
            os.kill(nodes[index]["pid"], signal_number)

    def get_status(self, index: int) -> Any:
        return coblob.connect(self.get_socket(index)).run_admin_command("status")

    def sum_epochs(self) -> int:
        return sum(shard["epoch"] for shard in self.get_status(0)["shards"])

    def start_children(self, command: str, *arguments: str) -> None:
        sockets = [self.get_socket(index) for index in self.children]
        with contextlib.ExitStack() as stack:
            connections = [
                stack.enter_context(run_process(read_first_values, sockets[index : index + SOCKETS_PER_PROCESS]))
                for index in range(0, len(sockets), SOCKETS_PER_PROCESS)
            ]
            for connection in connections:
                connection.recv()
            self.run_dev(command, *arguments)
            results = [result for connection in connections for result in connection.recv()]
        self.clients = {index: coblob.connect(self.get_socket(index)) for index in self.children}
        total_seconds = max(map(sum, results)) - min(start for _, start in results)
        delays = sorted(delay for delay, _ in results)
        counts = sorted(self.get_status(index)["child_count"] for index in range(self.storage_node_count))
        print(
            f"join: all in {total_seconds:.2f} s; first read after {delays[len(delays) // 2]:.2f} s at the median and "
            f"{delays[-1]:.2f} s at most; {counts[0]} to {counts[-1]} children per parent",
            flush=True,
        )

    def fill_caches(self) -> None:
        for client in self.clients.values():
            while not is_hit(client):
                pass

    @contextlib.contextmanager
    def measure_writes(self, name: str) -> Iterator[None]:
        with run_process(write_keys, self.get_socket(0)) as connection:
            connection.recv()
            self.fill_caches()
            epoch_sum = self.sum_epochs()
            yield
            time.sleep(OBSERVATION_SECONDS)
            connection.send(None)
            seconds = connection.recv()
        print(f"{name}: longest write {seconds:.3f} s, {self.sum_epochs() - epoch_sum} record changes", flush=True)

    def measure_child_faults(self) -> None:
        with self.measure_writes("no fault"):
            pass
        with self.measure_writes("all paused"):
            self.send_signal(self.children, signal.SIGSTOP)
        self.send_signal(self.children, signal.SIGCONT)
        for name, signal_number in [("all killed", signal.SIGKILL), ("all terminated", signal.SIGTERM)]:
            with self.measure_writes(name):
                self.send_signal(self.children, signal_number)
            self.start_children("restart", *(f"--node={index}" for index in self.children))

    def measure_parent_fault(self, name: str, parent: int, signal_number: int) -> None:
        children = [int(child["name"].removeprefix("node")) for child in self.get_status(parent)["children"]]
        self.fill_caches()
        start = time.monotonic()
        self.send_signal([parent], signal_number)

        def find_last_miss(index: int) -> float:
            last_miss = start
            while time.monotonic() < start + OBSERVATION_SECONDS:
                if not is_hit(self.clients[index]):
                    last_miss = time.monotonic()
                time.sleep(0.01)
            return last_miss

        with ThreadPoolExecutor(len(children)) as executor:
            seconds = max(executor.map(find_last_miss, children)) - start
        print(f"parent {name}: the hits of its {len(children)} children resume within {seconds:.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="path of the coblob command")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--cache-nodes", type=int, default=200)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="coblob-") as directory:
        experiment = Experiment(arguments.executable, Path(directory), arguments.nodes, arguments.cache_nodes)
        experiment.run_dev("up", f"--nodes={arguments.nodes}", "--tls", "--detach", f"--owner-pid={os.getpid()}")
        try:
            with coblob.connect(experiment.get_socket(0)) as client:
                for index in range(KEY_COUNT):
                    client.put(f"curves/{index}", bytes(4096))
            experiment.start_children("add", f"--cache-nodes={arguments.cache_nodes}")
            experiment.measure_child_faults()
            experiment.measure_parent_fault("terminated", 1, signal.SIGTERM)
            experiment.measure_parent_fault("killed", 2, signal.SIGKILL)
            experiment.measure_parent_fault("paused", 3, signal.SIGSTOP)
        finally:
            experiment.run_dev("down")


if __name__ == "__main__":
    main()
