"""Upgrades a loaded cluster to the daemon of tests/upgrade/next_release, as docs/operations.md describes."""

import json
import re
import signal
import struct

import pytest
from call_history import Fault, History
from fault_schedule import read_clock
from test_promises_under_faults import check_directory, run_recorders

import coblob
from support.commands import BINARY_DIRECTORY, NEXT_BINARY_DIRECTORY, require_next_release
from support.daemon import check_blobs, get_saved_file, send_signal, store_blobs, wait_for_exit, wait_for_log
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.failure_domains import DOMAIN_COUNT, start_cluster_in_domains
from support.persistence import SETTINGS, kill_and_recover, wait_for_checkpoints
from support.polling import wait_until

NODE_COUNT = 6
SUCCESS_STATUSES = {"ok", "not_found", "version_mismatch"}

pytestmark = require_next_release


def run_json_command(cluster, index, *arguments):
    return json.loads(cluster.run_cli(index, *arguments, "--json").stdout)


def stop_for_restart(cluster, indices):
    for index in indices:
        send_signal(cluster, index, signal.SIGUSR2)
    for index in indices:
        wait_for_exit(cluster, index)


def restart_nodes(cluster, indices, binary_directory):
    start = read_clock()
    stop_for_restart(cluster, indices)
    cluster.select_daemon(binary_directory)
    cluster.restart_nodes(*indices)
    cluster.wait_until_ready()
    return Fault("terminate_several", indices, start, read_clock())


def restart_domain(cluster, domain, binary_directory):
    arguments = ["status", "--failure-domain", f"rack{domain}"]
    wait_until(lambda: run_json_command(cluster, domain, *arguments)["is_safe_to_stop"], "Safe to stop", timeout=60)
    return restart_nodes(cluster, list(range(domain, NODE_COUNT, DOMAIN_COUNT)), binary_directory)


def check_unfinalized_state(cluster, version, old_names):
    summary = run_json_command(cluster, 0, "upgrade", "status")
    assert (summary["cluster_version"], summary["can_finalize"]) == (version, not old_names)
    assert summary["nodes_by_max_cluster_version"].get(str(version), []) == old_names
    with pytest.raises(coblob.InvalidArgumentError, match="upgrade finalize"):
        cluster.connect(0).run_admin_command("set_label")
    if old_names:
        result = cluster.run_cli(0, "upgrade", "finalize", text=True, check=False)
        assert result.returncode != 0 and f"version {version + 1}: {' '.join(old_names)}." in result.stderr


def check_label(cluster):
    """The added message reaches each node, and the added field passes from node 0 through another owner to a backup."""
    label = cluster.connect(0).run_admin_command("set_label")["text"]
    for index in range(NODE_COUNT):
        wait_for_log(cluster, index, f"node0 has announced label {label}")
    pattern = re.compile(f"node[1-9] has replicated a write with label {label}")
    wait_until(lambda: any(pattern.search(cluster.read_log(index)) for index in range(NODE_COUNT)), "a labeled write")


def list_failed_calls(directory):
    """Omit the calls with a short timeout, and new connections, which no daemon accepts during its restart."""
    history = History(clock_error=0, is_complete=True)
    for path in directory.glob("*.jsonl.gz"):
        history.load_record(path)
    calls = [call for call in history.calls if "timeout" not in call.options and call.operation != "connect"]
    assert len(calls) > 1000
    return [call for call in calls if call.status not in SUCCESS_STATUSES]


def check_refusals(cluster, start_daemon, version):
    node_records = Etcd(cluster).read_items("metadata/nodes/")
    error = start_daemon(write_extra_config(cluster, "extra")).wait_for_refusal()
    assert f"upgraded to cluster version {version + 1}, but this daemon supports at most version {version}" in error
    assert Etcd(cluster).read_items("metadata/nodes/") == node_records

    stop_for_restart(cluster, [0])
    contents = get_saved_file(cluster, 0).read_bytes()
    assert struct.unpack_from("<I", contents, 8) == (version + 1,)
    error = start_daemon(cluster.get_node(0)["config"]).wait_for_refusal()
    assert f"version {version + 1}" in error and "later release" in error
    assert get_saved_file(cluster, 0).read_bytes() == contents
    cluster.restart_nodes(0)
    cluster.wait_until_ready()
    assert "damaged" not in cluster.read_log(0)


def test_domains_are_upgraded_rolled_back_and_finalized_without_a_failed_call(start_cluster, start_daemon, tmp_path):
    cluster = start_cluster_in_domains(start_cluster, NODE_COUNT, SETTINGS, memory="512MiB")
    old_child, new_child = cluster.add_cache_nodes(2)
    cluster.wait_until_ready()
    version = cluster.get_status()["cluster_version"]
    blobs = store_blobs(cluster.connect())
    # Its worker has the library of the current release, like all others here.
    key, (_, value) = max(blobs.items(), key=lambda item: len(item[1][1]))
    view = cluster.connect(1).get(key)

    with run_recorders(map(cluster.get_socket, range(new_child + 1)), tmp_path, "--rate=200"):
        faults = [restart_nodes(cluster, [new_child], NEXT_BINARY_DIRECTORY)]
        faults += [restart_domain(cluster, domain, NEXT_BINARY_DIRECTORY) for domain in (0, 1)]
        check_unfinalized_state(cluster, version, ["node2", "node5"])
        faults.append(restart_domain(cluster, 1, BINARY_DIRECTORY))
        faults.append(restart_domain(cluster, 2, NEXT_BINARY_DIRECTORY))
        check_unfinalized_state(cluster, version, ["node1", "node4"])
        faults.append(restart_domain(cluster, 1, NEXT_BINARY_DIRECTORY))
        check_unfinalized_state(cluster, version, [])
        assert f"cluster version is {version + 1}" in cluster.run_cli(0, "upgrade", "finalize", text=True).stdout
        check_label(cluster)

    (tmp_path / "faults.json").write_text(json.dumps(faults))
    assert check_directory(tmp_path, f"--faults={tmp_path}/faults.json") == 0
    assert list_failed_calls(tmp_path) == []
    assert view == value
    for index in range(NODE_COUNT):
        assert re.search(rf"^coblob_cluster_version\S* {version + 1}$", cluster.fetch_page(index, "/metrics"), re.M)
        assert "damaged" not in cluster.read_log(index)
    children = [child for index in range(NODE_COUNT) for child in cluster.get_status(index)["children"]]
    stream_versions = {child["name"]: child["stream_version"] for child in children}
    assert stream_versions == {f"node{old_child}": version, f"node{new_child}": version + 1}

    blobs |= store_blobs(cluster.connect(), seed=1, blob_count=50)
    check_refusals(cluster, start_daemon, version)
    check_blobs(cluster.connect(old_child), blobs)

    # The disk logs have segments of both versions.
    wait_for_checkpoints(cluster)
    cluster.connect().sync_writes()
    cluster.terminate_nodes(old_child, new_child)
    kill_and_recover(cluster)
    cluster.wait_until_replicated()
    client = cluster.connect()
    assert all(client.get(key) == value for key, (_, value) in blobs.items())
