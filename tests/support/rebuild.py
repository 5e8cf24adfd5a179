"""The documented procedure that rebuilds etcd from the saved files."""

import tempfile
from pathlib import Path

from support.commands import BINARY_DIRECTORY, run_command
from support.daemon import get_saved_file
from support.etcd import Etcd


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
