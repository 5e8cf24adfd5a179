"""Records calls on real clusters under faults. COBLOB_PROMISE_SEED selects the faults and the workload."""

import contextlib
import functools
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import check_records
import pytest
from fault_schedule import (
    NETWORK_FAULTS,
    OVERLAPPING_FAULTS,
    PROCESS_FAULTS,
    SLOWDOWNS,
    CacheNodeSchedule,
    DelaySchedule,
    FaultSchedule,
    run_delay_emulator,
)

from support.commands import IS_LONG_RUN
from support.polling import wait_until

SEED = int(os.environ.get("COBLOB_PROMISE_SEED", "1"))
RECORDER_PATH = Path(__file__).with_name("record_calls.py")
# Delays depend on the load of the machine, so they are checked only on request.
MAX_ROUND_TRIP_MS = os.environ.get("COBLOB_PROMISE_ROUND_TRIP_MS")

require_long_run = pytest.mark.skipif(not IS_LONG_RUN, reason="requires COBLOB_LONG_TESTS=1")


@contextlib.contextmanager
def run_recorders(sockets, output_directory, *options):
    with contextlib.ExitStack() as stack:
        recorders = []
        for node, socket in enumerate(sockets):
            command = [sys.executable, RECORDER_PATH, f"--socket={socket}", f"--node={node}", f"--seed={SEED}"]
            command += ["--duration=900", f"--output={output_directory}/node{node}.jsonl.gz", *options]
            recorders.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)))
            stack.callback(recorders[-1].kill)
        assert all(recorder.stdout.readline() for recorder in recorders)
        yield recorders
        for recorder in recorders:
            recorder.terminate()
        assert [recorder.wait(60) for recorder in recorders] == [0] * len(recorders)


def check_directory(directory, *options):
    # Each recorder measures the offset of the wall clock to a few microseconds.
    return check_records.main([*map(str, directory.glob("*.jsonl.gz")), "--clock-error-ms=0.05", *options])


def check_cluster_under_faults(
    cluster, node_count, directory, create_schedule, kinds, recorder_options=(), refill=True
):
    try:
        with run_recorders(map(cluster.get_socket, range(node_count)), directory, *recorder_options) as recorders:
            schedule = create_schedule(cluster, recorders)
            if MAX_ROUND_TRIP_MS:
                time.sleep(3)  # Pushes are checked only before the first fault.
            schedule.run_faults(kinds)
    finally:
        for node in range(node_count):
            (directory / f"node{node}.log").write_text(cluster.read_log(node))
    (directory / "faults.json").write_text(json.dumps(schedule.faults))
    options = [f"--max-round-trip-ms={MAX_ROUND_TRIP_MS}"] if MAX_ROUND_TRIP_MS else []
    options += [] if refill else ["--without-refill"]
    assert check_directory(directory, f"--faults={directory}/faults.json", *options) == 0
    assert cluster.get_running_indices() == list(range(node_count))


def check_under_faults(start_cluster, directory, kinds, durations, node_count, refill, tls):
    settings = {"protocol.refill": refill, "mirror.poison_freed_values": True}
    namespaces = not set(kinds).issubset(PROCESS_FAULTS)
    cluster = start_cluster(node_count=node_count, memory="512MiB", settings=settings, tls=tls, namespaces=namespaces)
    create_schedule = functools.partial(FaultSchedule, seed=f"{SEED}/{refill}/{tls}", durations=durations)
    check_cluster_under_faults(cluster, node_count, directory, create_schedule, kinds, refill=refill)


def test_process_faults(start_cluster, tmp_path):
    check_under_faults(start_cluster, tmp_path, PROCESS_FAULTS, [0.3, 1.2], node_count=5, refill=True, tls=False)


def test_network_faults(start_cluster, tmp_path):
    check_under_faults(start_cluster, tmp_path, NETWORK_FAULTS, [1.4], node_count=5, refill=False, tls=True)


def test_policies_and_ttl_changes(start_cluster, tmp_path):
    node_count = 4
    cluster = start_cluster(node_count=node_count, memory="256MiB", settings={"mirror.poison_freed_values": True})

    def create_schedule(cluster, recorders):
        time.sleep(4)  # The workload fills a quota before the first fault.
        return FaultSchedule(cluster, recorders, SEED, durations=[1.2])

    options = ["--policies", "--rate=100"]
    check_cluster_under_faults(cluster, node_count, tmp_path, create_schedule, ["kill_one"], options)


def test_slowdowns(start_cluster, tmp_path):
    check_under_faults(start_cluster, tmp_path, SLOWDOWNS, [2.5], node_count=5, refill=True, tls=False)


