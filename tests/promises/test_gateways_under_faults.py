"""Clients alternate between two gateways while nodes and gateways fail. COBLOB_PROMISE_SEED selects the faults."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest
from call_history import History
from check_records import summarize_history
from fault_schedule import NETWORK_FAULTS, FaultSchedule
from promise_checks import find_violations
from record_gateway_calls import resolve_versions
from test_promises_under_faults import SEED, require_long_run

from support.commands import SOURCE_DIRECTORY
from support.gateway import Gateway

STORAGE_NODE_COUNT = 5
SHORT_FAULTS = ["kill_one", "pause_node", "pause_daemon", "pause_daemon", "terminate_one", "kill_gateway"]


class GatewaySchedule(FaultSchedule):
    def __init__(self, cluster, gateways, **options):
        super().__init__(cluster, [gateway.process for gateway in gateways], **options)
        self.gateways = gateways

    def kill_gateway(self):
        node = self.nodes[0]
        self.recorders[node].kill()
        self.recorders[node].wait()
        self.hold_fault()
        self.gateways[node].start()
        self.recorders[node] = self.gateways[node].process
        return [node]


@pytest.mark.parametrize(
    ("kinds", "durations"),
    [
        pytest.param(SHORT_FAULTS, [0.4, 1.0], id="short"),
        pytest.param([*SHORT_FAULTS, *NETWORK_FAULTS, "kill_two"] * 2, [0.3, 1, 3], id="long", marks=require_long_run),
    ],
)
def test_history_is_linearizable(start_cluster, tmp_path, kinds, durations):
    cluster = start_cluster(
        node_count=STORAGE_NODE_COUNT,
        cache_node_count=1,
        settings={"mirror.poison_freed_values": True},
        namespaces=not set(kinds).isdisjoint(NETWORK_FAULTS),
    )
    record_path = tmp_path / "calls.jsonl.gz"
    with contextlib.ExitStack() as stack:
        gateways = [
            stack.enter_context(Gateway(cluster.get_socket(node), tmp_path / f"gateway{node}.log", "--timeout=500ms"))
            for node in range(STORAGE_NODE_COUNT + 1)
        ]
        command = [sys.executable, Path(__file__).with_name("record_gateway_calls.py"), f"--output={record_path}"]
        command += [f"--seed={SEED}", *(str(gateway.port) for gateway in gateways)]
        environment = os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY / "tests")}
        recorder = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, env=environment))
        stack.callback(recorder.kill)
        assert recorder.stdout.readline()
        GatewaySchedule(cluster, gateways, seed=SEED, durations=durations).run_faults(kinds)
        recorder.terminate()
        assert recorder.wait(60) == 0

    history = History()
    assert history.load_record(record_path)
    history.calls = list(resolve_versions(history.calls))
    summary = summarize_history(history)
    print(summary)
    assert {name: instances[:2] for name, instances in find_violations(history).items()} == {}
    assert summary["recorded_call_count"] > 0.9 * summary["executed_call_count"]
    assert all(summary["outcomes"][f"{name} ok"] > 10 for name in ("get", "get_snapshot", "put", "delete"))
