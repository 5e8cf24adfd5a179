import contextlib
import csv
import json
import os
import signal
import time
import tomllib
from pathlib import Path

import pytest

from support.cluster import get_process_state
from support.commands import SOURCE_DIRECTORY
from support.polling import wait_until


def list_session_pids(session_id):
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(int(path.name)) == session_id:
                pids.append(int(path.name))
    return pids


def test_report_and_history_cover_every_operation(start_bench, tmp_path):
    run = start_bench("--set=cache_bytes_per_node=300000", "--daemon-set=log.level=warning", f"--history={tmp_path}")
    report = run.wait_for_report()

    assert report["violation_count"] == 0
    assert report["overrides"]["workload"] == ["cache_bytes_per_node=300000"]
    assert report["overrides"]["daemon"] == ["log.level=warning"]
    assert report["reads"]["offered_per_second"] == pytest.approx(6 * 1500, rel=0.01)
    assert report["writes"]["offered_per_second"] == pytest.approx(130, rel=0.25)
    assert report["deletes"]["count"] == report["groups"]["created"]["writes"]["count"]
    assert report["checks"]["held_view_count"] > 0
    assert report["checks"]["read_back_count"] >= 105 + report["deletes"]["count"]
    assert report["daemons"]["totals"]["messages_sent"] > 0
    for group in report["groups"].values():
        assert 0 < group["reads"]["p50_ns"] <= group["reads"]["p99_ns"] <= group["reads"]["max_ns"]
        assert group["writes"]["count"] > 0
        assert group["writes"]["error_count"] == 0
    assert 0 < report["groups"]["created"]["reads"]["hit_ratio"] < 1

    rows = [row for path in tmp_path.glob("*.csv") for row in csv.DictReader(path.read_text().splitlines())]
    values = {"get": set(), "put": set(), "delete": set()}
    for row in rows:
        assert int(row["start_ns"]) <= int(row["end_ns"])
        if row["status"] == "ok":
            values[row["operation"]].add((row["key"], row["version"], row["tag"]))
    assert values["get"] <= values["put"]
    assert len(rows) > report["reads"]["count"] + report["writes"]["count"]


@pytest.mark.parametrize(("signal_number", "exit_code"), [(signal.SIGINT, 130), (signal.SIGKILL, -9)])
def test_interrupted_run_leaves_no_process(start_bench, tmp_path, signal_number, exit_code):
    fault = "fault=[{kind='pause', nodes=[1], at_seconds=0, duration_seconds=100}]"
    run = start_bench("--set=duration_seconds=100", f"--set={fault}", f"--dir={tmp_path}")
    run.wait_until_measuring()
    description = json.loads((tmp_path / "cluster.json").read_text())
    pids = [process["pid"] for process in description["nodes"] + description["etcd"]]
    pids += list_session_pids(run.process.pid)
    assert len(pids) >= 6 + 1 + 12

    run.process.send_signal(signal_number)
    run.wait_for_exit(exit_code)
    wait_until(lambda: all(get_process_state(f"/proc/{pid}/stat") in "XZ" for pid in pids), "all processes to exit")
    assert not run.report_path.exists()


def test_print_memory_gives_a_config_section(start_bench):
    output = start_bench("--print-memory", "--set=cache_bytes_per_node=5000000").wait_for_exit()
    assert {"[memory]", "cache = 5000000"} <= set(output.splitlines())


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--set=group.shared.reader_nodes=6"], "reader_nodes must be"),
        (["--set=group.copied.blob_count=1e8"], "of memory, but"),
        (["--socket=first.sock"], "use --set nodes=1"),
        (["--coordinator=127.0.0.1", "--machine-index=0", "--machine-count=2"], "is not HOST:PORT"),
        (["--coordinator=127.0.0.1:0", "--machine-index=0", "--machine-count=2", "--join-timeout=1"], "1 did not join"),
    ],
)
def test_invalid_run_names_the_cause(start_bench, arguments, expected_message):
    assert expected_message in start_bench(*arguments).wait_for_exit(1)


