"""Writes the files and etcd keys of clusters that a release has stopped. Every later build must start from them.

For a new release, build its commit, and pass the directory of its binaries:

    PYTHONPATH=tests .venv/bin/python tests/upgrade/write_golden_files.py build/bin tests/upgrade/golden/VERSION

Never write the directory of a release again.
"""

import argparse
import hashlib
import itertools
import json
import tempfile
import time
from pathlib import Path

from support.cli_blobs import get_blob, make_value, put_blob
from support.cluster import Cluster
from support.daemon import get_last_record_file, get_saved_file
from support.etcd import Etcd
from support.persistence import SETTINGS, get_log_directory, wait_for_checkpoints
from support.placement import Placement
from support.polling import wait_until
from support.repair import restart_and_repair

YEAR_SECONDS = 365 * 24 * 3600
TTL_CHOICES = [None, None, 1800, 50 * YEAR_SECONDS]
LARGE_VALUE_SIZE = (128 << 10) + 1000


class Recorder:
    """Writes to a cluster, and records the state that each key must have."""

    def __init__(self, cluster, node_count):
        self.cluster = cluster
        self.node_count = node_count
        self.blobs = {}
        self.deleted_versions = {}
        self._generation = 0

    def record_blob(self, key, version, value, ttl=None):
        self.blobs[key] = {"version": version, "sha256": hashlib.sha256(value).hexdigest(), "ttl_seconds": ttl}
        self.deleted_versions.pop(key, None)

    def write_blob(self, key, size, ttl=None):
        value = make_value(key, size, self._generation)
        version = put_blob(self.cluster, 0, key, value, *([f"--ttl={ttl}"] if ttl else []))
        self.record_blob(key, version, value, ttl)

    def write_generation(self):
        """Overwrite half of the keys of the previous call, add as many, and delete some."""
        self._generation += 1
        for number in range(self._generation * 20, self._generation * 20 + 40):
            key = f"blobs/{number}"
            self.write_blob(key, number % 9 * 37, TTL_CHOICES[(number + self._generation) % len(TTL_CHOICES)])
            if number % 7 == 0:
                self.cluster.run_cli(0, "delete", key)
                self.deleted_versions[key] = self.blobs.pop(key)["version"]

    def write_unusual_blobs(self):
        self.write_blob("large", LARGE_VALUE_SIZE, 50 * YEAR_SECONDS)
        self.write_blob("long/" + "k" * 1019, 10)
        self.write_blob("käse\t\n", 10)

    def wait_until_recovered(self):
        def is_recovered():
            status = self.cluster.get_status()
            return status["responsive_node_count"] == len(self.cluster.get_running_indices())

        self.cluster.wait_until_ready()
        wait_until(is_recovered, "node 0 to know the running nodes")
        self.cluster.wait_until_replicated()

    def crash_and_restart(self, *indices):
        self.cluster.kill_nodes(*indices)
        self.cluster.restart_nodes(*indices)
        self.wait_until_recovered()
        self.write_generation()

    def pause_until_replaced(self, index):
        node_id = self.cluster.get_status(index)["id"]
        self.cluster.pause_nodes(index)
        wait_until(lambda: all(node_id not in shard["members"] for shard in self.get_shards()), "a failover")

    def get_shards(self):
        return self.cluster.get_status()["shards"]

    def copy_stored_state(self, output_directory):
        output_directory.mkdir(parents=True)
        for index in range(self.node_count):
            if (path := get_saved_file(self.cluster, index)).exists():
                (output_directory / f"node{index}.bin").write_bytes(path.read_bytes())
            if (path := get_last_record_file(self.cluster, index)).exists():
                (output_directory / f"node{index}-last-record.bin").write_bytes(path.read_bytes())
            for path in get_log_directory(self.cluster, index).glob("*.log"):
                (output_directory / f"node{index}-segment-{path.stem}.bin").write_bytes(path.read_bytes())
        items = Etcd(self.cluster).read_items()
        write_json_lines(
            output_directory / "etcd.jsonl",
            [{"key": key} | item._replace(value=item.value.hex())._asdict() for key, item in items.items()],
        )
        description = {"node_count": self.node_count, "stop_time": round(time.time())}
        (output_directory / "cluster.json").write_text(json.dumps(description) + "\n")

    def write_expected_blobs(self, output_directory):
        rows = [{"key": key} | blob for key, blob in self.blobs.items()]
        rows += [{"key": key, "version": version, "sha256": None} for key, version in self.deleted_versions.items()]
        write_json_lines(output_directory / "blobs.jsonl", rows)


