"""`coblob create`, `coblob repair-etcd` and `coblob declare-destroyed --force`."""

import pytest

import coblob
from support.commands import run_coblob
from support.daemon import check_blobs, discard_cluster, store_blobs
from support.etcd import Etcd
from support.polling import wait_until
from support.repair import repair_etcd, wait_for_readiness_failure

USAGE_EXIT_CODE = 2
TIMEOUT_EXIT_CODE = 14


def test_create_waits_for_the_expected_nodes_and_can_be_repeated(start_cluster):
    cluster = start_cluster(node_count=4)
    old_cluster_id = cluster.get_status()["cluster_id"]
    discard_cluster(cluster)
    cluster.restart_nodes(0, 1, 2)
    result = cluster.run_cli(0, "create", "--timeout=2", check=False, text=True)
    assert result.returncode == TIMEOUT_EXIT_CODE
    assert "3 of 4" in result.stderr

    cluster.restart_nodes(3)
    wait_for_readiness_failure(cluster, 3, "coblob create")
    with pytest.raises((coblob.UnavailableError, coblob.TimeoutError)):
        cluster.connect(3).get("key", timeout=2)
    cluster.create_cluster(1)
    cluster.wait_until_ready()
    blobs = store_blobs(cluster.connect(timeout=60), blob_count=10)
    status = cluster.get_status()
    assert status["cluster_id"] != old_cluster_id
    assert (status["quorum"]["voter_count"], status["missing_voters"]) == (4, [])
    assert "Quorum        yes: 4 voters, 0 missing" in cluster.run_cli(0, "status", text=True).stdout

    cluster.create_cluster(2)
    assert cluster.get_status(2)["cluster_id"] == status["cluster_id"]
    check_blobs(cluster.connect(2), blobs)


def test_create_does_not_replace_a_cluster_whose_etcd_was_emptied(start_cluster):
    cluster = start_cluster(node_count=3)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    cluster.terminate_nodes(0, 1, 2)
    Etcd(cluster).delete_keys()
    cluster.restart_nodes(0, 1, 2)
    wait_for_readiness_failure(cluster, 0, "repair-etcd")
    result = cluster.run_cli(0, "create", "--timeout=2", check=False, text=True)
    assert result.returncode != 0
    assert "repair-etcd" in result.stderr
    repair_etcd(cluster)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_minority_names_the_missing_voters_and_serves_after_a_forced_declaration(start_cluster):
    cluster = start_cluster(node_count=3)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    cluster.pause_nodes(1, 2)
    cluster.kill_nodes(1, 2)
    wait_until(lambda: not cluster.get_status()["quorum"]["has_lease"], "the end of the quorum lease")
    wait_until(lambda: cluster.get_status()["missing_voters"] == ["node1", "node2"], "two missing voters")
    summary = cluster.run_cli(0, "status", text=True).stdout
    assert "Quorum        NO: 3 voters, 2 missing" in summary
    assert "Missing       node1 node2" in summary
    assert "coblob_quorum_lease 0" in cluster.fetch_page(0, "/metrics")

    result = cluster.run_cli(0, "declare-destroyed", "node1", "node2", "--yes", check=False, text=True)
    assert result.returncode != 0
    assert "--force" in result.stderr
    cluster.run_cli(0, "declare-destroyed", "node1", "node2", "--force")
    index = cluster.add_nodes(2)[0]
    check_blobs(cluster.connect(index, timeout=60), blobs)


@pytest.mark.parametrize(("fault", "cause"), [("alarm", "NOSPACE"), ("outage", "Connection refused")])
def test_commands_name_the_fault_of_etcd(start_cluster, fault, cause):
    cluster = start_cluster(node_count=4)
    etcd = Etcd(cluster)
    if fault == "alarm":
        etcd.set_space_alarm(True)
        wait_for_readiness_failure(cluster, 0, cause)
    else:
        etcd.kill_member()
    cluster.kill_nodes(3)
    wait_until(lambda: cluster.get_status()["responsive_node_count"] == 3, "node 3 to be unresponsive")
    for arguments in (["declare-destroyed", "node3", "--yes"], ["repair-etcd"]):
        result = cluster.run_cli(0, *arguments, "--timeout=2", check=False, text=True)
        assert result.returncode != 0
        assert cause in result.stderr.splitlines()[-1]


@pytest.mark.parametrize(
    "arguments",
    [["repair-etcd", "node1"], ["repair-etcd", "--new-cluster"], ["repair-etcd", "--force=false"], ["create", "x"]],
)
def test_bad_arguments_reach_no_daemon(arguments, tmp_path):
    assert run_coblob(*arguments, f"--socket={tmp_path / 'absent'}", check=False).returncode == USAGE_EXIT_CODE