def test_finds_values_that_another_client_damaged(start_bench, start_cluster):
    cluster = start_cluster(node_count=3)
    sockets = [f"--socket={cluster.get_socket(index)}" for index in range(3)]
    run = start_bench("--set=nodes=3", "--set=group.copied.writes_per_second=0", *sockets)
    run.wait_until_measuring()
    run.send_group_signal(signal.SIGSTOP)
    values = [cluster.run_cli(0, "get", f"b1/{index}").stdout for index in range(2)]
    cluster.run_cli(0, "put", "b1/0", "-", input=values[0])
    cluster.run_cli(0, "put", "b1/1", "-", input=values[1][:500] + bytes(8) + values[1][508:])
    cluster.run_cli(0, "delete", "b1/2")
    run.send_group_signal(signal.SIGCONT)

    assert set(run.wait_for_report(1)["violations_by_kind"]) == {"duplicate_write", "torn", "lost"}


@pytest.mark.parametrize("phase", ["Loading", "Preloading"])
def test_loading_and_preloading_survive_an_outage(start_bench, start_cluster, phase):
    cluster = start_cluster(node_count=5)
    sockets = [f"--socket={cluster.get_socket(index)}" for index in (0, 0, 1)]
    run = start_bench("--set=nodes=3", "--set=group.shared.blob_count=20000", *sockets)
    run.wait_for_output(phase)
    cluster.pause_nodes(2, 3, 4)
    time.sleep(45)  # Longer than four attempts with a timeout of 10 s.
    assert run.read_output().splitlines()[-1].startswith(phase)
    cluster.resume_nodes(2, 3, 4)
    report = run.wait_for_report()

    assert report["violation_count"] == 0
    assert report["groups"]["shared"]["reads"]["not_found_count"] == 0


def test_loading_ends_after_the_load_timeout(start_bench):
    run = start_bench("--daemon-set=memory.replicas=1MiB", "--set=group.copied.blob_count=200", "--load-timeout=1")
    assert "within --load-timeout = 1 s: out_of_memory" in run.wait_for_exit(1)


def test_reports_the_reads_that_writes_block(start_bench):
    report = start_bench("--daemon-set=protocol.refill=false").wait_for_report()

    assert report["read_waits"]["by_cause"]["dropped_copy"]["seconds"] > 0
    assert report["read_waits"]["by_owner"][0]["name"].startswith("node")
    nodes = report["node_timelines"]
    assert sum(sum(node["scheduled_read_counts"]) for node in nodes) == report["reads"]["scheduled_count"]
    miss_count = sum(sum(node["overwrite_miss_counts"]["shared"]) for node in nodes)
    assert miss_count == report["groups"]["shared"]["reads"]["overwrite_miss_count"] > 0


def test_subscription_makes_new_keys_hits(start_bench):
    overrides = ["created.subscribe=true", "created.preload_cache=true", "shared.subscribe=true"]
    report = start_bench(*(f"--set=group.{override}" for override in overrides)).wait_for_report()

    assert report["violation_count"] == 0
    reads, writes = (report["groups"]["created"][name] for name in ["reads", "writes"])
    assert reads["count"] * (1 - reads["hit_ratio"]) < writes["count"] / 4


@pytest.mark.parametrize("suffix", ["", "_local"])
def test_subscribed_workload_differs_from_the_reference_by_one_field(suffix):
    reference, subscribed = (
        tomllib.loads((SOURCE_DIRECTORY / "workloads" / f"{name}{suffix}.toml").read_text())
        for name in ["reference", "reference_subscribed"]
    )
    reference["group"][-1]["subscribe"] = True
    assert subscribed == reference | {"name": f"reference_subscribed{suffix}"}


def test_cache_only_nodes_read_and_write(start_bench):
    settings = ["nodes=3", "cache_nodes=3", "group.copied.cache_node_blob_count=4", "group.created.node_role=cache"]
    report = start_bench(*(f"--set={setting}" for setting in settings)).wait_for_report()

    assert report["violation_count"] == 0
    assert (report["node_count"], report["cache_node_count"]) == (6, 3)
    assert report["reads_by_role"]["cache"]["fraction_hit"] > 0
    assert report["groups"]["created"]["writes"]["count"] > 0
