"""A record in etcd that a daemon cannot use stops no running node and destroys no saved file."""

import contextlib
import struct

import pytest

import coblob
from support.daemon import check_blobs, read_saved_files, store_blobs, wait_for_log
from support.daemon_process import write_extra_config
from support.etcd import MAX_EPOCH, RECORD_VERSION, Etcd, encode_shard_record
from support.placement import Placement
from support.polling import wait_until

INDICES = range(3)
SHARD_RECORD = encode_shard_record(2, [1, 2, 3])


def raise_version(record):
    """Gives record the first unknown version."""
    return bytes([RECORD_VERSION + 2]) + record[1:]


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
def test_running_nodes_keep_serving_and_a_new_node_is_refused(cluster, start_daemon, record_name):
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect(), blob_count=60)
    key = store_unreadable_record(etcd, record_name)
    wait_for_record_problem(cluster, key)
    for index in INDICES:
        wait_for_log(cluster, index, cluster.get_status(index)["record_problem"])
        assert any("warning" in line and key in line for line in cluster.read_log(index).splitlines())

    records = etcd.read_items("metadata/")
    assert key in start_daemon(write_extra_config(cluster, "extra")).wait_for_refusal()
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


def test_stop_saves_and_start_keeps_the_files_until_the_record_is_removed(cluster, start_daemon):
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    key = store_unreadable_record(etcd, "text_under_new_name")
    wait_for_record_problem(cluster, key)
    cluster.terminate_nodes(*INDICES)
    files = read_saved_files(cluster, INDICES)
    records = etcd.read_items("metadata/")

    for index in INDICES:
        assert key in start_daemon(cluster.get_node(index)["config"]).wait_for_refusal()
    assert read_saved_files(cluster, INDICES) == files
    assert etcd.read_items("metadata/") == records

    etcd.delete_keys(f"metadata/{key}")
    cluster.restart_nodes(*INDICES)
    check_blobs(cluster.connect(), blobs)


def test_starting_node_overwrites_its_malformed_record_but_not_a_newer_one(cluster, start_daemon):
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect())
    cluster.terminate_nodes(*INDICES)
    files = read_saved_files(cluster, INDICES)

    key = store_unreadable_record(etcd, "node_with_higher_version")
    records = etcd.read_items("metadata/")
    assert key in start_daemon(cluster.get_node(1)["config"]).wait_for_refusal()
    assert etcd.read_items("metadata/") == records
    assert read_saved_files(cluster, INDICES) == files

    etcd.put_value(f"metadata/{key}", bytes([RECORD_VERSION, 0]))
    start_daemon(cluster.get_node(1)["config"]).wait_until_serving()
    cluster.restart_nodes(0, 2)
    check_blobs(cluster.connect(1), blobs)
    cluster.wait_until_replicated()
    assert [cluster.get_status(index)["record_problem"] for index in INDICES] == [""] * len(INDICES)


def test_last_epoch_never_wraps_a_version(start_cluster):
    cluster = start_cluster()
    etcd = Etcd(cluster)
    placement = Placement(cluster.get_status())
    member_indices = placement.shard_members[0]
    keys = placement.find_shard_keys(0, 4)
    client = cluster.connect(member_indices[0])
    versions = {key: client.put(key, b"old") for key in keys}
    etcd.put_value(
        "metadata/shards/0", encode_shard_record(MAX_EPOCH - 1, cluster.get_status()["shards"][0]["members"])
    )

    def is_record_read():
        status = cluster.get_status(member_indices[0])
        return status["shards"][0]["epoch"] >= MAX_EPOCH - 1 or status.get("record_problem")

    wait_until(is_record_read, "the owner to read the record")
    # Replacing a backup takes two epochs: one for the new member and one when it is complete.
    cluster.kill_nodes(member_indices[2])

    def are_other_shards_replicated():
        status = cluster.get_status(member_indices[0])
        shards = status["shards"][1:]
        return status["responsive_node_count"] == 4 and not any(shard["is_under_replicated"] for shard in shards)

    wait_until(are_other_shards_replicated, "three copies of the other shards")
    for key in keys:
        with contextlib.suppress(coblob.UnavailableError, coblob.OutcomeUnknownError):
            assert client.put(key, b"new", timeout=0.5) > versions[key]
    assert struct.unpack_from("<I", etcd.read_value("metadata/shards/0"), 1)[0] <= MAX_EPOCH
