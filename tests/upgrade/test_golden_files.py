"""The current build starts from what each release has stored. write_golden_files.py adds a release."""

import contextlib
import fcntl
import hashlib
import json
import os
import re
import shutil
import struct
import tempfile
import time
from pathlib import Path

import pytest

from support.daemon import get_last_record_file, get_saved_file, remove_last_records
from support.etcd import Etcd, Item
from support.persistence import SETTINGS, accept_loss, confirm_new_log, get_log_directory
from support.placement import Placement, get_required_distance, wait_until_spread
from support.polling import wait_until
from support.repair import check_waits_for_repair, restart_and_repair

GOLDEN_DIRECTORY = Path(__file__).parent / "golden"
ALL_DATA_SETS = sorted(f"{path.parts[-3]}/{path.parts[-2]}" for path in GOLDEN_DIRECTORY.glob("*/*/cluster.json"))
DISK_LOG_DATA_SETS = [data_set for data_set in ALL_DATA_SETS if data_set.endswith("/power_loss")]
DATA_SETS = [data_set for data_set in ALL_DATA_SETS if data_set not in DISK_LOG_DATA_SETS]
YEAR_SECONDS = 365 * 24 * 3600


def read_json_lines(path):
    return {row.pop("key"): row for row in map(json.loads, path.read_text().splitlines())}


def decode_placement(items):
    """Return the Placement of the shards that have a record. All items have record format 2."""
    status = {"nodes": [], "shards": []}
    for key, item in items.items():
        if key.startswith("metadata/nodes/"):
            [node_id] = struct.unpack_from("<xI", item.value)
            status["nodes"].append({"id": node_id, "name": key.removeprefix("metadata/nodes/")})
        elif key.startswith("metadata/shards/"):
            [member_count] = struct.unpack_from("<17xI", item.value)
            status["shards"].append({"members": struct.unpack_from("<21x" + "I4x" * member_count, item.value)})
    return Placement(status)


def get_address(node_item):
    return re.search(rb"127\.[\d.]+:\d+", node_item.value)[0].decode()


class UpgradedCluster:
    """A cluster that starts from a data set, with wall clocks that show downtime_seconds after its stop."""

    def __init__(self, start_cluster, preload_library, data_set, downtime_seconds):
        directory = GOLDEN_DIRECTORY / data_set
        description = json.loads((directory / "cluster.json").read_text())
        self.indices = range(description["node_count"])
        self.rows = read_json_lines(directory / "blobs.jsonl")
        self.downtime_seconds = downtime_seconds
        clock_offset = description["stop_time"] + downtime_seconds - time.time()
        self.environment = preload_library.make_wall_clock_environment(clock_offset)

        settings = SETTINGS if data_set in DISK_LOG_DATA_SETS else None
        self.cluster = start_cluster(node_count=len(self.indices), memory="64MiB", settings=settings)
        self.cluster.kill_nodes(*self.indices)
        rows = read_json_lines(directory / "etcd.jsonl")
        self.items = {
            key: Item(bytes.fromhex(row["value"]), row["revision"], row["version"]) for key, row in rows.items()
        }
        Etcd(self.cluster).restore_items(self.items)
        # These are from the replaced cluster.
        remove_last_records(self.cluster, *(node["index"] for node in self.cluster.read_description()["nodes"]))
        for index in self.indices:
            if (path := directory / f"node{index}.bin").exists():
                shutil.copy(path, get_saved_file(self.cluster, index))
            else:
                # Without a saved file, a daemon takes over the vote of its predecessor only at the same address.
                node = self.cluster.get_node(index)
                [key] = [key for key in self.items if key.endswith(f"metadata/nodes/node{index}")]
                address = get_address(self.items[key])
                Path(node["config"]).write_text(Path(node["config"]).read_text().replace(node["peer_address"], address))
            if (path := directory / f"node{index}-last-record.bin").exists():
                shutil.copy(path, get_last_record_file(self.cluster, index))
            log_directory = get_log_directory(self.cluster, index)
            for path in log_directory.glob("*.log"):
                path.unlink()
            confirm_new_log(self.cluster, index)
            for path in directory.glob(f"node{index}-segment-*.bin"):
                shutil.copy(path, log_directory / f"{path.stem.rpartition('-')[2]}.log")

    def start_nodes(self):
        self.cluster.restart_nodes(*self.indices, environment=self.environment)
        self.cluster.wait_until_ready()
        self.cluster.wait_until_replicated()

    def check_blobs(self, index, is_salvaged=False):
        expected_blobs = {
            key: (row["version"], row["sha256"])
            for key, row in self.rows.items()
            if row["sha256"] and (row["ttl_seconds"] or float("inf")) > self.downtime_seconds
        }
        client = self.cluster.connect(index, timeout=60)
        wait_until(lambda: len(client.list()) <= len(expected_blobs), "the deletion of the expired blobs")
        views = dict(zip(self.rows, client.get_many(self.rows), strict=True))
        blobs = {
            key: (view.version, hashlib.sha256(view).hexdigest()) for key, view in views.items() if view is not None
        }
        if is_salvaged:
            assert all(version > self.rows[key]["version"] for key, (version, _) in blobs.items())
            blobs = {key: (self.rows[key]["version"], digest) for key, (_, digest) in blobs.items()}
        assert blobs == expected_blobs
        assert {entry.key for entry in client.list()} == set(expected_blobs)


