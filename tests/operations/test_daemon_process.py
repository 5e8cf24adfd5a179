"""Start-up, failure and resource use of the coblobd process."""

import contextlib
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from support.commands import BINARY_DIRECTORY, require_root, run_coblob
from support.daemon import get_saved_file, run_failing_daemon, wait_for_log
from support.daemon_process import write_extra_config
from support.polling import wait_until


def write_config(cluster, directory, settings=None):
    """Write the config of an additional node of cluster."""
    description = cluster.read_description()
    values = {
        "node.name": "extra",
        "node.socket": "extra.sock",
        "node.state_directory": "state",
        "cluster.expected_node_count": len(description["nodes"]),
        "memory.total": "64MiB",
        "peer.listen": "127.0.0.1:0",
        "admin.listen": "",
        "etcd.endpoints": [member["url"] for member in description["etcd"]],
    } | (settings or {})
    path = directory / "extra.toml"
    path.write_text("".join(f"{key} = {value!r}\n" for key, value in values.items()))
    return path


@pytest.fixture
def start_extra_node(cluster):
    processes = []

    def start_process(**options):
        command = [BINARY_DIRECTORY / "coblobd", "--config", write_config(cluster, cluster.directory)]
        processes.append(subprocess.Popen(command, **options))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.communicate()


def check_extra_node_serves(cluster):
    socket_path = cluster.directory / "extra.sock"
    wait_until(lambda: run_coblob("status", f"--socket={socket_path}", check=False).returncode == 0, "the extra node")
    run_coblob("put", f"--socket={socket_path}", "key", "-", input=b"value")
    assert cluster.run_cli(0, "get", "key").stdout == b"value"


@pytest.mark.parametrize("key", ["node.socket", "node.state_directory"])
def test_second_daemon_cannot_take_the_same_path(shared_cluster, tmp_path, key):
    path = shared_cluster.get_socket(0) if key == "node.socket" else str(get_saved_file(shared_cluster, 0).parent)
    error = run_failing_daemon(write_config(shared_cluster, tmp_path, {key: path}))
    assert error == f"coblobd: another coblobd is using {key} {path}\n"
    assert shared_cluster.get_status()["phase"] == "serving"


def test_port_in_use_is_named(shared_cluster, tmp_path):
    address = shared_cluster.get_node(0)["peer_address"]
    for key in ("peer.listen", "admin.listen"):
        error = run_failing_daemon(write_config(shared_cluster, tmp_path, {key: address}))
        assert re.search(f"{address}.*Address already in use", error)


def test_other_cluster_settings_fail_with_both_values(cluster):
    error = run_failing_daemon(write_config(cluster, cluster.directory, {"cluster.shard_count": 777}))
    assert {"40", "777"} <= set(re.findall(r"\d+", error.splitlines()[-1]))


def test_start_waits_for_etcd_and_obeys_sigterm(cluster, start_extra_node):
    cluster.signal_etcd(signal.SIGSTOP)
    first_process = start_extra_node(stderr=subprocess.PIPE, text=True)
    assert any("a request to etcd failed" in line for line in first_process.stderr)
    first_process.terminate()
    assert first_process.wait(timeout=30) == 0

    assert any(
        "a request to etcd failed" in line for line in start_extra_node(stderr=subprocess.PIPE, text=True).stderr
    )
    cluster.signal_etcd(signal.SIGCONT)
    check_extra_node_serves(cluster)


def test_blocked_log_does_not_block_the_node(cluster, start_extra_node):
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with open(read_descriptor, "rb"), open(write_descriptor, "wb") as full_pipe:
        assert os.write(write_descriptor, bytes(1 << 21)) < 1 << 21
        os.set_blocking(write_descriptor, True)
        start_extra_node(stderr=full_pipe)
        check_extra_node_serves(cluster)


def test_service_manager_is_notified(cluster, start_extra_node):
    path = str(cluster.directory / "notify.sock")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(path)
        manager.settimeout(60)
        process = start_extra_node(env={**os.environ, "NOTIFY_SOCKET": path})
        assert manager.recv(100) == b"READY=1"
        run_coblob("status", "--socket", cluster.directory / "extra.sock")
        process.terminate()
        assert manager.recv(100) == b"STOPPING=1"
        assert process.wait(timeout=60) == 0


def test_descriptor_limit_is_raised(cluster, start_extra_node):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    process = start_extra_node(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, hard_limit)))
    check_extra_node_serves(cluster)
    assert resource.prlimit(process.pid, resource.RLIMIT_NOFILE) == (hard_limit, hard_limit)


def test_only_the_control_thread_has_a_raised_priority(shared_cluster):
    if "RLIMIT_NICE" in shared_cluster.read_log(0):
        pytest.skip("raising the priority is not permitted")
    pid = shared_cluster.get_node(0)["pid"]
    assert os.getpriority(os.PRIO_PROCESS, pid) == max(-20, os.getpriority(os.PRIO_PROCESS, 0) - 10)
    thread_ids = {int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()} - {pid}
    priorities = []
    for thread_id in thread_ids:
        with contextlib.suppress(ProcessLookupError):  # The thread may have exited since the listing.
            priorities.append(os.getpriority(os.PRIO_PROCESS, thread_id))
    assert min(priorities) >= 0


