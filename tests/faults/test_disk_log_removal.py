"""A node reports the removal of its log volume or a change of its segments, and keeps its later durable writes."""

import contextlib
import os
import shutil

import pytest

import coblob
from support.commands import require_root, run_command
from support.persistence import (
    SETTINGS,
    accept_loss,
    confirm_new_log,
    get_log_directory,
    kill_and_recover,
    mount_tmpfs,
    wait_for_checkpoints,
)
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
            confirm_new_log(cluster, index)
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


def test_restart_without_the_log_volume_loses_no_durable_write(start_cluster, tmp_path):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    client = cluster.connect(timeout=30)
    client.put("key", b"old", durable=True)
    cluster.terminate_nodes(*INDICES)
    for index in INDICES:
        shutil.move(get_log_directory(cluster, index), tmp_path / str(index))
    cluster.restart_nodes(*INDICES)
    for index in INDICES:
        failure = wait_until(lambda index=index: cluster.get_status(index)["persistence"]["failure"], "a failure")
        assert "lacks the log that this node last wrote" in failure
    assert client.get("key") == b"old"
    with pytest.raises((coblob.ResourceExhaustedError, coblob.OutcomeUnknownError)):
        client.put("key", b"refused", durable=True, timeout=1)
    cluster.kill_nodes(*INDICES)
    # The next boot mounts the volumes.
    for index in INDICES:
        shutil.rmtree(get_log_directory(cluster, index))
        shutil.move(tmp_path / str(index), get_log_directory(cluster, index))
    cluster.restart_nodes(*INDICES)
    accept_loss(cluster)
    assert client.get("key") == b"old"
    client.put("key", b"new", durable=True)


def test_replaced_log_disk_is_used_once_it_is_confirmed(start_cluster):
    cluster = start_cluster(node_count=len(INDICES), settings=SETTINGS)
    wait_for_checkpoints(cluster)
    cluster.kill_nodes(0)
    shutil.rmtree(get_log_directory(cluster, 0))
    cluster.restart_nodes(0)
    assert "expected-log.id" in wait_until(lambda: cluster.get_status(0)["persistence"]["failure"], "a failure")
    confirm_new_log(cluster, 0)
    wait_for_checkpoints(cluster)
    assert any(get_log_directory(cluster, 0).glob("*.log"))


def rotate_file(path):
    path.rename(f"{path}.1")
    path.touch()


@pytest.mark.parametrize(
    ("change_file", "message"),
    [
        (os.unlink, "a segment of the log has been deleted"),
        (lambda path: os.truncate(path, 0), "truncated or replaced"),
        (rotate_file, "a segment of the log has been"),
    ],
    ids=["deleted", "truncated", "rotated"],
)
def test_changed_segments_are_replaced_by_new_checkpoints(start_cluster, change_file, message):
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
            with contextlib.suppress(FileNotFoundError):
                change_file(path)
    wait_until(lambda: all(message in cluster.read_log(index) for index in INDICES), "the detection of the change")
    wait_for_checkpoints(cluster)
    client.put("later", b"value", durable=True)
    kill_and_recover(cluster)
    assert client.get("later") == b"value"
    assert all(client.get(key) == value for key in keys)
