"""An etcd that has lost transactions destroys no blob, and `coblob repair-etcd` returns the cluster to service."""

import pytest

import coblob
from support.daemon import check_blobs, get_saved_file, read_saved_files, remove_last_records, store_blobs
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.load import CheckedLoad
from support.polling import wait_until
from support.repair import (
    check_repair_needs_force,
    check_salvage,
    check_unavailable,
    check_waits_for_repair,
    force_repair,
    repair_etcd,
    run_repair,
    start_on_emptied_etcd,
)

# A drain cannot progress without etcd.
SETTINGS = {"protocol.drain_timeout": "1s", "protocol.rebalance_delay": "100ms"}
DELETED_KEYS = ["blobs/10", "blobs/11"]


class RestoreScenario:
    """A cluster in which every shard and every blob has changed since a backup of etcd."""

    def __init__(self, start_cluster, directory, node_count=6):
        self.cluster = start_cluster(node_count=node_count, settings=SETTINGS)
        self.indices = range(node_count)
        self.etcd = Etcd(self.cluster)
        self._directory = directory
        store_blobs(self.cluster.connect(), seed=1)
        self._old_items = self.etcd.read_items()
        self.etcd.back_up_data(directory / "backup")

        while any(shard["epoch"] == 1 for shard in self.cluster.get_status()["shards"]):
            status = self.cluster.get_status()
            node_id = next(shard for shard in status["shards"] if shard["epoch"] == 1)["members"][0]
            [index] = [int(node["name"].removeprefix("node")) for node in status["nodes"] if node["id"] == node_id]
            self.cluster.terminate_nodes(index)
            self.cluster.restart_nodes(index)
            self.cluster.wait_until_ready()
            self.cluster.wait_until_replicated()
        # A node without replicas would save no file.
        wait_until(lambda: all(node["replica_count"] > 1 for node in self.cluster.get_status()["nodes"]), "rebalancing")

        client = self.cluster.connect()
        self.blobs = store_blobs(client, seed=2)
        self._last_versions = {key: version for key, (version, _) in self.blobs.items()}
        for key in DELETED_KEYS:
            self._last_versions[key] = client.delete(key)
            del self.blobs[key]

    def regress_etcd(self, regression):
        revision = self.etcd.get_revision()
        if regression == "backup":
            self.etcd.restore_data(self._directory / "backup")
        elif regression == "new_member":
            self.etcd.restore_data(None)
        elif regression == "deleted_prefix":
            self.etcd.delete_keys()
        elif regression == "deleted_shard_records":
            self.etcd.delete_keys("metadata/shards/")
        else:
            # No node may see the intermediate states.
            running_indices = self.cluster.get_running_indices()
            self.cluster.pause_nodes(*running_indices)
            if regression == "backup_with_bumped_revision":
                self.etcd.restore_data(self._directory / "backup")
                self.etcd.raise_revision(revision + 50)
            else:
                assert regression == "imported_keys"
                self.etcd.replace_items(self._old_items)
            self.cluster.resume_nodes(*running_indices)

    def wait_for_record_problems(self):
        def get_problems():
            return [self.cluster.get_status(index).get("record_problem", "") for index in self.indices]

        wait_until(lambda: all("repair-etcd" in problem for problem in get_problems()), "all nodes to name the cause")
        assert all("etcd" in problem for problem in get_problems())
        for index in self.indices:
            assert "status 503" in self.cluster.run_dev("fetch", f"--node={index}", "/ready", check=False).stderr

    def check_blobs(self, index=0):
        client = self.cluster.connect(index)
        check_blobs(client, self.blobs)
        assert client.get_many(DELETED_KEYS) == [None] * len(DELETED_KEYS)

    def overwrite_blobs(self):
        """Write all keys, and check that each version is above the key's earlier ones."""
        client = self.cluster.connect()
        for key, version in self._last_versions.items():
            value = f"{key} after version {version}".encode()
            self._last_versions[key] = client.put(key, value)
            assert self._last_versions[key] > version, key
            self.blobs[key] = (self._last_versions[key], value)
        for key in DELETED_KEYS:
            self._last_versions[key] = client.delete(key)
            del self.blobs[key]

    def check_return_to_service(self):
        self.cluster.wait_until_ready()
        self.check_blobs()
        self.cluster.wait_until_replicated()
        self.overwrite_blobs()
        self.check_blobs(self.indices[-1])
        assert {self.cluster.get_status(index)["record_problem"] for index in self.indices} == {""}

    def check_documented_recovery(self):
        repair_etcd(self.cluster)
        self.check_return_to_service()