def test_handshake_threads_and_local_etcd_have_the_priority_of_the_control_thread(start_cluster):
    cluster = start_cluster(node_count=3, tls=True)
    if "RLIMIT_NICE" in cluster.read_log(0):
        pytest.skip("raising the priority is not permitted")
    pid = cluster.get_node(0)["pid"]
    thread_ids = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread may have exited.
            if (path / "comm").read_text() == "tls-handshake\n":
                thread_ids.append(int(path.name))
    assert thread_ids
    for thread_id in [*thread_ids, cluster.read_description()["etcd"][0]["pid"]]:
        assert os.getpriority(os.PRIO_PROCESS, thread_id) == os.getpriority(os.PRIO_PROCESS, pid)


def test_removed_socket_is_restored(start_cluster, start_daemon):
    cluster = start_cluster(node_count=3)
    daemon = start_daemon(
        write_extra_config(cluster, "extra", {"node.socket": "run/a.sock", "node.socket_mode": "0640"})
    )
    daemon.wait_until_serving()
    for remove_socket in (daemon.socket.unlink, lambda: shutil.rmtree(daemon.socket.parent)):
        remove_socket()
        wait_until(daemon.get_status, "a connection to the restored socket")
        assert daemon.socket.stat().st_mode & 0o777 == 0o640
    wait_until(lambda: daemon.read_log().count("was removed, and is restored") == 2, "two warnings")
    error = run_failing_daemon(write_extra_config(cluster, "second", {"node.socket": str(daemon.socket)}))
    assert "another coblobd is using node.socket" in error


@require_root
def test_restored_socket_directory_keeps_its_owner_and_group(start_cluster, start_daemon):
    cluster = start_cluster(node_count=3)
    config = write_extra_config(cluster, "extra", {"node.socket": "run/a.sock"})
    directory = config.parent / "run"
    directory.mkdir()
    os.chown(directory, 61001, 61002)
    directory.chmod(0o2750)
    daemon = start_daemon(config)
    daemon.wait_until_serving()
    directory.rename(directory.with_name("removed"))
    wait_until(daemon.get_status, "a connection to the restored socket")
    attributes = directory.stat()
    assert (attributes.st_uid, attributes.st_gid, attributes.st_mode & 0o7777) == (61001, 61002, 0o2750)
    assert daemon.socket.stat().st_gid == 61002


def test_socket_that_cannot_be_restored_fails_readiness(start_cluster):
    cluster = start_cluster(node_count=3)
    client = cluster.connect(0)
    obstacle = cluster.directory / "regular_file"
    obstacle.touch()
    obstacle = obstacle.rename(cluster.get_socket(0))
    wait_for_log(cluster, 0, "cannot be restored")
    result = cluster.run_dev("fetch", "--node=0", "/ready", check=False)
    assert "cannot be restored" in result.stdout + result.stderr
    assert "\ncoblob_ready 0\n" in cluster.fetch_page(0, "/metrics")
    assert "cannot be restored" in client.run_admin_command("status")["readiness_failure"]
    obstacle.unlink()
    wait_for_log(cluster, 0, "is restored")
    assert cluster.fetch_page(0, "/ready") == "ready\n"


def test_slow_name_resolution_delays_neither_the_etcd_timeout_nor_the_exit(
    shared_cluster, start_daemon, preload_library
):
    settings = {"etcd.endpoints": ["http://etcd.invalid:2379"], "etcd.allow_plain_tcp": True}
    environment = preload_library.make_unresponsive_resolver_environment("etcd.invalid")
    daemon = start_daemon(write_extra_config(shared_cluster, "extra", settings), environment)
    wait_until(lambda: "etcd.invalid:2379: Resolving timed out" in daemon.read_log(), "the timeout in the log")
    daemon.process.terminate()
    assert daemon.process.wait(timeout=30) == 0


def test_slow_resolution_of_a_peer_name_does_not_delay_the_exit(cluster, start_daemon, preload_library):
    settings = {"peer.advertise": "peer.invalid:7400", "peer.allow_plain_tcp": True}
    holder = start_daemon(write_extra_config(cluster, "extra", settings))
    holder.wait_until_serving()
    holder.kill_process()
    # A daemon asks the previous holder of its name whether it still runs.
    environment = preload_library.make_unresponsive_resolver_environment("peer.invalid")
    daemon = start_daemon(write_extra_config(cluster, "extra"), environment)
    wait_until(lambda: "blocked lookup" in daemon.read_log(), "the lookup to start")
    daemon.process.terminate()
    assert daemon.process.wait(timeout=30) == 0
