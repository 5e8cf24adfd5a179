"""A record in etcd that a daemon cannot use stops no running node and destroys no saved file."""

import struct

import pytest

from support.daemon import check_blobs, read_saved_files, store_blobs, wait_for_log
from support.daemon_process import write_extra_config
from support.etcd import MAX_EPOCH, RECORD_VERSION, Etcd, encode_shard_record
from support.polling import wait_until
from support.repair import check_waits_for_repair, repair_etcd

INDICES = range(3)
SHARD_RECORD = encode_shard_record(2, [1, 2, 3])


def raise_version(record):
    """Gives record the first unknown version."""
    return bytes([RECORD_VERSION + 3]) + record[1:]


def replace_field(record, offset, number):
    return record[:offset] + struct.pack("<I", number) + record[offset + 4 :]


# {name: (key, function from the cluster record and the record of node1 to the new value)}
UNREADABLE_RECORDS = {
    "node_with_higher_version": ("nodes/node1", lambda cluster, node: raise_version(node)),
    "truncated_node": ("nodes/node1", lambda cluster, node: node[:-3]),
    "text_under_new_name": ("nodes/other", lambda cluster, node: b"\x02 is not a record"),
    "node_copied_to_another_key": ("nodes/node1.bak", lambda cluster, node: replace_field(node, 9, 1000)),
    "shard_with_higher_version": ("shards/5", lambda cluster, node: b"\x05" + SHARD_RECORD[1:]),
    "shard_with_trailing_bytes": ("shards/5", lambda cluster, node: SHARD_RECORD + b"\n"),
    "empty_shard": ("shards/5", lambda cluster, node: b""),
    "shard_with_one_member": ("shards/5", lambda cluster, node: encode_shard_record(2, [1])),
    "shard_with_excessive_epoch": ("shards/5", lambda cluster, node: encode_shard_record(MAX_EPOCH + 1, [1, 2, 3])),
    "cluster_with_higher_version": ("cluster", lambda cluster, node: raise_version(cluster)),
    "cluster_with_other_shard_count": ("cluster", lambda cluster, node: replace_field(cluster, 9, 7)),
}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=len(INDICES))


def store_unreadable_record(etcd, record_name):
    key, make_value = UNREADABLE_RECORDS[record_name]
    value = make_value(etcd.read_value("metadata/cluster"), etcd.read_value("metadata/nodes/node1"))
    etcd.put_value(f"metadata/{key}", value)
    return key


def wait_for_record_problem(cluster, key):
    def is_reported():
        assert cluster.get_running_indices() == list(INDICES), "a node has exited"
        return all(key in cluster.get_status(index).get("record_problem", "") for index in INDICES)

    wait_until(is_reported, f"all nodes to name {key} in record_problem")


@pytest.mark.parametrize("record_name", UNREADABLE_RECORDS)
def test_running_nodes_keep_serving_and_a_new_node_waits(cluster, start_daemon, record_name):
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect(), blob_count=60)
    key = store_unreadable_record(etcd, record_name)
    wait_for_record_problem(cluster, key)
    for index in INDICES:
        wait_for_log(cluster, index, cluster.get_status(index)["record_problem"])
        assert any("warning" in line and key in line for line in cluster.read_log(index).splitlines())

    records = etcd.read_items("metadata/")
    start_daemon(write_extra_config(cluster, "extra")).wait_for_wait_reason("repair-etcd")
    assert etcd.read_items("metadata/") == records

    for index in INDICES:
        check_blobs(cluster.connect(index), blobs)
    check_blobs(cluster.connect(1), store_blobs(cluster.connect(2), seed=1, blob_count=60))


@pytest.mark.parametrize("record_name", ["node_with_higher_version", "cluster_with_higher_version"])
def test_repaired_record_ends_the_problem(cluster, start_daemon, record_name):
    etcd = Etcd(cluster)
    items = etcd.read_items()
    key = store_unreadable_record(etcd, record_name)
    wait_for_record_problem(cluster, key)
    etcd.put_value(f"metadata/{key}", items[f"metadata/{key}"].value)
    wait_until(lambda: all(cluster.get_status(index)["record_problem"] == "" for index in INDICES), "no record_problem")
    start_daemon(write_extra_config(cluster, "extra")).wait_until_serving()


def test_stop_saves_and_start_keeps_the_files_until_the_record_is_removed(cluster):
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    key = store_unreadable_record(etcd, "text_under_new_name")
    wait_for_record_problem(cluster, key)
    cluster.terminate_nodes(*INDICES)
    files = read_saved_files(cluster, INDICES)
    records = etcd.read_items("metadata/")

    cluster.restart_nodes(*INDICES)
    check_waits_for_repair(cluster, INDICES)
    cluster.terminate_nodes(*INDICES)
    assert read_saved_files(cluster, INDICES) == files
    assert etcd.read_items("metadata/") == records

    etcd.delete_keys(f"metadata/{key}")
    cluster.restart_nodes(*INDICES)
    check_blobs(cluster.connect(), blobs)


@pytest.mark.parametrize("record_name", ["node_with_higher_version", "truncated_node"])
def test_repair_replaces_the_record_of_a_stopped_node(cluster, record_name):
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    cluster.terminate_nodes(*INDICES)
    files = read_saved_files(cluster, INDICES)

    store_unreadable_record(etcd, record_name)
    records = etcd.read_items("metadata/")
    cluster.restart_nodes(*INDICES)
    check_waits_for_repair(cluster, INDICES)
    assert etcd.read_items("metadata/") == records
    assert read_saved_files(cluster, INDICES) == files

    repair_etcd(cluster, 1)
    check_blobs(cluster.connect(1, timeout=60), blobs)
    cluster.wait_until_replicated()
    assert [cluster.get_status(index)["record_problem"] for index in INDICES] == [""] * len(INDICES)