@pytest.mark.parametrize(
    "regression", ["backup", "backup_with_bumped_revision", "imported_keys", "deleted_prefix", "new_member"]
)
def test_running_nodes_keep_serving_and_recover(start_cluster, start_daemon, tmp_path, regression):
    scenario = RestoreScenario(start_cluster, tmp_path, node_count=4)
    cluster = scenario.cluster
    scenario.regress_etcd(regression)
    scenario.wait_for_record_problems()
    scenario.check_blobs()
    scenario.overwrite_blobs()

    daemon = start_daemon(write_extra_config(cluster, "extra"))
    daemon.wait_for_wait_reason("")
    with coblob.connect(daemon.socket) as client:
        check_unavailable(client, "blobs/3")
        scenario.check_blobs(1)

        with CheckedLoad([cluster.connect(index) for index in scenario.indices]) as load:
            scenario.check_documented_recovery()
            load.wait_for_writes()
        daemon.wait_until_serving()
        check_blobs(client, scenario.blobs)


@pytest.mark.parametrize("regression", ["backup", "backup_with_bumped_revision", "imported_keys", "new_member"])
def test_stopped_nodes_keep_their_files_and_recover(start_cluster, tmp_path, regression):
    scenario = RestoreScenario(start_cluster, tmp_path)
    cluster = scenario.cluster
    cluster.terminate_nodes(*scenario.indices)
    files = read_saved_files(cluster, scenario.indices)
    scenario.regress_etcd(regression)

    cluster.restart_nodes(*scenario.indices)
    check_waits_for_repair(cluster, scenario.indices)
    cluster.terminate_nodes(*scenario.indices)
    assert read_saved_files(cluster, scenario.indices) == files
    cluster.restart_nodes(*scenario.indices)
    scenario.check_documented_recovery()


def test_starting_nodes_restore_deleted_shard_records(start_cluster, tmp_path):
    scenario = RestoreScenario(start_cluster, tmp_path)
    scenario.cluster.terminate_nodes(*scenario.indices)
    scenario.regress_etcd("deleted_shard_records")
    scenario.cluster.restart_nodes(*scenario.indices)
    scenario.check_return_to_service()


def test_new_cluster_on_an_emptied_etcd_does_not_harm_the_running_nodes(start_cluster, start_daemon, tmp_path):
    scenario = RestoreScenario(start_cluster, tmp_path, node_count=3)
    scenario.regress_etcd("new_member")
    # They get the IDs, and may get the names, of the running nodes.
    daemons = [start_daemon(write_extra_config(scenario.cluster, f"node{index}")) for index in scenario.indices]
    daemons[0].run_cli("create", "--timeout=60")
    scenario.wait_for_record_problems()
    scenario.overwrite_blobs()
    scenario.check_blobs(1)
    scenario.cluster.terminate_nodes(*scenario.indices)
    for daemon in daemons:
        daemon.kill_process()
    scenario.cluster.restart_nodes(*scenario.indices)
    assert "delete the cluster's keys" in run_repair(scenario.cluster, 0).stderr
    scenario.etcd.delete_keys()
    scenario.check_documented_recovery()


def test_nodes_use_etcd_again_when_its_current_data_returns(start_cluster, tmp_path):
    scenario = RestoreScenario(start_cluster, tmp_path, node_count=4)
    cluster = scenario.cluster
    # No record may change between this backup and the regression.
    cluster.pause_nodes(*scenario.indices)
    scenario.etcd.back_up_data(tmp_path / "current")
    scenario.regress_etcd("backup")
    cluster.resume_nodes(*scenario.indices)
    scenario.wait_for_record_problems()

    scenario.etcd.restore_data(tmp_path / "current")
    cluster.wait_until_ready()
    cluster.kill_nodes(3)
    scenario.overwrite_blobs()
    scenario.check_blobs(1)


def test_repair_needs_no_file_of_a_drained_node(start_cluster, tmp_path):
    scenario = RestoreScenario(start_cluster, tmp_path, node_count=4)
    scenario.cluster.terminate_nodes(3)
    assert not get_saved_file(scenario.cluster, 3).exists()
    wait_until(lambda: scenario.cluster.get_status()["node_count"] == 3, "node 0 to learn of the stop")
    scenario.cluster.terminate_nodes(0, 1, 2)
    scenario.regress_etcd("new_member")
    scenario.cluster.restart_nodes(0, 1, 2)
    repair_etcd(scenario.cluster)
    scenario.cluster.restart_nodes(3)
    scenario.check_return_to_service()


def test_repair_needs_the_files_of_over_three_quarters_of_the_voters(start_cluster, tmp_path):
    scenario = RestoreScenario(start_cluster, tmp_path, node_count=5)
    cluster, etcd = scenario.cluster, scenario.etcd
    items = etcd.read_items("log_location")
    assert "needs no repair" in repair_etcd(cluster)
    assert etcd.read_items("log_location") == items
    cluster.terminate_nodes(*scenario.indices)

    start_on_emptied_etcd(cluster, [0, 1, 2])
    assert "Not answering: node3 node4" in check_repair_needs_force(cluster)
    assert "no node with the name" in run_repair(cluster, 0, "--force", "misspelled").stderr
    saved_file = get_saved_file(cluster, 4)
    saved_file.write_bytes(saved_file.read_bytes()[:-9])
    cluster.restart_nodes(4)
    assert "Without a log: node4" in check_repair_needs_force(cluster)
    assert etcd.read_record("cluster") is None

    cluster.restart_nodes(3)
    scenario.check_documented_recovery()


