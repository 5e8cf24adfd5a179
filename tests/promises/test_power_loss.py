"""All nodes are killed under recorded load. The simulator also drops their unsynced writes."""

import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.commands import run_command
from support.persistence import SETTINGS, accept_loss, wait_for_checkpoints, wait_for_loss
from support.polling import wait_until

SCRIPT_PATH = Path(__file__).with_name("power_loss.py")
INDICES = range(5)


def make_command(cluster, index, *arguments):
    return [sys.executable, SCRIPT_PATH, "--socket", cluster.get_socket(index), *arguments]


def run_check(cluster, name, record_paths):
    result = run_command(*make_command(cluster, 1, name, *record_paths), check=False, text=True)
    print(result.stdout)
    return result


@pytest.mark.parametrize("is_during_repair", [False, True])
def test_killed_cluster_recovers_a_prefix_with_the_durable_and_synced_writes(start_cluster, tmp_path, is_during_repair):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    record_paths = [tmp_path / f"node{index}.jsonl" for index in range(2)]
    writers = [
        subprocess.Popen(make_command(cluster, index, "write", f"--prefix=node{index}", f"--output={path}"))
        for index, path in enumerate(record_paths)
    ]
    try:
        wait_until(
            lambda: all(path.exists() and path.read_text().count("sync_start") > 2 for path in record_paths), "syncs"
        )
        if is_during_repair:
            cluster.kill_nodes(INDICES[-1])
            time.sleep(0.2)
        cluster.kill_nodes(*cluster.get_running_indices())
    finally:
        for writer in writers:
            writer.kill()
            writer.wait()

    cluster.restart_nodes(*INDICES)
    wait_for_loss(cluster)
    assert run_check(cluster, "check-lost", record_paths).returncode == 0
    assert "the last recovered write is from 20" in accept_loss(cluster)
    assert run_check(cluster, "verify", record_paths).returncode == 0
    wait_for_checkpoints(cluster)

    # The check must notice a loss.
    cluster.connect().delete_prefix("node0/0/")
    assert "but must have at least" in run_check(cluster, "verify", record_paths).stdout
