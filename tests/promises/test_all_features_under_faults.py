"""All recorders run at once on a cluster with cache-only nodes, gateways, policies and persistence.

After the faults and the read-backs, all nodes are killed, and the recovery from the disk logs is checked.
"""

import collections
import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import dataset_checks
import pytest
from call_history import History, group_by
from check_records import summarize_history
from combined_schedule import LARGE_PACKET_FAULTS, RESTART_FAULTS, CombinedSchedule
from fault_schedule import NETWORK_FAULTS, OVERLAPPING_FAULTS, PROCESS_FAULTS, run_delay_emulator
from policy_workload import POLICIES
from promise_checks import find_violations
from record_dataset_calls import DATASET_NAME, Recorder
from record_gateway_calls import check_increments, resolve_versions
from test_power_loss import make_command, run_check
from test_promises_under_faults import MAX_ROUND_TRIP_MS, SEED, require_long_run, run_recorders

import coblob
from support.commands import BINARY_DIRECTORY, SOURCE_DIRECTORY
from support.gateway import Gateway
from support.persistence import SETTINGS, accept_loss, wait_for_loss
from support.policies import wait_for_exact_usage
from support.polling import wait_until

STORAGE_NODES = range(5)
NODES = range(7)
DATASET_NODES, GATEWAY_NODES, POWER_LOSS_NODES = [0, 5], [1, 2, 6], [3, 4]
# A round with two or more sharers goes through relays in the second after a takeover, and is otherwise direct.
RELAY_SETTINGS = {"protocol.relay_min_sharers": 2, "protocol.relay_chain_length": 2}
RECORDER_OPTIONS = ["--policies", "--durable", "--extended", f"--coblob={BINARY_DIRECTORY}/coblob", "--rate=200"]
TAKEOVER_FAULTS = ["delay_backups_and_kill_owner", "pause_relay_after_takeover"]
NAMESPACE_FAULTS = [*NETWORK_FAULTS, *LARGE_PACKET_FAULTS, *TAKEOVER_FAULTS, "kill_during_isolation"]


@contextlib.contextmanager
def run_script(name, *arguments):
    """The script prints a line when it has started, and ends its record on SIGTERM."""
    command = [sys.executable, Path(__file__).with_name(name), *map(str, arguments)]
    environment = os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY / "tests")}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert process.stdout.readline()
            yield process
            process.terminate()
            assert process.wait(60) == 0
        finally:
            process.kill()


def record_under_faults(cluster, directory, kinds, durations, recorder_options):
    """Return the faults."""
    with contextlib.ExitStack() as stack:
        set_delay = stack.enter_context(run_delay_emulator(cluster)) if set(kinds) & set(TAKEOVER_FAULTS) else None
        recorders = stack.enter_context(run_recorders(map(cluster.get_socket, NODES), directory, *recorder_options))
        workers = [[recorder] for recorder in recorders]
        for index, node in enumerate(DATASET_NODES):
            options = [f"--socket={cluster.get_socket(node)}", f"--output={directory}/dataset{index}.jsonl"]
            options += [f"--node={index}", f"--node-count={len(DATASET_NODES)}"]
            workers[node].append(stack.enter_context(run_script("record_dataset_calls.py", *options)))
        gateways = {
            node: stack.enter_context(
                Gateway(cluster.get_socket(node), directory / f"gateway{node}.log", "--timeout=500ms")
            )
            for node in GATEWAY_NODES
        }
        options = ["--pipelines", f"--output={directory}/gateway.gz", f"--seed={SEED}"]
        stack.enter_context(run_script("record_gateway_calls.py", *options, *(item.port for item in gateways.values())))
        schedule = CombinedSchedule(cluster, workers, gateways, len(STORAGE_NODES), set_delay, SEED, durations)
        try:
            schedule.run_faults(kinds)
        finally:
            (directory / "faults.json").write_text(json.dumps(schedule.faults))
    return schedule.faults


def record_last_snapshot(client, directory):
    dataset = client.open_dataset(DATASET_NAME)
    dataset.collect_garbage()  # No commit with an unknown outcome can take effect afterwards.
    with (directory / "dataset-last.jsonl").open("w") as output:
        recorder = Recorder(client, 0, len(DATASET_NODES), output)
        with recorder.record_call("read", pin=None) as call:
            recorder.read_snapshot(call, dataset.get_snapshot())
    return call["generation"]


def read_permanent_blobs(client):
    """Return a hash of each recorded value that neither expires nor can be evicted."""
    hashes = {}
    for entry in client.list("promises/") + client.list(DATASET_NAME):
        with contextlib.suppress(coblob.NotFoundError):
            info = client.stat(entry.key)
            if not info.is_evictable and (info.ttl is None or info.ttl > 3600):
                hashes[entry.key] = hash(bytes(client.get(entry.key)))
    return hashes


