#!/usr/bin/env python3
"""Print where the time of a benchmark on many machines went, from the archives of `run_machine collect`."""

import argparse
import bisect
import collections
import json
import statistics
import tarfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Sample = dict[str, float]

PHASE_NAMES = ("load", "preload", "run", "read_back")
LISTED_COUNT = 12


class Usage:
    """One machine's samples in an interval."""

    def __init__(self, samples: list[Sample], start: float, end: float) -> None:
        times = [sample["time"] for sample in samples]
        first = max(bisect.bisect_left(times, start) - 1, 0)
        self.samples = samples[first : max(bisect.bisect_right(times, end), first + 2)]
        self.daemon_samples = [sample for sample in self.samples if "uptime_seconds" in sample]

    def get_rate(self, name: str) -> float:
        samples = self.samples if name.split(".")[0] != name else self.daemon_samples
        if len(samples) < 2:
            return 0
        return max(samples[-1].get(name, 0) - samples[0].get(name, 0), 0) / (samples[-1]["time"] - samples[0]["time"])

    def get_mean(self, name: str) -> float:
        return statistics.fmean([sample.get(name, 0) for sample in self.daemon_samples] or [0])

    def get_stolen_fraction(self) -> float:
        return self.get_rate("cpu.steal") / sum(self.get_rate(name) for name in self.samples[0] if name[:4] == "cpu.")


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(fraction * len(ordered)), len(ordered) - 1)]


def format_quantiles(values: Iterable[float], number_format: str = ".3g") -> str:
    listed = list(values)
    return " / ".join(format(get_quantile(listed, fraction), number_format) for fraction in (0.5, 0.9, 1))


def format_means(usages: list[Usage], prefix: str, get_value: Callable[[Usage, str], float], count: int) -> str:
    names = {name for usage in usages for sample in usage.samples for name in sample if name.startswith(prefix)}
    means = collections.Counter({name: statistics.fmean(get_value(usage, name) for usage in usages) for name in names})
    return ", ".join(
        f"{name.removeprefix(prefix).rstrip('}')} {mean:.4g}" for name, mean in means.most_common(count) if mean > 0
    )


def print_usage(usages: list[Usage]) -> None:
    for label, prefix, get_value, count in (
        ("cores by state", "cpu.", Usage.get_rate, LISTED_COUNT),
        ("cores by program", "process.", Usage.get_rate, 4),
        ("control thread, cores", "control.", Usage.get_rate, LISTED_COUNT),
        ("bytes sent/s", "sent_bytes.", Usage.get_rate, 2),
        ("TCP/s", "tcp.", Usage.get_rate, LISTED_COUNT),
        ("waiting reads", "read_wait_seconds_total{cause=", Usage.get_rate, LISTED_COUNT),
        ("reads that waited/s", "read_waits_total{cause=", Usage.get_rate, LISTED_COUNT),
        ("waiting writes", "waiting_writes{stage=", Usage.get_mean, LISTED_COUNT),
        ("unfinished writes", "write_duration_seconds_sum", Usage.get_rate, 1),
        ("writes/s", "writes_total{status=", Usage.get_rate, LISTED_COUNT),
        ("rate-limited share", "congested{scope=", Usage.get_mean, LISTED_COUNT),
        ("messages sent/s", "sent_messages_by_type_total{type=", Usage.get_rate, 2 * LISTED_COUNT),
    ):
        print(f"  {label}: {format_means(usages, prefix, get_value, count)}")
    print("  stolen CPU time:", format_quantiles((usage.get_stolen_fraction() for usage in usages), ".0%"))
    print("  control thread:", format_quantiles(usage.get_rate("control.running") for usage in usages))
    print("  retransmissions/s:", format_quantiles(usage.get_rate("tcp.RetransSegs") for usage in usages))


