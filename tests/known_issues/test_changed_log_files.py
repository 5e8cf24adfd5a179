"""Changes of the disk log's files that no node notices."""

import os
import shutil
import time

from support.known_issues import check_promise, expect_failure
from support.persistence import SETTINGS, accept_loss, get_log_directory, kill_and_recover, wait_for_checkpoints

INDICES = range(3)


@expect_failure("the writer checks only that the names of its segments exist")
def test_truncated_segments_are_replaced_by_new_checkpoints(start_cluster):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    client = cluster.connect(timeout=30)
    for index in range(20):
        client.put(f"key/{index}", bytes(1 << 20), durable=True)
    for index in INDICES:
        for path in sorted(get_log_directory(cluster, index).glob("*.log"))[:-1]:
            os.truncate(path, 0)
    time.sleep(3)  # Three checks of an idle log.
    wait_for_checkpoints(cluster)
    keys = [f"later/{index}" for index in range(50)]
    for key in keys:
        client.put(key, b"value", durable=True)
    kill_and_recover(cluster)
    check_promise(all(view is not None for view in client.get_many(keys)), "durable puts are lost")


@expect_failure("a start cannot tell a bare mount point from a new disk")
def test_restart_without_the_log_volume_loses_no_durable_write(start_cluster, tmp_path):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    client = cluster.connect(timeout=30)
    client.put("key", b"old", durable=True)
    cluster.terminate_nodes(*INDICES)
    for index in INDICES:
        shutil.move(get_log_directory(cluster, index), tmp_path / str(index))
    cluster.restart_nodes(*INDICES)
    wait_for_checkpoints(cluster)
    client.put("key", b"new", durable=True)
    cluster.kill_nodes(*INDICES)
    # The next boot mounts the volumes.
    for index in INDICES:
        shutil.rmtree(get_log_directory(cluster, index))
        shutil.move(tmp_path / str(index), get_log_directory(cluster, index))
    cluster.restart_nodes(*INDICES)
    accept_loss(cluster)
    check_promise(client.get_many(["key"])[0] == b"new", "the durable put is lost")