def write_json_lines(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def write_planned_stop(cluster, output_directory):
    """Eight nodes after crashes and a restart from files. One has drained, and one crashed just before the stop."""
    cluster.start(node_count=8)
    recorder = Recorder(cluster, 8)
    recorder.write_generation()
    recorder.write_unusual_blobs()
    recorder.crash_and_restart(1)
    cluster.terminate_nodes(*range(8))
    cluster.restart_nodes(*range(8))
    recorder.wait_until_recovered()
    recorder.crash_and_restart(3, 4)
    cluster.terminate_nodes(7)
    recorder.write_generation()

    recorder.pause_until_replaced(5)
    recorder.write_generation()
    cluster.terminate_nodes(0, 1, 2, 3, 4, 6)
    cluster.kill_nodes(5)
    recorder.copy_stored_state(output_directory)
    recorder.write_expected_blobs(output_directory)


def write_stop_without_etcd(cluster, output_directory):
    """Three nodes whose records say that they run. One has crashed, and the logs have uncommitted entries."""
    cluster.start(node_count=3)
    recorder = Recorder(cluster, 3)
    recorder.write_generation()
    recorder.write_unusual_blobs()
    recorder.crash_and_restart(1)
    cluster.terminate_nodes(2)
    cluster.restart_nodes(2)
    recorder.wait_until_recovered()
    recorder.write_generation()

    placement = Placement(cluster.get_status())
    *pending_keys, deleted_key = placement.find_keys(5, lambda members: members[0] != 2)
    recorder.write_blob(deleted_key, 10)
    Etcd(cluster).kill_member()
    cluster.pause_nodes(2)
    pending_values = {key: make_value(key, 100) for key in pending_keys}
    pending_ttl = 50 * YEAR_SECONDS
    for key, value in pending_values.items():
        result = cluster.run_cli(0, "put", key, "-", f"--ttl={pending_ttl}", "--timeout=0.3", input=value, check=False)
        assert b"outcome_unknown" in result.stderr, result.stderr
    assert b"outcome_unknown" in cluster.run_cli(0, "delete", deleted_key, "--timeout=0.3", check=False).stderr
    cluster.terminate_nodes(0, 1)
    cluster.kill_nodes(2)
    Etcd(cluster).restart_member()
    recorder.copy_stored_state(output_directory)

    # Both files have the uncommitted entries, so every recovery commits them. This one tells their versions.
    cluster.restart_nodes(0, 1, 2)
    for key, value in pending_values.items():
        version, stored_value = get_blob(cluster, 0, key)
        assert stored_value == value, key
        recorder.record_blob(key, version, value, pending_ttl)
    assert b"not_found" in cluster.run_cli(0, "get", deleted_key, check=False).stderr
    recorder.deleted_versions[deleted_key] = recorder.blobs.pop(deleted_key)["version"]
    recorder.write_expected_blobs(output_directory)


def write_stop_during_backfill(cluster, output_directory):
    """Four nodes. The records have a history, the joiners are incomplete, and a removed member has old replicas."""
    cluster.start(node_count=4, settings={"protocol.backfill_bytes_per_second": 1})
    recorder = Recorder(cluster, 4)
    recorder.write_generation()
    recorder.write_generation()
    recorder.pause_until_replaced(3)
    recorder.write_generation()
    cluster.terminate_nodes(0, 1, 2)
    cluster.terminate_nodes(3)
    recorder.copy_stored_state(output_directory)
    recorder.write_expected_blobs(output_directory)


def write_read_only_stop(cluster, output_directory):
    """Three nodes, of which one crashed after a restart from files. The records have two members."""
    cluster.start(node_count=3)
    recorder = Recorder(cluster, 3)
    recorder.write_generation()
    recorder.crash_and_restart(1)
    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1, 2)
    recorder.wait_until_recovered()
    wait_until(lambda: not get_saved_file(cluster, 2).exists(), "node 2 to delete its saved file")
    cluster.kill_nodes(2)
    node_ids = {cluster.get_status(index)["id"] for index in (0, 1)}
    wait_until(lambda: all(set(shard["members"]) == node_ids for shard in recorder.get_shards()), "two members")
    # A listing needs every owner. Readiness would also need writable shards.
    cluster.run_cli(0, "list")
    cluster.terminate_nodes(0, 1)
    recorder.copy_stored_state(output_directory)
    recorder.write_expected_blobs(output_directory)


