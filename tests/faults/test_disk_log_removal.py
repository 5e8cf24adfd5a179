"""A running node reports the removal of its log volume or of its segments, and keeps its later durable writes."""

import contextlib
import os
import shutil

import pytest

import coblob
from support.commands import require_root, run_command
from support.persistence import SETTINGS, get_log_directory, kill_and_recover, mount_tmpfs, wait_for_checkpoints
from support.polling import wait_until

INDICES = range(3)


@require_root
def test_log_of_an_unmounted_volume_fails_until_the_volume_returns(start_cluster, tmp_path):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    cluster.terminate_nodes(*INDICES)
    directories = [get_log_directory(cluster, index) for index in INDICES]
    with contextlib.ExitStack() as volumes, contextlib.ExitStack() as bind_mounts:

        def mount_volumes():
            for index, directory in enumerate(directories):
                run_command("mount", "--bind", tmp_path / str(index), directory)
                bind_mounts.callback(run_command, "umount", "--lazy", directory)

        for index, directory in enumerate(directories):
            shutil.rmtree(directory)
            directory.mkdir()
            volumes.enter_context(mount_tmpfs(tmp_path / str(index), 256 << 20))
        mount_volumes()
        cluster.restart_nodes(*INDICES)
        client = cluster.connect(timeout=30)
        client.put("key", b"old", durable=True)
        wait_for_checkpoints(cluster)

        bind_mounts.close()
        for index in INDICES:
            failure = wait_until(lambda index=index: cluster.get_status(index)["persistence"]["failure"], "a failure")
            assert "has been unmounted" in failure
        with pytest.raises((coblob.ResourceExhaustedError, coblob.OutcomeUnknownError)):
            client.put("key", b"refused", durable=True, timeout=1)
        assert [os.listdir(directory) for directory in directories] == [[]] * len(INDICES)

        mount_volumes()
        wait_for_checkpoints(cluster)
        client.put("key", b"new", durable=True)
        kill_and_recover(cluster)
        assert client.get("key") == b"new"


def test_deleted_segments_are_replaced_by_new_checkpoints(start_cluster):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    client = cluster.connect(timeout=30)
    value = bytes(1 << 20)
    keys = [f"key/{index}" for index in range(20)]
    for key in keys:
        client.put(key, value, durable=True)
    for index in INDICES:
        paths = sorted(get_log_directory(cluster, index).glob("*.log"))[:-1]
        assert paths
        for path in paths:
            path.unlink(missing_ok=True)
    message = "a segment of the log has been deleted"
    wait_until(lambda: all(message in cluster.read_log(index) for index in INDICES), "the detection of the deletion")
    wait_for_checkpoints(cluster)
    client.put("later", b"value", durable=True)
    kill_and_recover(cluster)
    assert client.get("later") == b"value"
    assert all(client.get(key) == value for key in keys)
