"""Runs redis-benchmark alternately against coblob-gateway and valkey-server, and prints a Markdown table of GETs.

Both servers get the same cores. A client that is slower than its server limits the rate, so the table also has the
server's CPU time per GET. The Valkey columns are those of the faster of one thread and one I/O thread per core.
"""

import argparse
import contextlib
import csv
import json
import math
import os
import socket
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

# Value size, pipeline depth, key count and request count.
CASES = [
    (512, 1, 10_000, 200_000),
    (512, 16, 10_000, 2_000_000),
    (512, 128, 10_000, 3_000_000),
    (16 << 10, 1, 1000, 150_000),
    (16 << 10, 16, 1000, 300_000),
    (1 << 20, 1, 50, 6000),
    (1 << 20, 4, 50, 6000),
]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default="build/bin")
    parser.add_argument("--valkey-program", default="valkey-server")
    parser.add_argument("--server-cores", required=True, help="a list such as 0,1")
    parser.add_argument("--client-cores", required=True)
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def run_program(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, **options).stdout.decode()


def start_server(stack, cores, command_format):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = ["taskset", "-c", cores, *(str(part).format(port=port) for part in command_format)]
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    stack.callback(process.terminate)
    time.sleep(1)
    assert process.poll() is None, f"{command} has exited"
    return process, port


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def load_keys(port, value_size, key_count):
    """Write and read each key of redis-benchmark."""
    value = os.urandom(value_size)
    with socket.create_connection(("127.0.0.1", port)) as connection, connection.makefile("rb") as replies:
        for key in (b"key:%012d" % index for index in range(key_count)):
            connection.sendall(
                b"*3\r\n$3\r\nSET\r\n$16\r\n%s\r\n$%d\r\n%s\r\nGET %s\r\n" % (key, value_size, value, key)
            )
            expected_replies = b"+OK\r\n$%d\r\n%s\r\n" % (value_size, value)
            assert replies.read(len(expected_replies)) == expected_replies


def measure_gets(server, client_cores, depth, key_count, request_count):
    """Return the GETs per second, and the server's CPU microseconds per GET."""
    process, port = server
    # One process per core, because the threads of redis-benchmark share counters and end only on a 250 ms timer.
    cores = client_cores.split(",")
    request_count //= math.isqrt(len(cores))
    command = ["-p", port, "-t", "get", "-c", 50, "-P", depth, "-r", key_count, "-n", request_count, "--csv"]
    start_cpu_seconds, start_time = read_cpu_seconds(process), time.monotonic()
    clients = [
        subprocess.Popen(["taskset", "-c", core, "redis-benchmark", *map(str, command)], stdout=subprocess.PIPE)
        for core in cores
    ]
    for client in clients:
        assert [row[0] for row in csv.reader(client.communicate()[0].decode().splitlines())] == ["test", "GET"]
    total_count = request_count * len(cores)
    return total_count / (time.monotonic() - start_time), (
        read_cpu_seconds(process) - start_cpu_seconds
    ) / total_count * 1e6


def format_rates(rates):
    return f"{statistics.median(rates) / 1000:,.1f} ({min(rates) / 1000:,.1f}-{max(rates) / 1000:,.1f})"


def print_case(servers, arguments, value_size, depth, key_count, request_count):
    runs = [
        [measure_gets(server, arguments.client_cores, depth, key_count, request_count) for server in servers]
        for _ in range(arguments.repeats)
    ]
    gateway, *peers = (list(zip(*results, strict=True)) for results in zip(*runs, strict=True))
    peer = max(peers, key=lambda results: statistics.median(results[0]))
    cells = [f"{value_size:,}", depth, format_rates(gateway[0]), format_rates(peer[0])]
    cells += [f"{statistics.median(gateway[0]) / statistics.median(peer[0]):.2f}"]
    cells += [f"{statistics.median(results[1]):.2f}" for results in (gateway, peer)]
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def main():
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        dev_command = [arguments.binary_directory / "coblob", "dev"]
        run_program(*dev_command, "up", f"--dir={directory}", "--nodes=3", "--memory=1GiB", "--detach")
        stack.callback(run_program, *dev_command, "down", f"--dir={directory}")
        node_socket = json.loads((directory / "cluster.json").read_text())["nodes"][0]["socket"]
        commands = [
            [arguments.binary_directory / "coblob-gateway", "--socket", node_socket, "--listen=127.0.0.1:{port}"]
        ]
        for thread_count in sorted({1, len(arguments.server_cores.split(","))}):
            options = ["--bind", "127.0.0.1", "--port", "{port}", "--save", "", "--io-threads", thread_count]
            commands.append([arguments.valkey_program, *options])
        servers = [start_server(stack, arguments.server_cores, command) for command in commands]

        print("| Bytes | Pipeline | Gateway, k/s | Valkey, k/s | Ratio | Gateway, CPU µs | Valkey, CPU µs |")
        print("|---|---|---|---|---|---|---|")
        for case in CASES:
            for _, port in servers:
                load_keys(port, case[0], case[2])
            print_case(servers, arguments, *case)


if __name__ == "__main__":
    main()