def check_power_loss(cluster, directory):
    """Return the violations. The writers are killed with the nodes, and all earlier writes are synced."""
    client = cluster.connect()
    expected_hashes = read_permanent_blobs(client)
    paths = [directory / f"power{node}.jsonl" for node in POWER_LOSS_NODES]
    with contextlib.ExitStack() as stack:
        for node, path in zip(POWER_LOSS_NODES, paths, strict=True):
            command = make_command(cluster, node, "write", f"--prefix=power{node}", f"--output={path}")
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: all(path.exists() and "sync_start" in path.read_text() for path in paths), "a sync")
        time.sleep(0.3)
        cluster.kill_nodes(*NODES)
    cluster.restart_nodes(*NODES)
    wait_for_loss(cluster)
    results = [run_check(cluster, "check-lost", paths)]
    accept_loss(cluster)
    results.append(run_check(cluster, "verify", paths))
    violations = [("wrong_recovery", result.stdout, result.stderr) for result in results if result.returncode != 0]
    differences = expected_hashes.items() ^ read_permanent_blobs(cluster.connect(timeout=60)).items()
    print(f"compared {len(expected_hashes)} synced blobs")
    return violations + [("synced_write_lost", key) for key, _ in differences]


def check_blob_records(directory, faults):
    history = History(faults=faults, clock_error=50)
    history.max_round_trip = MAX_ROUND_TRIP_MS and float(MAX_ROUND_TRIP_MS) * 1000
    assert all(history.load_record(path) for path in directory.glob("node*.jsonl.gz"))
    summary = summarize_history(history)
    print("blobs:", json.dumps(summary))
    assert all(summary["outcomes"].get(name) for name in ("set_ttl ok", "put quota_exceeded"))
    violations = find_violations(history)
    # Each export starts a process, whose connect fails while its daemon restarts.
    drain_failures = [item for item in violations.pop("drain_failed_call", []) if item[1].operation != "export"]
    return drain_failures + [violation for instances in violations.values() for violation in instances]


def check_gateway_record(directory):
    history = History()
    assert history.load_record(directory / "gateway.gz")
    history.calls = list(resolve_versions(history.calls))
    summary = summarize_history(history)
    print("gateway:", json.dumps(summary))
    assert summary["outcomes"].get("increment ok")
    return [*check_increments(history.calls), *(item for items in find_violations(history).values() for item in items)]


def check_dataset_records(directory, last_generation):
    calls = [json.loads(line) for path in directory.glob("dataset*.jsonl") for line in path.read_text().splitlines()]
    print("dataset:", json.dumps(collections.Counter(f"{call['kind']} {call['status']}" for call in calls)))
    assert last_generation > 0
    return list(dataset_checks.find_violations(calls, last_generation).items())


# By name, the kinds of faults and their durations.
SCHEDULES = {
    "process": (PROCESS_FAULTS, [0.3, 1, 3]),
    "overlapping": ([*OVERLAPPING_FAULTS, "kill_gateway"] * 2, [0.1, 0.5, 1.2]),
    "restarts": (RESTART_FAULTS * 2, [0.1, 0.5, 2]),
    "network": (NETWORK_FAULTS + LARGE_PACKET_FAULTS, [1.5, 4]),
    "large_packets": (LARGE_PACKET_FAULTS * 2, [13]),
    "takeovers": (TAKEOVER_FAULTS * 4, [0.5, 1, 3]),
    "full_memory": (["kill_one", "kill_two", "pause_node", "terminate_one", "terminate_for_restart"] * 2, [1, 3]),
}


@require_long_run
@pytest.mark.parametrize("name", SCHEDULES)
def test_all_features(start_cluster, tmp_path, name):
    kinds, durations = SCHEDULES[name]
    memory, options = ("256MiB", ["--scratch-rate=2"]) if name == "full_memory" else ("512MiB", [])
    cluster = start_cluster(
        node_count=len(STORAGE_NODES),
        cache_node_count=len(NODES) - len(STORAGE_NODES),
        memory=memory,
        settings=SETTINGS | RELAY_SETTINGS | {"mirror.poison_freed_values": True},
        namespaces=not set(kinds).isdisjoint(NAMESPACE_FAULTS),
    )
    try:
        faults = record_under_faults(cluster, tmp_path, kinds, durations, [*RECORDER_OPTIONS, *options])
        assert cluster.get_running_indices() == list(NODES)
        client = cluster.connect()
        last_generation = record_last_snapshot(client, tmp_path)
        for prefix in POLICIES:
            print(wait_for_exact_usage(client, f"promises/{prefix}"))
        violations = check_power_loss(cluster, tmp_path)
    finally:
        for node in NODES:
            (tmp_path / f"node{node}.log").write_text(cluster.read_log(node))
    violations += check_blob_records(tmp_path, faults) + check_gateway_record(tmp_path)
    violations += check_dataset_records(tmp_path, last_generation)
    groups = group_by(violations, lambda violation: violation[0])
    for instances in groups.values():
        for violation in instances[:3]:
            print("\n    ".join(str(part)[:700] for part in violation))
    print(json.dumps({"violations": {kind: len(instances) for kind, instances in groups.items()}}))
    assert not groups.keys()
