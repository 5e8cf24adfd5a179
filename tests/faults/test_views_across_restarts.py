"""Views that outlive their daemon keep their bytes, and no other memory of that daemon."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest

import coblob
from support import persistence
from support.cluster import find_descriptor
from support.commands import require_root
from support.daemon import send_signal, wait_for_exit, wait_for_log
from support.daemon_process import copy_config
from support.memory_cgroup import MemoryCgroup
from support.polling import wait_until
from support.views import MIB, are_views_intact, crash_beside_paused_worker, hold_views_in_paused_worker


def put_values(client, prefix, count, value_size=MIB):
    keys = [f"{prefix}/{index}" for index in range(count)]
    for key in keys:
        client.put(key, key.encode().ljust(value_size))
    return keys


def open_views(client, keys):
    return dict(zip(keys, client.get_many(keys), strict=True))


@contextlib.contextmanager
def open_mirror(cluster, index):
    with open(find_descriptor(cluster.get_node(index)["pid"], "coblob-mirror"), "rb") as mirror:
        yield mirror


def is_mapped(mirror):
    inode = str(os.fstat(mirror.fileno()).st_ino)
    lines = Path("/proc/self/maps").read_text().splitlines()
    return any(line.split()[4] == inode for line in lines if "coblob-mirror" in line)


def test_stop_during_a_load_changes_no_view(start_cluster, preload_library, tmp_path):
    cluster = start_cluster(node_count=4, memory="256MiB", settings=persistence.SETTINGS)
    writer = cluster.connect(1, timeout=60)
    for index in range(600):
        writer.put(f"other/{index % 300}", bytes(100_000))
    keys = put_values(writer, "weights", 1)
    persistence.wait_for_checkpoints(cluster)
    writer.sync_writes()
    cluster.kill_nodes(0)
    stall_file = tmp_path / "stall"
    stall_file.touch()
    cluster.restart_nodes(0, environment=preload_library.make_file_stall_environment(stall_file))

    with hold_views_in_paused_worker(lambda: open_views(cluster.connect(0, timeout=60), keys), MIB):
        writer.put(keys[0], b"new")
        wait_until(lambda: any(worker["retained_bytes"] for worker in cluster.get_status(0)["workers"]), "a pin scan")
        send_signal(cluster, 0, signal.SIGTERM)
        wait_for_log(cluster, 0, "received a stop signal")
        send_signal(cluster, 0, signal.SIGTERM)
        maps = Path(f"/proc/{cluster.get_node(0)['pid']}/maps")
        wait_until(lambda: "coblob-worker" not in maps.read_text(), "the daemon to hang up")
        stall_file.unlink()
        wait_for_exit(cluster, 0)


@require_root
@pytest.mark.parametrize(("index", "stop_signal"), [(0, signal.SIGUSR2), (0, signal.SIGTERM), (3, signal.SIGTERM)])
def test_stopped_daemon_leaves_only_the_pinned_pages(start_cluster, index, stop_signal):
    cluster = start_cluster(node_count=3, cache_node_count=1, memory="512MiB")
    client = cluster.connect(index, timeout=60)
    keys = put_values(client, "key", 100)
    for key in keys:
        client.get(key)
    with (
        hold_views_in_paused_worker(lambda: open_views(cluster.connect(index), keys[::20]), MIB),
        open_mirror(cluster, index) as mirror,
    ):
        assert os.fstat(mirror.fileno()).st_blocks * 512 > 90 * MIB
        send_signal(cluster, index, stop_signal)
        wait_for_exit(cluster, index)
        # The kernel may fail to split the two huge pages of a view.
        assert os.fstat(mirror.fileno()).st_blocks * 512 <= 22 * MIB


@require_root
@pytest.mark.parametrize("stop_signal", [signal.SIGUSR2, signal.SIGKILL])
def test_large_views_stay_shared_after_their_daemon_has_ended(start_cluster, stop_signal):
    """Each worker of a node would make its own copy, so that together they exceed their memory limit."""
    cluster = start_cluster(node_count=3, memory="512MiB")
    client = cluster.connect(0, timeout=60)
    views = open_views(client, put_values(client, "weights", 2, 40 * MIB))
    with open_mirror(cluster, 0) as mirror:
        send_signal(cluster, 0, stop_signal)
        cluster.wait_for_exit_code(0)
        cluster.restart_nodes(0)
        cluster.wait_until_ready()
        client.put("key", b"value")
        assert is_mapped(mirror)
    assert are_views_intact(views, 40 * MIB)


def test_views_of_an_earlier_daemon_count_against_the_memory_of_its_successor(start_cluster):
    cluster = start_cluster(node_count=3, cache_node_count=1, memory="512MiB")
    cluster.terminate_nodes(3)
    keys = put_values(cluster.connect(0, timeout=60), "key", 200)
    settings = {"memory.total": "256MiB", "memory.cache": "200MiB", "memory.staging": "16MiB", "memory.pins": "16MiB"}
    config_path = copy_config(cluster, 3, settings)
    with MemoryCgroup(256 * MIB) as cgroup:
        daemon = cgroup.start_daemon(config_path)
        daemon.wait_until_serving()
        with coblob.connect(daemon.socket, timeout=30) as client:
            views = open_views(client, keys[:160])
            daemon.process.terminate()
            assert daemon.process.wait(60) == 0
            daemon = cgroup.start_daemon(config_path)
            daemon.wait_until_serving()
            for key in keys:
                assert client.get(key) == key.encode().ljust(MIB)
            assert daemon.process.poll() is None
            assert are_views_intact(views, MIB)


def test_start_waits_while_a_paused_worker_keeps_the_mirror_of_a_crashed_daemon(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")
    with MemoryCgroup(256 * MIB) as cgroup:
        with crash_beside_paused_worker(cluster, cgroup):
            daemon = cgroup.start_daemon(cluster.get_node(0)["config"])
            wait_until(lambda: "the start waits until" in daemon.read_log(), "the cause in the log")
            daemon.process.terminate()
            assert daemon.process.wait(30) == 0
            daemon = cgroup.start_daemon(cluster.get_node(0)["config"])
            wait_until(lambda: "the start waits until" in daemon.read_log(), "the cause in the log")
            time.sleep(2)  # Ten measurements of the cgroup.
            assert daemon.process.poll() is None
            assert "coblob-mirror" not in Path(f"/proc/{daemon.process.pid}/maps").read_text()
        daemon.wait_until_serving()
        cluster.wait_until_replicated(1)
