from support.commands import PREVIOUS_BINARY_DIRECTORY, require_previous_release
from support.daemon import get_saved_file
from support.daemon_process import copy_config
from support.etcd import Etcd
from support.known_issues import check_promise, expect_failure
from support.persistence import SETTINGS, get_log_directory


@require_previous_release
@expect_failure("a saved file of release 0.4.0 has no record log, which a repair needs")
def test_forced_repair_accepts_saved_files_of_the_previous_release(
    start_cluster, start_daemon, preload_library, tmp_path
):
    """The upgraded nodes lose power before they have synced their first disk log."""
    cluster = start_cluster(PREVIOUS_BINARY_DIRECTORY, node_count=3)
    cluster.run_cli(0, "put", "key", "-", "--timeout=60", input=b"value")
    cluster.terminate_nodes(0, 1, 2)
    stall_file = tmp_path / "stall"
    stall_file.touch()
    environment = preload_library.make_sync_fault_environment(stall_file, tmp_path / "failure")
    config_paths = [copy_config(cluster, index, SETTINGS) for index in range(3)]
    daemons = [start_daemon(path, environment) for path in config_paths]
    for daemon in daemons:
        daemon.wait_until_serving()
    for daemon in daemons:
        daemon.kill_process()
    for index in range(3):
        assert get_saved_file(cluster, index).exists()
        for path in get_log_directory(cluster, index).iterdir():
            if path.name != "log.lock":
                path.unlink()
    Etcd(cluster).delete_keys()
    daemons = [start_daemon(path) for path in config_paths]
    for daemon in daemons:
        daemon.wait_for_wait_reason("repair-etcd")
    results = [daemon.run_cli("repair-etcd", "--force", "--timeout=60", check=False, text=True) for daemon in daemons]
    errors = [result.stderr for result in results]
    check_promise(any(result.returncode == 0 for result in results), errors)
