"""Records all calls, those of `record_calls.py --extended` included, under operator mistakes, faults and congestion."""

import json
import time

import pytest
from fault_schedule import SLOWDOWNS, FaultSchedule
from mistake_schedule import MISTAKES, MistakeSchedule
from test_promises_under_faults import (
    SEED,
    check_cluster_under_faults,
    check_directory,
    require_long_run,
    run_recorders,
)

from support.commands import BINARY_DIRECTORY
from support.placement import Placement
from support.polling import wait_until

NODE_COUNT = 6
EXTENDED_OPTIONS = ["--extended", f"--coblob={BINARY_DIRECTORY}/coblob", "--rate=600"]
SETTINGS = {"mirror.poison_freed_values": True, "protocol.drain_timeout": "1s"}
# Every invalidation of two or more copies goes through relays.
RELAY_SETTINGS = {
    "protocol.relay_min_sharers": 2,
    "protocol.relay_chain_length": 2,
    "protocol.direct_round_bytes_per_second": 0,
}


def read_summary(capsys):
    output = capsys.readouterr().out
    print(output)
    return json.loads(output.splitlines()[-1])


def check_schedule(start_cluster, directory, create_schedule, kinds, settings, node_count=NODE_COUNT, **options):
    cluster = start_cluster(node_count=node_count, memory="512MiB", settings=settings, **options)
    import_option = f"--import-socket={start_cluster(node_count=3, memory='512MiB').get_socket(0)}"
    recorder_options = (*EXTENDED_OPTIONS, import_option)
    check_cluster_under_faults(cluster, node_count, directory, create_schedule, kinds, recorder_options)


@pytest.mark.parametrize(
    ("kinds", "durations", "node_count"),
    [
        pytest.param(["start_duplicate", "replace_paused_node", "corrupt_record"], [0.5], NODE_COUNT, id="short"),
        # The three members of a shard, which these mistakes pause, must be a minority.
        pytest.param([*MISTAKES, "kill_two", "limit_cpu"], [0.5, 1.5, 3], 7, id="long", marks=require_long_run),
    ],
)
def test_mistakes(start_cluster, preload_library, tmp_path, kinds, durations, node_count):
    def create_schedule(cluster, recorders):
        return MistakeSchedule(cluster, recorders, SEED, durations, preload_library=preload_library)

    check_schedule(start_cluster, tmp_path, create_schedule, kinds, SETTINGS, node_count)


@require_long_run
def test_congestion_with_relays(start_cluster, tmp_path, capsys):
    def create_schedule(cluster, recorders):
        return FaultSchedule(cluster, recorders, SEED, [3, 7])

    kinds = [*SLOWDOWNS, "limit_all_links", "kill_two", "pause_node", "isolate_node", "cut_links", "terminate_one"]
    settings = {"mirror.poison_freed_values": True} | RELAY_SETTINGS
    check_schedule(start_cluster, tmp_path, create_schedule, kinds, settings, tls=True, namespaces=True)
    assert read_summary(capsys)["outcomes"]["put resource_exhausted"] > 0


@require_long_run
@pytest.mark.parametrize("is_accepted", [False, True])
def test_lost_shard_gives_wrong_answers_only_after_an_accepted_loss(start_cluster, tmp_path, capsys, is_accepted):
    cluster = start_cluster(node_count=NODE_COUNT, memory="512MiB", settings=SETTINGS)
    with run_recorders(map(cluster.get_socket, range(NODE_COUNT)), tmp_path, *EXTENDED_OPTIONS):
        time.sleep(4)
        members = Placement(cluster.get_status()).get_members("promises/register/0")
        cluster.pause_nodes(*members)
        cluster.kill_nodes(*members)
        cluster.restart_nodes(*members)
        wait_until(lambda: cluster.get_status()["lost_shard_count"], "a lost shard", timeout=60)
        time.sleep(4)
        if is_accepted:
            cluster.run_cli(0, "accept-data-loss", "--yes", "--timeout=60")
            time.sleep(4)
    check_directory(tmp_path, "--allow-data-lost")
    summary = read_summary(capsys)
    assert summary["outcomes"]["get data_lost"] > 0
    if is_accepted:
        assert {"stale_or_lost", "incomplete_export"} <= set(summary["violations"])
        assert not {"repeated_version", "version_not_increasing", "torn_value"} & set(summary["violations"])
    else:
        assert summary["violations"] == {}
