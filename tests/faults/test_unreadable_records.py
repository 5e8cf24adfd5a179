"""A record in etcd that a daemon cannot use stops no running node and destroys no saved file."""

import re
import struct

import pytest

import coblob
from support.daemon import check_blobs, store_blobs
from support.daemon_process import write_extra_config
from support.etcd import MAX_EPOCH, RECORD_VERSION, Etcd, encode_shard_record
from support.polling import wait_until
from support.repair import check_unavailable

INDICES = range(3)
SHARD_RECORD = encode_shard_record(2, [1, 2, 3])


def raise_version(record):
    """Gives record a version that no type of record has."""
    return bytes([RECORD_VERSION + 5]) + record[1:]


def replace_field(record, offset, number):
    return record[:offset] + struct.pack("<I", number) + record[offset + 4 :]


# {name: (key, function from the cluster record and the record of node1 to the new value)}
UNREADABLE_RECORDS = {
    "node_with_higher_version": ("nodes/node1", lambda cluster, node: raise_version(node)),
    "truncated_node": ("nodes/node1", lambda cluster, node: node[:-3]),
    "text_under_new_name": ("nodes/other", lambda cluster, node: b"\x02 is not a record"),
    "node_copied_to_another_key": ("nodes/node1.bak", lambda cluster, node: replace_field(node, 9, 1000)),
    "shard_with_higher_version": ("shards/5", lambda cluster, node: b"\x06" + SHARD_RECORD[1:]),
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


def check_record_is_restored(cluster, key, value):
    wait_until(lambda: Etcd(cluster).read_record(key) == value, f"a node to restore {key}")
    wait_until(
        lambda: any(re.search(f"warning: .*'{key}'", cluster.read_log(index)) for index in INDICES),
        f"a node to name {key} in a warning",
    )
    assert cluster.get_running_indices() == list(INDICES)


@pytest.mark.parametrize("record_name", UNREADABLE_RECORDS)
def test_running_nodes_keep_serving_and_restore_the_record(cluster, start_daemon, record_name):
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect(), blob_count=60)
    value = etcd.read_record(UNREADABLE_RECORDS[record_name][0])
    key = store_unreadable_record(etcd, record_name)
    check_record_is_restored(cluster, key, value)

    daemon = start_daemon(write_extra_config(cluster, "extra"))
    daemon.wait_until_serving()
    with coblob.connect(daemon.socket, timeout=60) as client:
        check_blobs(client, blobs)
    for index in INDICES:
        check_blobs(cluster.connect(index), blobs)
        assert cluster.get_status(index)["record_problem"] == ""
    check_blobs(cluster.connect(1), store_blobs(cluster.connect(2), seed=1, blob_count=60))


@pytest.mark.parametrize("record_name", ["text_under_new_name", "node_with_higher_version", "truncated_node"])
def test_new_node_waits_until_the_saved_files_restore_the_record(cluster, start_daemon, record_name):
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    cluster.terminate_nodes(*INDICES)
    key = store_unreadable_record(etcd, record_name)
    daemon = start_daemon(write_extra_config(cluster, "extra"))
    # The last entries of the log, which record the stops, also have the node records.
    daemon.wait_for_wait_reason(key if record_name == "text_under_new_name" else "")
    with coblob.connect(daemon.socket) as client:
        check_unavailable(client, "blobs/0", timeout=1)

    cluster.restart_nodes(*INDICES)
    check_blobs(cluster.connect(1, timeout=60), blobs)
    daemon.wait_until_serving()
    cluster.wait_until_replicated()
    wait_until(lambda: not any(cluster.get_status(index)["record_problem"] for index in INDICES), "no record_problem")
