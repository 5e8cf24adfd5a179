"""No signal, failed start or lack of threads discards replicas or changes a saved file."""

import signal

import pytest

from support.daemon import check_blobs, get_saved_file, read_saved_files, send_signal, store_blobs
from support.daemon_process import copy_config, write_extra_config
from support.etcd import Etcd
from support.polling import wait_until

INDICES = range(3)
IGNORED_SIGNALS = [signal.SIGHUP, signal.SIGUSR1, signal.SIGALRM]
# The remaining signals that end a process by default and do not indicate a defect in it.
OTHER_SIGNALS = [
    signal.SIGUSR2,
    signal.SIGPWR,
    signal.SIGXCPU,
    signal.SIGVTALRM,
    signal.SIGPROF,
    signal.SIGIO,
    signal.SIGSTKFLT,
    *range(signal.SIGRTMIN, signal.SIGRTMAX + 1),
]
WRONG_SETTINGS = [{"cluster.shard_count": 5}, {"cluster.shard_count": 777}, {"cluster.cache_lease": "900ms"}]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=len(INDICES))


def signal_all_nodes(cluster, signal_numbers):
    for index in INDICES:
        for signal_number in signal_numbers:
            send_signal(cluster, index, signal_number)


def test_ignored_signals_change_nothing(cluster):
    blobs = store_blobs(cluster.connect())
    signal_all_nodes(cluster, IGNORED_SIGNALS)
    check_blobs(cluster.connect(1), blobs)
    assert [cluster.get_status(index)["phase"] for index in INDICES] == ["serving"] * len(INDICES)


@pytest.mark.parametrize(
    "signal_numbers", [[signal.SIGQUIT], [*OTHER_SIGNALS, signal.SIGTERM]], ids=["SIGQUIT", "other_signals"]
)
def test_signal_to_all_nodes_saves_the_replicas(cluster, signal_numbers):
    blobs = store_blobs(cluster.connect())
    signal_all_nodes(cluster, signal_numbers)
    assert [cluster.wait_for_exit_code(index) for index in INDICES] == [0] * len(INDICES)
    cluster.restart_nodes(*INDICES)
    check_blobs(cluster.connect(), blobs)


def test_failure_to_create_threads_on_all_nodes_loses_nothing(cluster, preload_library, tmp_path):
    failure_file = tmp_path / "failures"
    cluster.terminate_nodes(*INDICES)
    cluster.restart_nodes(*INDICES, environment=preload_library.make_thread_failure_environment(failure_file))
    cluster.wait_until_ready()
    cluster.wait_until_replicated()
    blobs = store_blobs(cluster.connect())

    # Each request to etcd needs a thread, at the latest the one that records the stop.
    failure_file.touch()
    pids = {str(cluster.get_node(index)["pid"]) for index in INDICES}
    wait_until(lambda: set(failure_file.read_text().split()) == pids, "a failed pthread_create on each node")
    cluster.terminate_nodes(*INDICES)
    assert all(get_saved_file(cluster, index).exists() for index in INDICES)
    failure_file.unlink()
    cluster.restart_nodes(*INDICES)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_start_with_wrong_cluster_settings_changes_no_record_and_no_file(cluster, start_daemon):
    blobs = store_blobs(cluster.connect())
    cluster.terminate_nodes(*INDICES)
    files = read_saved_files(cluster, INDICES)
    records = Etcd(cluster).read_items("metadata/")
    for settings in WRONG_SETTINGS:
        for config_path in (copy_config(cluster, 0, settings), write_extra_config(cluster, "extra", settings)):
            start_daemon(config_path).wait_for_refusal()
            assert read_saved_files(cluster, INDICES) == files
            assert Etcd(cluster).read_items("metadata/") == records
    cluster.restart_nodes(*INDICES)
    check_blobs(cluster.connect(), blobs)


def test_stop_keeps_a_saved_file_that_appeared_after_the_start(cluster):
    blobs = store_blobs(cluster.connect())
    cluster.kill_nodes(1, 2)
    cluster.terminate_nodes(0)
    saved_file = get_saved_file(cluster, 0)
    contents = saved_file.read_bytes()
    # The volume with the state directory is mounted too late.
    saved_file.unlink()
    cluster.restart_nodes(*INDICES)
    wait_until(lambda: cluster.get_status()["responsive_node_count"] == len(INDICES), "all nodes to join")
    saved_file.write_bytes(contents)
    # Without etcd, even a node without replicas writes a file.
    Etcd(cluster).kill_member()
    cluster.terminate_nodes(0)
    [kept_file] = [path for path in saved_file.parent.glob("replicas.bin*") if path.read_bytes() == contents]

    kept_file.replace(saved_file)
    Etcd(cluster).restart_member()
    cluster.restart_nodes(0)
    cluster.wait_until_replicated()
    check_blobs(cluster.connect(), blobs)
