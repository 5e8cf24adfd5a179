"""The documented procedure that rebuilds etcd from the saved files."""

import struct
import tempfile
from pathlib import Path

from support.commands import BINARY_DIRECTORY, run_command
from support.daemon import get_saved_file
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until


def run_record_command(cluster, index, *arguments, **options):
    config_path = cluster.get_node(index)["config"]
    return run_command(BINARY_DIRECTORY / "coblobd", "--config", config_path, *arguments, text=True, **options)


def export_all_records(cluster):
    """Export the records of each node that has a saved file or knows its last start, and return the paths."""
    output_directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    for index in (node["index"] for node in cluster.read_description()["nodes"]):
        run_record_command(cluster, index, "--export-records", output_directory / f"node{index}.records", check=False)
    return sorted(output_directory.iterdir())


def restore_all_records(cluster, destroyed_indices=()):
    """Restore the records of all saved files, and return the output. Nodes without a file count as destroyed."""
    output_directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    indices = {node["index"] for node in cluster.read_description()["nodes"]}
    saved_indices = {index for index in indices if get_saved_file(cluster, index).exists()}
    for index in saved_indices:
        run_record_command(cluster, index, "--export-records", output_directory / f"node{index}.records")
    names = [f"node{index}" for index in (indices - saved_indices) | set(destroyed_indices)]
    options = ["--destroyed", *names] if names else []
    return run_record_command(cluster, 0, "--restore-records", *sorted(output_directory.iterdir()), *options).stdout


def rebuild_etcd(cluster, destroyed_indices=()):
    Etcd(cluster).delete_keys()
    return restore_all_records(cluster, destroyed_indices)


def crash_after_false_declaration(start_cluster):
    """Return a stopped cluster, and the nodes in whose files "key" is b"old". The others wrote b"new" and crashed."""
    settings = {"cluster.shard_count": 1, "protocol.drain_timeout": "1s", "protocol.rebalance_delay": "600s"}
    cluster = start_cluster(node_count=6, settings=settings)
    cluster.connect().put("key", b"old", timeout=60)
    member_indices = Placement(cluster.get_status()).shard_members[0]
    member_ids = sorted(cluster.get_status()["shards"][0]["members"])
    other_indices = sorted(set(range(6)) - set(member_indices))
    cluster.kill_nodes(*other_indices)
    cluster.terminate_nodes(*member_indices)
    cluster.restart_nodes(*other_indices)
    writer_index = other_indices[0]
    wait_until(lambda: cluster.get_status(writer_index)["responsive_node_count"] == 3, "three responsive nodes")
    cluster.run_cli(writer_index, "declare-destroyed", *(f"node{index}" for index in member_indices), "--yes")
    cluster.run_cli(writer_index, "accept-data-loss", "--yes", "--timeout=60s")
    cluster.connect(writer_index).put("key", b"new", timeout=60)
    record_file = get_saved_file(cluster, writer_index).with_name("last-record.bin")
    declared_ids = struct.pack("<4I", 3, *member_ids)
    wait_until(lambda: record_file.exists() and declared_ids in record_file.read_bytes(), "the stored declaration")
    cluster.kill_nodes(*other_indices)
    return cluster, member_indices
