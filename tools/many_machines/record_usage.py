#!/usr/bin/env python3
"""Every two seconds, print one JSON line with this machine's resource totals and the metrics of its daemon."""

import argparse
import collections
import contextlib
import http.client
import json
import os
import time
import urllib.request
from pathlib import Path

INTERVAL_SECONDS = 2
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_machine_totals() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    totals = {f"cpu.{state}": int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks, strict=False)}
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    totals |= {f"tcp.{name}": int(values[names.index(name)]) for name in ("OutSegs", "RetransSegs", "ActiveOpens")}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, fields = line.split(":")
        totals[f"received_bytes.{interface.strip()}"] = int(fields.split()[0])
        totals[f"sent_bytes.{interface.strip()}"] = int(fields.split()[8])
    totals["available_bytes"] = int(Path("/proc/meminfo").read_text().split()[7]) * 1024
    return totals


def add_process_times(process_times: dict[tuple[str, str], float]) -> dict[str, float]:
    """Return the CPU seconds by program name. `process_times` retains those of processes that have exited."""
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, ValueError):  # The process has exited, or its name is not UTF-8.
            head, _, tail = path.read_text().rpartition(")")
            user_ticks, system_ticks = map(int, tail.split()[11:13])
            process_times[path.parent.name, head.partition("(")[2].split("/")[0]] = user_ticks + system_ticks
    ticks: dict[str, float] = collections.defaultdict(float)
    for (_, name), count in process_times.items():
        ticks[name] += count
    return {f"process.{name}": count / TICKS_PER_SECOND for name, count in ticks.items() if count >= TICKS_PER_SECOND}


def read_daemon_totals(pid: int, metrics_url: str) -> dict[str, float]:
    totals = {}
    with contextlib.suppress(OSError, http.client.HTTPException):
        running_ns, runnable_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
        totals = {"control.running": round(running_ns / 1e9, 2), "control.runnable": round(runnable_ns / 1e9, 2)}
        with urllib.request.urlopen(metrics_url, timeout=INTERVAL_SECONDS) as response:
            for line in response.read().decode().splitlines():
                name, _, value = line.rpartition(" ")
                if not line.startswith("#") and "_bucket" not in name and "owner=" not in name and float(value) != 0:
                    totals[name.removeprefix("coblob_").replace('"', "")] = round(float(value), 2)
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("daemon_pid", type=int)
    parser.add_argument("metrics_url")
    options = parser.parse_args()
    process_times: dict[tuple[str, str], float] = {}
    while True:
        sample = {"time": round(time.time(), 2)} | read_machine_totals() | add_process_times(process_times)
        print(json.dumps(sample | read_daemon_totals(options.daemon_pid, options.metrics_url)), flush=True)
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)  # All machines sample at the same times.


if __name__ == "__main__":
    main()