@pytest.fixture
def address_locks():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def prepare_upgrade(address_locks, start_cluster, preload_library):
    """A function that returns a stopped UpgradedCluster. Tests of one data set take turns, as they share addresses."""

    def prepare(data_set, downtime_seconds):
        lock_path = Path(tempfile.gettempdir(), f"coblob-golden-{os.geteuid()}-{data_set.replace('/', '-')}.lock")
        fcntl.flock(address_locks.enter_context(lock_path.open("w")), fcntl.LOCK_EX)
        return UpgradedCluster(start_cluster, preload_library, data_set, downtime_seconds)

    return prepare


@pytest.mark.parametrize(
    ("release", "data_set_count"), [("0.1.0", 4), ("0.2.0", 4), ("0.3.0", 5), ("0.4.0", 6), ("0.5.0", 7)]
)
def test_golden_files_exist(release, data_set_count):
    assert len([data_set for data_set in ALL_DATA_SETS if data_set.startswith(f"{release}/")]) == data_set_count


def test_upgrade_spreads_the_replicas_that_neighbors_hold(prepare_upgrade):
    upgrade = prepare_upgrade("0.1.0/planned_stop", downtime_seconds=600)
    upgrade.start_nodes()
    node_count = len(upgrade.indices)
    assert decode_placement(upgrade.items).get_min_distance(node_count) == 1
    wait_until_spread(upgrade.cluster, node_count, get_required_distance(node_count))
    upgrade.check_blobs(0)


@pytest.mark.parametrize("data_set", DATA_SETS)
def test_values_and_versions_are_intact(prepare_upgrade, data_set):
    upgrade = prepare_upgrade(data_set, downtime_seconds=40 * YEAR_SECONDS)
    upgrade.start_nodes()
    cluster = upgrade.cluster
    upgrade.check_blobs(0)
    assert min(cluster.get_status(index)["id"] for index in upgrade.indices) > upgrade.items["node_counter"].version

    # The blobs now pass through the current format.
    cluster.terminate_nodes(*upgrade.indices)
    upgrade.start_nodes()
    upgrade.check_blobs(upgrade.indices[-1])
    client = cluster.connect(1)
    for key, row in upgrade.rows.items():
        assert client.put(key, b"new") > row["version"], key


@pytest.mark.parametrize("data_set", [data_set for data_set in DATA_SETS if data_set.endswith("/planned_stop")])
def test_upgraded_cluster_survives_a_repair_of_etcd(prepare_upgrade, data_set):
    upgrade = prepare_upgrade(data_set, downtime_seconds=600)
    upgrade.start_nodes()
    upgrade.cluster.terminate_nodes(*upgrade.indices)
    restart_and_repair(upgrade.cluster, upgrade.indices, upgrade.environment)
    upgrade.check_blobs(0)


@pytest.mark.parametrize("data_set", [data_set for data_set in DATA_SETS if data_set.endswith("/stop_without_etcd")])
def test_upgrade_without_a_crashed_voter_needs_its_declaration(prepare_upgrade, data_set):
    upgrade = prepare_upgrade(data_set, downtime_seconds=600)
    cluster = upgrade.cluster
    cluster.restart_nodes(0, 1, environment=upgrade.environment)
    wait_until(lambda: cluster.get_status()["missing_voters"] == ["node2"], "node 2 to be the missing voter")
    assert not cluster.get_status()["quorum"]["has_lease"]
    cluster.run_cli(0, "declare-destroyed", "node2", "--force", "--timeout=60")
    cluster.restart_nodes(2, environment=upgrade.environment)
    cluster.wait_until_ready()
    upgrade.check_blobs(0)


@pytest.mark.parametrize(
    ("index", "downtime_seconds"), [(0, 600), (1, 40 * YEAR_SECONDS)], ids=["one_writer", "two_writers"]
)
@pytest.mark.parametrize("data_set", DISK_LOG_DATA_SETS)
def test_one_disk_log_has_all_synced_writes(prepare_upgrade, data_set, index, downtime_seconds):
    upgrade = prepare_upgrade(data_set, downtime_seconds)
    for other_index in set(upgrade.indices) - {index}:
        shutil.rmtree(get_log_directory(upgrade.cluster, other_index))
    upgrade.cluster.restart_nodes(*upgrade.indices, environment=upgrade.environment)
    accept_loss(upgrade.cluster)
    upgrade.check_blobs(0, is_salvaged=True)


@pytest.mark.parametrize("key", ["shards/", "nodes/node1"])
def test_file_without_a_record_log_refuses_an_etcd_that_lacks_its_records(prepare_upgrade, key):
    upgrade = prepare_upgrade("0.4.0/stop_during_backfill", downtime_seconds=600)
    cluster, etcd = upgrade.cluster, Etcd(upgrade.cluster)
    remove_last_records(cluster, 0)
    etcd.delete_keys(f"metadata/{key}")
    records, contents = etcd.read_items("metadata/"), get_saved_file(cluster, 0).read_bytes()
    cluster.restart_nodes(0, environment=upgrade.environment)
    check_waits_for_repair(cluster, [0], f"has lost data: record '{key}")
    cluster.terminate_nodes(0)
    assert get_saved_file(cluster, 0).read_bytes() == contents
    assert etcd.read_items("metadata/") == records

    etcd.replace_items(upgrade.items)
    upgrade.start_nodes()
    upgrade.check_blobs(0)


@pytest.mark.parametrize("downtime_seconds", [600, 60 * YEAR_SECONDS], ids=["ten_minutes", "sixty_years"])
@pytest.mark.parametrize("data_set", DATA_SETS)
def test_times_to_live_are_intact(prepare_upgrade, data_set, downtime_seconds):
    upgrade = prepare_upgrade(data_set, downtime_seconds)
    upgrade.start_nodes()
    upgrade.check_blobs(0)