def describe_machine(usage: Usage) -> str:
    return (
        f"stolen {usage.get_stolen_fraction():.0%}, idle {usage.get_rate('cpu.idle'):.1f} cores, "
        f"control thread {usage.get_rate('control.running'):.2f}, "
        f"{usage.get_rate('tcp.RetransSegs'):.0f} retransmissions/s, owns {usage.get_mean('owned_shards'):.1f} shards, "
        f"rate-limited {usage.get_mean('congested{scope=link}'):.0%}"
    )


def print_phases(report: Json, samples: dict[int, list[Sample]]) -> None:
    for name in PHASE_NAMES:
        phases = {
            machine["index"]: machine["phases"][name]
            for machine in report["machines"]
            if machine["index"] in samples and name in machine.get("phases", {})
        }
        start = next(iter(phases.values()))["start_unix_seconds"]
        durations = {index: phase["seconds"] for index, phase in phases.items()}
        print(f"\n{name}, seconds: {format_quantiles(durations.values())}")
        if name == "run":
            continue
        end = start + get_quantile(durations.values(), 0.9)
        print_usage([Usage(samples[index], start, end) for index in phases])
        for index in sorted(durations, key=durations.__getitem__)[-4:]:
            usage = Usage(samples[index], start, start + durations[index])
            print(f"  last: machine {index}, {durations[index]:.1f} s; {describe_machine(usage)}")


def print_measurement(report: Json, samples: dict[int, list[Sample]], period_seconds: int) -> None:
    second_count = len(report["timeline"])
    for offset in range(0, second_count, period_seconds or second_count):
        seconds = slice(offset, min(offset + (period_seconds or second_count), second_count))
        start = report["machines"][0]["phases"]["measurement"]["start_unix_seconds"]
        usages = {index: Usage(rows, start + offset, start + seconds.stop) for index, rows in samples.items()}
        print(f"\nmeasurement, {offset} to {seconds.stop} s")
        print_usage(list(usages.values()))
        served = {
            node["machine_index"]: sum(node["answered_read_counts"][seconds])
            / max(sum(node["scheduled_read_counts"][seconds]), 1)
            for node in report["node_timelines"]
            if node["machine_index"] in usages
        }
        print("  reads not served:", format_quantiles((1 - fraction for fraction in served.values()), ".2%"))
        for index in sorted(served, key=served.__getitem__)[:6]:
            print(f"  fewest reads: machine {index}, {served[index]:.1%}; {describe_machine(usages[index])}")
        waiting_counts = {
            index: {
                stage: round(usage.get_mean(f"waiting_writes{{stage={stage}}}"))
                for stage in ("writer_queue", "owner_queue", "replication", "invalidation", "term_barrier")
            }
            for index, usage in usages.items()
        }
        for index in sorted(usages, key=lambda index: -sum(waiting_counts[index].values()))[:6]:
            print(f"  most writes wait: machine {index}, {waiting_counts[index]}; {describe_machine(usages[index])}")


def read_archive(path: Path) -> dict[str, bytes]:
    with tarfile.open(path) as archive:
        return {Path(member.name).name: file.read() for member in archive if (file := archive.extractfile(member))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="the NAME of `run_machine bench`")
    parser.add_argument("archives", nargs="+", type=Path, help="each is named MACHINE_INDEX.txz")
    parser.add_argument("--period-seconds", type=int, default=0, help="default: the whole measurement")
    options = parser.parse_args()
    archives = {int(path.stem): read_archive(path) for path in options.archives}
    report = json.loads(archives.pop(0)[f"{options.name}.json"])
    samples = {
        index: [json.loads(line) for line in files["usage.jsonl"].splitlines()] for index, files in archives.items()
    }
    end_time = report["machines"][0]["phases"]["read_back"]["start_unix_seconds"]
    samples = {index: rows for index, rows in samples.items() if rows[-1]["time"] > end_time}
    print(f"{len(samples)} of {len(archives)} machines have a complete recording.")
    print("Three figures are the median, the 90th percentile and the maximum of the machines; others are their means.")
    print_phases(report, samples)
    print_measurement(report, samples, options.period_seconds)


if __name__ == "__main__":
    main()
