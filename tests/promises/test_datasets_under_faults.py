"""Records the calls of a dataset on a real cluster under faults. COBLOB_PROMISE_SEED selects the faults."""

import collections
import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from dataset_checks import find_violations
from fault_schedule import NETWORK_FAULTS, PROCESS_FAULTS, FaultSchedule
from record_dataset_calls import DATASET_NAME, ENTRY_SIZES, Recorder

from support.commands import IS_LONG_RUN

NODE_COUNT = 5
SEED = int(os.environ.get("COBLOB_PROMISE_SEED", "1"))
FAULTS = ["kill_one", "kill_two", "pause_node", "isolate_from_peers"]
LONG_FAULTS = 2 * (PROCESS_FAULTS + NETWORK_FAULTS)


class HeadFaultSchedule(FaultSchedule):
    """Faults hit the owner of the dataset's head, through which all commits go."""

    def order_nodes(self):
        super().order_nodes()
        location = json.loads(self.cluster.run_cli(0, "locate", f"{DATASET_NAME}/.dataset/head", "--json").stdout)
        self.nodes.sort(key=lambda node: f"node{node}" != location["owner"])


@contextlib.contextmanager
def run_recorders(cluster, output_directory):
    with contextlib.ExitStack() as stack:
        recorders = []
        for node in range(NODE_COUNT):
            command = [sys.executable, Path(__file__).with_name("record_dataset_calls.py"), f"--node={node}"]
            command += [f"--socket={cluster.get_socket(node)}", f"--node-count={NODE_COUNT}"]
            command += [f"--output={output_directory}/node{node}.jsonl"]
            recorders.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)))
            stack.callback(recorders[-1].kill)
        assert all(recorder.stdout.readline() for recorder in recorders)
        yield recorders
        for recorder in recorders:
            recorder.terminate()
        assert [recorder.wait(60) for recorder in recorders] == [0] * NODE_COUNT


def test_promises_hold_and_nothing_leaks(start_cluster, tmp_path):
    settings = {"mirror.poison_freed_values": True}
    cluster = start_cluster(node_count=NODE_COUNT, memory="256MiB", settings=settings, namespaces=True)
    with run_recorders(cluster, tmp_path) as recorders:
        schedule = HeadFaultSchedule(cluster, recorders, SEED, durations=[0.3, 1.2, 4] if IS_LONG_RUN else [1.2])
        schedule.run_faults(LONG_FAULTS if IS_LONG_RUN else FAULTS)

    client = cluster.connect()
    dataset = client.open_dataset(DATASET_NAME, retained_generation_count=1)
    dataset.collect_garbage()  # No commit with an unknown outcome can take effect afterwards.
    with (tmp_path / "last.jsonl").open("w") as output:
        recorder = Recorder(client, 0, NODE_COUNT, output)
        with recorder.record_call("read", pin=None) as last_read:
            recorder.read_snapshot(last_read, dataset.get_snapshot())
    calls = [json.loads(line) for path in tmp_path.glob("*.jsonl") for line in path.read_text().splitlines()]
    counts = collections.Counter((call["kind"], bool(call.get("pin")), call["status"]) for call in calls)
    print(*sorted(counts.items()), sep="\n")
    assert find_violations(calls, last_read["generation"]) == {}
    assert min(counts["commit", False, "ok"], counts["read", False, "ok"], counts["read", True, "ok"]) > 50
    assert counts["commit", False, "outcome_unknown"] > 0

    for pin in client.list(f"{DATASET_NAME}/.dataset/pin/"):
        dataset.delete_pin(pin.key.rpartition("/")[2])
    with dataset.begin_transaction() as transaction:
        transaction.clear()
    client.flush()
    dataset.collect_garbage()
    signatures = [bytes(view[:4]) for view in client.get_many(entry.key for entry in client.list()) if view]
    assert sorted(signatures) == [b"CBDH", b"CBDM"]


def make_call(kind, start, **fields):
    return {"kind": kind, "start": start, "end": start + 1, "status": "ok", "pin": None, "if_generation": None} | fields


def make_read(start, generation, commit_id, **fields):
    entries = dict.fromkeys(["last", *(f"p/{name}" for name in ENTRY_SIZES)], commit_id) | fields.pop("entries", {})
    return make_call("read", start, generation=generation, entries=entries, **fields)


HISTORY = [
    make_call("commit", 10, id="p:1", generation=1),
    make_call("pin", 20, pin="0", generation=1),
    make_call("commit", 30, id="p:2", generation=2),
    make_call("commit", 40, id="p:3", status="unavailable"),
    make_call("commit", 50, id="p:4", status="outcome_unknown"),
    make_read(60, 1, "p:1", pin="0"),
    make_read(70, 3, "p:4"),
    make_call("unpin", 80, pin="0"),
    make_call("read", 90, pin="0", status="snapshot_expired"),
]


@pytest.mark.parametrize(
    ("call", "last_generation", "expected_kinds"),
    [
        (make_read(35, 2, "p:2"), 3, set()),
        (make_read(35, 2, "p:2", entries={"p/b": "p:1"}), 3, {"partial_commit"}),
        (make_read(65, 1, "p:1", pin="0", entries={"p/a": "torn"}), 3, {"changed_snapshot", "partial_commit"}),
        (make_read(75, 4, "p:4"), 4, {"commit_applied_twice"}),
        (make_read(35, 2, "p:2"), 4, {"commit_applied_twice"}),
        (make_read(45, 2, "p:3"), 3, {"repeated_generation", "wrong_commit"}),
        (make_read(35, 1, "p:1"), 3, {"stale_snapshot"}),
        (make_read(65, 2, "p:2", pin="0"), 3, {"broken_pin"}),
        (make_call("read", 65, pin="0", status="snapshot_expired"), 3, {"broken_pin"}),
        (make_call("commit", 95, id="q:1", generation=4), 3, {"lost_commit"}),
        (make_call("commit", 95, id="q:1", generation=4, if_generation=2), 4, {"condition_ignored"}),
        (make_call("commit", 95, id="q:1", status="version_mismatch"), 3, {"wrong_status"}),
    ],
)
def test_checks_find_each_violation(call, last_generation, expected_kinds):
    assert find_violations([*HISTORY, call], last_generation).keys() == expected_kinds
