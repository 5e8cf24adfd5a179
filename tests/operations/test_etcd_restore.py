"""An etcd that has lost transactions destroys no blob, and --restore-records returns the cluster to service."""

import pytest

import coblob
from support.daemon import check_blobs, get_saved_file, read_saved_files, store_blobs
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.polling import wait_until
from support.rebuild import run_record_command

# A drain cannot progress without etcd.
SETTINGS = {"protocol.drain_timeout": "1s", "protocol.rebalance_delay": "100ms"}
DELETED_KEYS = ["blobs/10", "blobs/11"]


def check_failure(result):
    assert result.returncode == 1, result.stdout + result.stderr
    return result.stderr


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

        wait_until(
            lambda: all("restore-records" in problem for problem in get_problems()), "all nodes to name the cause"
        )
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

    def export_records(self, indices):
        files = read_saved_files(self.cluster, indices)
        paths = [self._directory / f"node{index}.records" for index in indices]
        for index, path in zip(indices, paths, strict=True):
            run_record_command(self.cluster, index, "--export-records", path)
        assert read_saved_files(self.cluster, indices) == files
        return paths

    def restore_records(self, *arguments, **options):
        return run_record_command(self.cluster, 0, "--restore-records", *arguments, **options)

    def check_return_to_service(self):
        self.cluster.restart_nodes(*self.indices)
        self.cluster.wait_until_ready()
        self.check_blobs()
        self.cluster.wait_until_replicated()
        self.overwrite_blobs()
        self.check_blobs(self.indices[-1])
        assert {self.cluster.get_status(index)["record_problem"] for index in self.indices} == {""}

    def check_documented_recovery(self):
        paths = self.export_records(self.indices)
        self.etcd.delete_keys()
        self.restore_records(*paths)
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

    # An etcd without records does not tell a new daemon where the running nodes are.
    if regression not in ("deleted_prefix", "new_member"):
        assert "etcd" in start_daemon(write_extra_config(cluster, "extra")).wait_for_refusal()
    scenario.check_blobs(1)

    cluster.terminate_nodes(*scenario.indices)
    scenario.check_documented_recovery()


@pytest.mark.parametrize(
    "regression", ["backup", "backup_with_bumped_revision", "imported_keys", "deleted_shard_records", "new_member"]
)
def test_stopped_nodes_keep_their_files_and_recover(start_cluster, start_daemon, tmp_path, regression):
    scenario = RestoreScenario(start_cluster, tmp_path)
    cluster = scenario.cluster
    cluster.terminate_nodes(*scenario.indices)
    files = read_saved_files(cluster, scenario.indices)
    scenario.regress_etcd(regression)

    for daemon in [start_daemon(cluster.get_node(index)["config"]) for index in scenario.indices]:
        error = daemon.wait_for_refusal()
        assert "etcd" in error
        assert "restore-records" in error
    assert read_saved_files(cluster, scenario.indices) == files
    scenario.check_documented_recovery()


def test_new_cluster_on_an_emptied_etcd_does_not_harm_the_running_nodes(start_cluster, start_daemon, tmp_path):
    scenario = RestoreScenario(start_cluster, tmp_path, node_count=3)
    scenario.regress_etcd("new_member")
    # They get the IDs, and may get the names, of the running nodes.
    daemons = [start_daemon(write_extra_config(scenario.cluster, f"node{index}")) for index in scenario.indices]
    for daemon in daemons:
        daemon.wait_until_decided()
    scenario.wait_for_record_problems()
    scenario.overwrite_blobs()
    scenario.check_blobs(1)
    scenario.cluster.terminate_nodes(*scenario.indices)
    for daemon in daemons:
        daemon.kill_process()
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


def test_restore_needs_no_file_of_a_drained_node(start_cluster, tmp_path):
    scenario = RestoreScenario(start_cluster, tmp_path, node_count=4)
    scenario.cluster.terminate_nodes(3)
    assert not get_saved_file(scenario.cluster, 3).exists()
    wait_until(lambda: scenario.cluster.get_status()["node_count"] == 3, "node 0 to learn of the stop")
    scenario.cluster.terminate_nodes(0, 1, 2)
    scenario.regress_etcd("new_member")
    scenario.restore_records(*scenario.export_records(range(3)))
    scenario.check_return_to_service()


def test_restore_needs_an_empty_prefix_and_every_node(start_cluster, tmp_path):
    scenario = RestoreScenario(start_cluster, tmp_path, node_count=5)
    cluster, etcd = scenario.cluster, scenario.etcd
    cluster.terminate_nodes(*scenario.indices)
    paths = scenario.export_records(scenario.indices)
    items = etcd.read_items()
    check_failure(scenario.restore_records(*paths, check=False))
    assert etcd.read_items() == items

    etcd.delete_keys()
    error = check_failure(scenario.restore_records(*paths[:3], check=False))
    assert "node3" in error
    assert "node4" in error
    error = check_failure(scenario.restore_records(*paths[:3], "--destroyed", "node3", check=False))
    assert "node4" in error
    truncated_path = tmp_path / "truncated.records"
    truncated_path.write_bytes(paths[4].read_bytes()[:-9])
    assert truncated_path.name in check_failure(scenario.restore_records(*paths[:4], truncated_path, check=False))
    assert etcd.read_items() == {}

    for index in (3, 4):
        get_saved_file(cluster, index).unlink()
    scenario.restore_records(*paths[:3], "--destroyed", "node3", "node4")
    scenario.check_return_to_service()


def test_restore_refuses_the_records_of_two_clusters(start_cluster, tmp_path):
    paths = []
    for cluster_index in range(2):
        cluster = start_cluster(node_count=3)
        cluster.terminate_nodes(0, 1, 2)
        for index in range(3):
            paths.append(tmp_path / f"{cluster_index}-{index}.records")
            run_record_command(cluster, index, "--export-records", paths[-1])
    Etcd(cluster).delete_keys()
    result = run_record_command(cluster, 0, "--restore-records", paths[0], *paths[4:], check=False)
    assert "cluster" in check_failure(result)
    assert Etcd(cluster).read_items() == {}


def test_export_never_changes_the_saved_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    store_blobs(cluster.connect())
    cluster.terminate_nodes(0, 1, 2)
    saved_file = get_saved_file(cluster, 0)
    contents = saved_file.read_bytes()
    check_failure(run_record_command(cluster, 0, "--export-records", saved_file, check=False))
    assert saved_file.read_bytes() == contents

    saved_file.write_bytes(contents[:-1])
    check_failure(run_record_command(cluster, 0, "--export-records", tmp_path / "records", check=False))
    assert contents[:-1] in [path.read_bytes() for path in saved_file.parent.glob("replicas.bin*")]


@pytest.mark.parametrize("key", ["node_counter", "metadata/cluster", "metadata/nodes/"])
def test_new_node_gives_no_wrong_answer_after_some_keys_are_deleted(start_cluster, start_daemon, key):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    blobs = store_blobs(cluster.connect(), blob_count=60)
    status = cluster.get_status()
    Etcd(cluster).delete_keys(key)

    daemon = start_daemon(write_extra_config(cluster, "extra"))
    if daemon.wait_until_decided():
        new_status = daemon.get_status()
        assert new_status["id"] > max(node["id"] for node in status["nodes"])
        assert new_status["cluster_id"] == status["cluster_id"]
        assert new_status["lost_shard_count"] == 0
        with coblob.connect(daemon.socket) as client:
            check_blobs(client, blobs)
    else:
        assert "etcd" in daemon.wait_for_refusal()
    for index in range(3):
        check_blobs(cluster.connect(index), blobs)
