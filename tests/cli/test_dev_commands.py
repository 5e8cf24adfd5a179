import os
import shutil
import signal
import subprocess
import urllib.request

import pytest

from support.cluster import Cluster, find_descriptor, get_process_state, pause_process
from support.commands import BINARY_DIRECTORY, run_coblob, run_command
from support.etcd import Etcd
from support.polling import wait_until


@pytest.fixture
def unstarted_cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    yield cluster
    cluster.destroy()


def get_running_pids(description):
    processes = [*description["nodes"], *description["etcd"], description["watchdog"]]
    return [process["pid"] for process in processes if get_process_state(f"/proc/{process['pid']}/stat") not in "XZ"]


def check_round_trip(cluster, reader_index=1):
    value = os.urandom(16)
    cluster.run_cli(0, "put", "key", "-", input=value)
    assert cluster.run_cli(reader_index, "get", "key").stdout == value


def get_error(cluster, *arguments):
    result = cluster.run_dev(*arguments, check=False)
    assert result.returncode in (1, 2)
    return result.stderr


def test_restart_add_and_down(start_cluster):
    cluster = start_cluster(node_count=4)
    node = cluster.get_node(3)
    assert b"coblob_" in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(node["metrics_url"]).read()
    assert "already running" in get_error(cluster, "up", "--detach")
    assert "still running" in get_error(cluster, "restart", "--node=3")
    assert "node index 4" in get_error(cluster, "stop", "--node=0", "--node=4")
    assert "--network-namespaces" in get_error(cluster, "isolate", "--node=0")
    assert cluster.get_running_indices() == [0, 1, 2, 3]

    os.kill(node["pid"], signal.SIGKILL)
    cluster.restart_nodes(3)
    assert cluster.get_node(3)["socket"] == node["socket"]
    assert cluster.get_node(3)["pid"] == cluster.get_status(3)["pid"] != node["pid"]
    assert cluster.add_nodes(2) == [4, 5]
    check_round_trip(cluster, reader_index=5)

    cluster.pause_nodes(0)
    cluster.run_dev("down")
    assert not get_running_pids(cluster.read_description())
    assert "is down" in get_error(cluster, "restart", "--node=0")
    cluster.start(node_count=3)
    assert cluster.run_cli(0, "list").stdout == b""