@pytest.mark.parametrize(
    ("kinds", "durations"),
    [
        pytest.param(["kill_one", "pause_node", "terminate_one"], [0.3, 1.2], id="short"),
        pytest.param(
            ["kill_two", "pause_node", "pause_daemon", "terminate_one", "isolate_node", "cut_links_one_way"] * 2,
            [0.2, 0.8, 1.5, 4],
            id="long",
            marks=require_long_run,
        ),
    ],
)
def test_cache_only_nodes(start_cluster, tmp_path, kinds, durations):
    cluster = start_cluster(
        node_count=5,
        cache_node_count=2,
        memory="512MiB",
        settings={"mirror.poison_freed_values": True},
        tls=True,
        namespaces=not set(kinds).issubset(PROCESS_FAULTS),
    )
    create_schedule = functools.partial(CacheNodeSchedule, seed=SEED, durations=durations, storage_node_count=5)
    check_cluster_under_faults(cluster, 7, tmp_path, create_schedule, kinds)


@pytest.mark.parametrize(
    ("delays_ms", "other_kinds", "duration"),
    [
        pytest.param([600], [], 2.5, id="short"),
        pytest.param(
            [300, 700, 1500, 3000],
            ["delay_node_and_pause_another", "pause_without_etcd"],
            7,
            id="long",
            marks=require_long_run,
        ),
    ],
)
def test_late_nodes(start_cluster, tmp_path, delays_ms, other_kinds, duration):
    node_count = 6
    cluster = start_cluster(node_count=node_count, memory="512MiB", namespaces=True)
    with run_delay_emulator(cluster) as set_delay:
        create_schedule = functools.partial(
            DelaySchedule, seed=SEED, durations=[duration], set_delay=set_delay, delays_ms=delays_ms
        )
        kinds = ["delay_node"] * len(delays_ms) + other_kinds
        check_cluster_under_faults(cluster, node_count, tmp_path, create_schedule, kinds)
    metrics = "".join(cluster.fetch_page(node, "/metrics") for node in range(node_count))
    backup_read_count = sum(map(float, re.findall(r"^coblob_backup_reads_total\S* (\S+)", metrics, re.MULTILINE)))
    print(f"{backup_read_count=}")
    assert backup_read_count > 0


@require_long_run
@pytest.mark.parametrize(("refill", "tls"), [(True, True), (False, False)])
def test_long_slowdowns(start_cluster, tmp_path, refill, tls):
    check_under_faults(start_cluster, tmp_path, SLOWDOWNS * 2, [3, 13], node_count=6, refill=refill, tls=tls)


@require_long_run
@pytest.mark.parametrize(
    ("node_count", "refill", "tls"), [(5, True, True), (5, False, False), (7, True, False), (6, False, True)]
)
def test_all_faults(start_cluster, tmp_path, node_count, refill, tls):
    durations = [0.2, 0.4, 0.8, 1.5, 3, 13]
    check_under_faults(start_cluster, tmp_path, PROCESS_FAULTS + NETWORK_FAULTS, durations, node_count, refill, tls)


@require_long_run
@pytest.mark.parametrize("refill", [True, False])
def test_overlapping_faults(start_cluster, tmp_path, refill):
    kinds = [*OVERLAPPING_FAULTS, "kill_two", "kill_during_recovery"] * 4
    check_under_faults(start_cluster, tmp_path, kinds, [0.1, 0.3, 0.6, 1.2], node_count=6, refill=refill, tls=False)


@require_long_run
def test_faults_that_outlast_the_timeout(start_cluster, tmp_path):
    """A call that waits for the failed node or link reaches its timeout, which violates P7."""
    kinds = ["kill_two", "pause_node", "isolate_node", "isolate_from_peers", "cut_links", "cut_links_one_way"]
    check_under_faults(start_cluster, tmp_path, kinds, [13], node_count=5, refill=True, tls=False)


def test_detects_split_brain(start_cluster, tmp_path, capsys):
    """Two separate clusters behave like one whose halves both accept writes."""
    sockets = [start_cluster(node_count=3).get_socket(0) for _ in range(2)]
    with run_recorders(sockets, tmp_path):
        wait_until(lambda: all(path.stat().st_size > 30_000 for path in tmp_path.glob("*.gz")), "30 kB per record")
    assert check_directory(tmp_path) == 1
    violations = json.loads(capsys.readouterr().out.splitlines()[-1])["violations"]
    assert {"stale_or_lost", "repeated_version", "version_not_increasing"} <= set(violations)