def test_forced_repair_with_two_lost_disks_keeps_every_value(start_cluster, tmp_path):
    scenario = RestoreScenario(start_cluster, tmp_path, node_count=5)
    cluster = scenario.cluster
    cluster.terminate_nodes(*scenario.indices)
    for index in (3, 4):
        get_saved_file(cluster, index).unlink(missing_ok=True)
    start_on_emptied_etcd(cluster, [0, 1, 2])
    force_repair(cluster, absent_indices=[3, 4])
    check_salvage(cluster, 0, scenario.blobs)
    assert cluster.connect().get_many(DELETED_KEYS) == [None] * len(DELETED_KEYS)
    scenario.overwrite_blobs()


def test_repair_does_not_count_the_file_of_another_cluster(start_cluster):
    cluster, other_cluster = start_cluster(node_count=3), start_cluster(node_count=3)
    for stopped_cluster in (cluster, other_cluster):
        stopped_cluster.terminate_nodes(0, 1, 2)
    get_saved_file(cluster, 0).write_bytes(get_saved_file(other_cluster, 0).read_bytes())
    start_on_emptied_etcd(cluster, [0, 1, 2])
    for index in (0, 1):
        check_repair_needs_force(cluster, index)
    assert Etcd(cluster).read_record("cluster") is None


def test_majority_with_empty_disks_serves_no_older_value_from_a_restored_etcd(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    cluster.connect().put("key", b"old", timeout=60)
    cluster.terminate_nodes(0)
    Etcd(cluster).back_up_data(tmp_path / "backup")
    [new_index] = cluster.add_nodes(1)
    cluster.connect(1).put("key", b"new", timeout=60)
    cluster.kill_nodes(1, 2, new_index)
    remove_last_records(cluster, 1, 2)
    Etcd(cluster).restore_data(tmp_path / "backup")

    cluster.restart_nodes(0, 1, 2)
    check_waits_for_repair(cluster, range(3), "without their votes")
    check_unavailable(cluster.connect(0), "key")


def test_operator_confirms_for_a_majority_with_empty_disks(start_cluster):
    cluster = start_cluster(node_count=3)
    blobs = store_blobs(cluster.connect())
    cluster.kill_nodes(1, 2)
    remove_last_records(cluster, 1, 2)
    cluster.restart_nodes(1, 2)
    check_waits_for_repair(cluster, [1, 2], "without their votes")

    cluster.run_cli(1, "declare-destroyed", "node1", "node2", "--force", "--timeout=60")
    check_blobs(cluster.connect(1, timeout=60), blobs)


def test_nodes_without_files_report_no_absence_after_etcd_was_emptied(start_cluster):
    cluster = start_cluster(node_count=3, settings={"protocol.rebalance_delay": "600s"})
    cluster.connect().put("key", b"value", timeout=60)
    blank_indices = cluster.add_nodes(3)
    for index in blank_indices:  # A node that stops before it has joined saves a file.
        assert cluster.connect(index).get("key", timeout=60) == b"value"
    cluster.terminate_nodes(*blank_indices)
    cluster.terminate_nodes(0, 1, 2)
    remove_last_records(cluster, *blank_indices)
    start_on_emptied_etcd(cluster, blank_indices)
    client = cluster.connect(blank_indices[0])
    check_unavailable(client, "key", timeout=30)

    cluster.restart_nodes(0, 1, 2)
    check_waits_for_repair(cluster, range(3))
    repair_etcd(cluster, blank_indices[0])
    assert client.get("key", timeout=60) == b"value"


@pytest.mark.parametrize("key", ["node_counter", "metadata/cluster", "metadata/nodes/"])
def test_new_node_gives_no_wrong_answer_after_some_keys_are_deleted(start_cluster, start_daemon, key):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    blobs = store_blobs(cluster.connect(), blob_count=60)
    status = cluster.get_status()
    Etcd(cluster).delete_keys(key)

    daemon = start_daemon(write_extra_config(cluster, "extra"))
    wait_until(
        lambda: (new_status := daemon.get_status()) and (new_status["is_ready"] or "etcd" in new_status["wait_reason"]),
        "the daemon to join or to name etcd",
    )
    for index in range(3):
        check_blobs(cluster.connect(index), blobs)
    repair_etcd(cluster)
    daemon.wait_until_serving()
    new_status = daemon.get_status()
    assert new_status["id"] > max(node["id"] for node in status["nodes"])
    assert new_status["cluster_id"] == status["cluster_id"]
    assert new_status["lost_shard_count"] == 0
    with coblob.connect(daemon.socket) as client:
        check_blobs(client, blobs)
