"""Multi-machine runs, with one process group on loopback for each machine."""

import signal
import socket
import time

import pytest

from support.commands import SOURCE_DIRECTORY, run_command


@pytest.fixture
def start_machines(start_bench):
    # The bound socket reserves the port; the coordinator can bind it as well because this one does not listen.
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))

        def start_runs(arguments_by_machine, *common_arguments):
            return [
                start_bench(
                    f"--coordinator=127.0.0.1:{reservation.getsockname()[1]}",
                    f"--machine-index={index}",
                    f"--machine-count={len(arguments_by_machine)}",
                    *common_arguments,
                    *arguments,
                )
                for index, arguments in enumerate(arguments_by_machine)
            ]

        yield start_runs


def format_socket_options(cluster, *indices):
    return [f"--socket={cluster.get_socket(index)}" for index in indices]


def test_merges_the_reports_of_all_machines(start_machines, start_cluster):
    cluster = start_cluster(node_count=6)
    runs = start_machines([format_socket_options(cluster, *indices) for indices in [(), (0,), (1, 2), (3, 4, 5)]])
    report = runs[0].wait_for_report()
    for run in runs:
        run.wait_for_exit()

    assert report["violation_count"] == 0
    assert report["reads"]["offered_per_second"] == pytest.approx(6 * 1500, rel=0.01)
    assert report["checks"]["notified_read_count"] > 0
    assert [node["machine_index"] for node in report["node_timelines"]] == [1, 2, 2, 3, 3, 3]
    script = SOURCE_DIRECTORY / "tools/probes/summarize_nodes.py"
    summary = run_command(script, runs[0].report_path, "--exclude-machines=2", "--period-seconds=1", text=True).stdout
    assert "1-2 s on 4 nodes: reads served" in summary
    assert [node["index"] for node in report["nodes"]] == list(range(6))
    assert [machine["incomplete_peer_count"] for machine in report["machines"]] == [0] * 4
    phases = [machine["phases"] for machine in report["machines"]]
    assert all(0 < times["measurement"]["seconds"] < times["run"]["seconds"] for times in phases)
    assert all(times["load"]["start_unix_seconds"] < times["run"]["start_unix_seconds"] for times in phases)


def test_finds_stale_reads_across_machines(start_machines, start_cluster):
    """The machines use separate clusters, so neither sees the other's writes."""
    clusters = [start_cluster(node_count=3) for _ in range(2)]
    runs = start_machines([format_socket_options(cluster, 0, 1, 2) for cluster in clusters])

    assert {"stale", "stale_after_notification"} <= set(runs[0].wait_for_report(1)["violations_by_kind"])
    assert "violations" in runs[1].wait_for_exit(1)


def test_continues_when_machines_pause_exit_or_stop_answering(start_machines, start_cluster):
    cluster = start_cluster(node_count=6)
    sockets = [format_socket_options(cluster, index) for index in range(6)]
    runs = start_machines(sockets, "--set=duration_seconds=6", "--machine-timeout=8", "--faulted-machines=5")
    runs[0].wait_until_measuring()
    runs[1].send_group_signal(signal.SIGSTOP)
    runs[2].send_group_signal(signal.SIGSTOP)
    runs[3].send_group_signal(signal.SIGKILL)
    cluster.kill_nodes(3)
    time.sleep(4.5)
    runs[1].send_group_signal(signal.SIGCONT)
    report = runs[0].wait_for_report()

    assert report["violation_count"] == 0
    assert [machine["index"] for machine in report["machines"] if machine["is_lost"]] == [2, 3]
    assert [machine["index"] for machine in report["machines"] if machine["is_healthy"]] == [0, 4]
    assert report["groups"]["shared"]["checks"]["read_back_count"] == 20


@pytest.mark.parametrize("phase", ["Connecting", "Loading", "Preloading"])
def test_continues_when_a_machine_exits_before_the_run(start_machines, start_cluster, phase):
    cluster = start_cluster(node_count=6)
    sockets = [format_socket_options(cluster, index) for index in range(6)]
    runs = start_machines(sockets, "--set=group.shared.blob_count=10000")
    runs[0].wait_for_output(phase)
    runs[3].send_group_signal(signal.SIGKILL)
    report = runs[0].wait_for_report()

    assert report["violation_count"] == 0
    assert [machine["index"] for machine in report["machines"] if machine["is_lost"]] == [3]
    assert report["groups"]["shared"]["checks"]["read_back_count"] == 10000


def test_ends_when_a_machine_fails_before_the_run(start_machines, start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    runs = start_machines([format_socket_options(cluster, 0, 1, 2), [f"--socket={tmp_path}/absent"]], "--set=nodes=4")
    assert "machine 1: worker" in runs[0].wait_for_exit(1)
    assert not runs[0].report_path.exists()


def test_refuses_machines_with_different_workloads(start_machines):
    for run in start_machines([["--set=seed=1"], ["--set=seed=2"]]):
        assert "machine 1 has another workload" in run.wait_for_exit(1)