def test_directory_with_a_long_path_and_other_files(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.directory /= "long 'name' " * 10
    (cluster.directory / "data").mkdir(parents=True)
    (cluster.directory / "data" / "file").write_text("unrelated")
    cluster.start(node_count=3)
    check_round_trip(cluster)
    cluster.run_dev("down")
    assert not os.path.exists(os.path.dirname(cluster.get_socket(0)))
    assert (cluster.directory / "data" / "file").read_text() == "unrelated"


def test_tls_with_three_etcd_members(start_cluster):
    cluster = start_cluster(node_count=3, tls=True, etcd_member_count=3)
    assert [member["url"][:8] for member in cluster.read_description()["etcd"]] == ["https://"] * 3
    check_round_trip(cluster, reader_index=cluster.add_nodes()[0])


def test_network_namespaces_are_removed(start_cluster):
    cluster = start_cluster(node_count=3, namespaces=True, tls=True)
    check_round_trip(cluster, reader_index=cluster.add_nodes()[0])
    assert "coblob_" in cluster.fetch_page(3, "/metrics")
    prefix = run_command("ip", "netns", "identify", cluster.read_description()["etcd"][0]["pid"]).stdout.strip()
    assert run_command("ip", "netns", "list").stdout.count(prefix) == 5
    cluster.run_dev("down")
    assert prefix not in run_command("ip", "netns", "list").stdout


@pytest.mark.parametrize("cause", ["SIGINT", "SIGKILL", "down", "directory_deleted"])
def test_foreground_cluster_leaves_no_process(unstarted_cluster, cause):
    cluster = unstarted_cluster
    command = [BINARY_DIRECTORY / "coblob", "dev", "up", "--dir", cluster.directory, "--nodes=3"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert "3 nodes are ready" in process.stdout.readline()
            cluster.add_nodes()
            description = cluster.read_description()
            assert len(get_running_pids(description)) == 6
            if cause == "down":
                cluster.run_dev("down")
            elif cause == "directory_deleted":
                shutil.rmtree(cluster.directory, ignore_errors=True)
            else:
                process.send_signal(signal.Signals[cause])
            assert process.wait(60) == (-signal.SIGKILL if cause == "SIGKILL" else 0)
        finally:
            process.kill()
    wait_until(lambda: not get_running_pids(description), "the exit of all processes")


@pytest.mark.parametrize(
    ("option", "expected_text"),
    [
        ("--nodes=2", "node count 2"),
        ("--nodes=1001", "node count 1001"),
        ("--nodes=-1", "--nodes"),
        ("--etcd-members=0", "etcd member count 0"),
        ("--memory=much", "--memory"),
        ("--memory=1", "memory.total"),
        ("--set=refill", "SECTION.KEY=VALUE"),
        ("--set=node.socket=other.sock", "node.socket"),
        ("--set=protocol.refil=true", "refil"),
        ("--set=cluster.cache_lease=soon", "soon"),
    ],
)
def test_failed_start_names_its_cause_and_leaves_no_process(unstarted_cluster, option, expected_text):
    cluster = unstarted_cluster
    assert expected_text in get_error(cluster, "up", "--detach", option)
    assert not cluster.directory.exists() or not get_running_pids(cluster.read_description())


def test_up_keeps_the_saved_replicas_of_a_stopped_cluster(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.run_cli(0, "put", "key", "-", input=b"value")
    cluster.terminate_nodes(0, 1, 2)
    Etcd(cluster).kill_member()
    error = get_error(cluster, "up", "--detach", f"--owner-pid={os.getpid()}")
    assert "coblob dev restart" in error
    assert "coblob dev down" in error
    cluster.run_dev("restart", "--etcd=0", "--node", 0, 1, 2)
    assert cluster.run_cli(1, "get", "key", "--timeout=60").stdout == b"value"


def test_up_keeps_the_disk_logs_of_a_killed_cluster(start_cluster):
    cluster = start_cluster(node_count=3, settings={"persistence.enabled": True})
    cluster.run_cli(0, "put", "key", "-", "--durable", input=b"value")
    cluster.kill_nodes(0, 1, 2)
    Etcd(cluster).kill_member()
    assert "disk logs" in get_error(cluster, "up", "--detach", f"--owner-pid={os.getpid()}")
    assert sum(b"value" in path.read_bytes() for path in cluster.directory.glob("data-*/*/log/*.log")) >= 3


def test_up_keeps_the_authority_of_a_deployment(unstarted_cluster):
    directory = unstarted_cluster.directory
    run_coblob("init", "--dir", directory, "--node", "a.invalid", "b.invalid", "c.invalid", "--etcd", "d.invalid")
    key = (directory / "ca.key").read_bytes()
    assert "ca.key" in get_error(unstarted_cluster, "up", "--detach", f"--owner-pid={os.getpid()}", "--tls")
    assert (directory / "ca.key").read_bytes() == key


def test_commands_on_a_copied_directory_leave_the_original_running(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    copy = Cluster(tmp_path / "copy")
    shutil.copytree(cluster.directory, copy.directory, ignore=shutil.ignore_patterns("*.sock", "etcd0"))
    for arguments in (["down"], ["up", "--detach"], ["stop", "--kill", "--node=0"]):
        assert f"copy of the cluster in {cluster.directory}" in get_error(copy, *arguments)
    assert cluster.get_running_indices() == [0, 1, 2]

    link = Cluster(tmp_path / "link")
    link.directory.symlink_to(cluster.directory)
    link.run_dev("down")
    assert cluster.get_running_indices() == []


def test_watchdog_of_a_deleted_directory_spares_the_next_cluster_there(unstarted_cluster):
    cluster = unstarted_cluster
    with subprocess.Popen(["sleep", "600"]) as owner:
        try:
            cluster.run_dev("up", "--detach", "--nodes=3", f"--owner-pid={owner.pid}")
            old_description = cluster.read_description()
            watchdog_pid = old_description["watchdog"]["pid"]
            wait_until(lambda: find_descriptor(watchdog_pid, "pidfd"), "the watchdog")
            # The watchdog polls, so it can miss the time in which the directory does not exist.
            pause_process(watchdog_pid)
            try:
                # A running daemon could restore its socket during the deletion.
                for node in old_description["nodes"]:
                    pause_process(node["pid"])
                shutil.rmtree(cluster.directory)
                cluster.start(node_count=3)
            finally:
                os.kill(watchdog_pid, signal.SIGCONT)
        finally:
            owner.kill()
    wait_until(lambda: watchdog_pid not in get_running_pids(old_description), "the exit of the old watchdog")
    leaked_pids = get_running_pids(old_description)
    for pid in leaked_pids:
        os.kill(pid, signal.SIGKILL)
    assert not leaked_pids
    check_round_trip(cluster)


def test_up_replaces_the_cluster_of_a_deleted_directory(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.run_dev("up", "--detach", "--nodes=3")
    old_description = cluster.read_description()
    try:
        for node in old_description["nodes"]:
            pause_process(node["pid"])
        shutil.rmtree(cluster.directory)
        for node in old_description["nodes"]:
            os.kill(node["pid"], signal.SIGCONT)
        wait_until(lambda: all(os.path.exists(node["socket"]) for node in old_description["nodes"]), "the sockets")
        cluster.start(node_count=3)
        assert not get_running_pids(old_description)
    finally:
        for pid in get_running_pids(old_description):
            os.kill(pid, signal.SIGKILL)
    check_round_trip(cluster)


def test_directory_without_a_cluster(tmp_path):
    cluster = Cluster(tmp_path)
    assert "cluster.json: No such file" in get_error(cluster, "down")
    (tmp_path / "cluster.json").write_text('{"unrelated": 1}')
    assert "does not describe a local cluster" in get_error(cluster, "up", "--detach")
    assert cluster.read_description() == {"unrelated": 1}