def write_stop_during_restart(cluster, output_directory):
    """Three nodes that stop while an owner backfills from its loaded replica. Its file has the large value twice."""
    cluster.start(node_count=3, settings={"protocol.backfill_bytes_per_second": 1})
    recorder = Recorder(cluster, 3)
    placement = Placement(cluster.get_status())
    recorder.write_blob("large", LARGE_VALUE_SIZE)
    # The keys of the only shard with blobs fill more than one page, and the rate limit delays the second.
    keys = (f"long/{number}/".ljust(1024, "k") for number in itertools.count())
    shard_keys = (key for key in keys if placement.get_shard(key) == placement.get_shard("large"))
    for key, ttl in zip(itertools.islice(shard_keys, 200), itertools.cycle(TTL_CHOICES)):
        recorder.write_blob(key, 37, ttl)
    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1, 2)
    wait_until(lambda: any(cluster.get_status(index)["replica_blob_count"] > 0 for index in range(3)), "a first page")
    cluster.terminate_nodes(0, 1, 2)
    recorder.copy_stored_state(output_directory)
    recorder.write_expected_blobs(output_directory)


def write_stop_after_recovery(cluster, output_directory):
    """Six nodes after an accepted data loss and a repair of etcd. One is declared destroyed."""
    cluster.start(node_count=6)
    recorder = Recorder(cluster, 6)
    member_indices = next(members for members in Placement(cluster.get_status()).shard_members if 0 not in members)
    cluster.kill_nodes(*member_indices)
    cluster.restart_nodes(*member_indices)
    wait_until(lambda: cluster.get_status()["lost_shard_count"] > 0, "a lost shard")
    wait_until(lambda: not cluster.get_status()["awaited_nodes"], "no awaited node")
    cluster.run_cli(0, "accept-data-loss", "--yes", "--timeout=60")
    recorder.wait_until_recovered()
    recorder.write_generation()
    recorder.write_unusual_blobs()

    cluster.terminate_nodes(*range(6))
    restart_and_repair(cluster, range(6))
    recorder.wait_until_recovered()
    recorder.write_generation()
    cluster.kill_nodes(5)
    recorder.wait_until_recovered()
    cluster.run_cli(0, "declare-destroyed", "node5", "--yes")
    recorder.write_generation()
    cluster.terminate_nodes(*range(5))
    recorder.copy_stored_state(output_directory)
    recorder.write_expected_blobs(output_directory)


def write_power_loss(cluster, output_directory):
    """Three killed nodes with disk logs, which have blobs in checkpoints and in entries. One log has two writers."""
    cluster.start(node_count=3, settings=SETTINGS)
    recorder = Recorder(cluster, 3)
    recorder.write_generation()
    recorder.write_unusual_blobs()
    recorder.crash_and_restart(1)
    wait_for_checkpoints(cluster)
    recorder.write_generation()
    cluster.run_cli(0, "sync")
    cluster.kill_nodes(0, 1, 2)
    recorder.copy_stored_state(output_directory)
    recorder.write_expected_blobs(output_directory)


SCENARIOS = [
    write_planned_stop,
    write_stop_without_etcd,
    write_stop_during_backfill,
    write_read_only_stop,
    write_stop_during_restart,
    write_stop_after_recovery,
    write_power_loss,
]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    for write_files in SCENARIOS:
        with tempfile.TemporaryDirectory(prefix="coblob-golden-") as directory:
            cluster = Cluster(directory, arguments.binary_directory.resolve())
            try:
                write_files(cluster, arguments.output_directory / write_files.__name__.removeprefix("write_"))
            finally:
                cluster.destroy()


if __name__ == "__main__":
    main()
