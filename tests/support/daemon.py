"""Access to the files and the process of one node of a Cluster."""

import os
import random
import re
import time
from pathlib import Path

from support.commands import BINARY_DIRECTORY, run_command
from support.etcd import Etcd
from support.polling import wait_until


def run_failing_daemon(config_path):
    """Run coblobd, which must exit with code 1, and return its standard error."""
    result = run_command(BINARY_DIRECTORY / "coblobd", "--config", config_path, check=False, text=True, timeout=60)
    assert result.returncode == 1, result.stderr
    return result.stderr


def get_saved_file(cluster, index):
    [state_directory] = cluster.directory.glob(f"data-*/node{index}")
    return state_directory / "replicas.bin"


def get_last_record_file(cluster, index):
    return get_saved_file(cluster, index).with_name("last-record.bin")


def remove_idle_spare_file(cluster, index):
    """Remove last-record.tmp just after the node has tested its idle disk with it, and return its path."""
    path = get_last_record_file(cluster, index)
    spare_path = path.with_suffix(".tmp")
    wait_until(spare_path.exists, f"node {index} to reserve its spare file")

    def is_test_recent():
        test_time = spare_path.stat().st_mtime
        return test_time > path.stat().st_mtime + 2 and time.time() < test_time + 2

    wait_until(is_test_recent, f"node {index} to test its idle disk")
    spare_path.unlink()
    return spare_path


def remove_last_records(cluster, *indices):
    """Permit stopped nodes without a saved file to register in an etcd that lacks their last cluster."""
    for index in indices:
        get_last_record_file(cluster, index).unlink(missing_ok=True)


def discard_cluster(cluster):
    """Kill all nodes and remove their files and the keys in etcd, which is the documented way to start anew."""
    if running_indices := cluster.get_running_indices():
        cluster.kill_nodes(*running_indices)
    Etcd(cluster).delete_keys()
    for node in cluster.read_description()["nodes"]:
        get_saved_file(cluster, node["index"]).unlink(missing_ok=True)
        remove_last_records(cluster, node["index"])


def read_saved_files(cluster, indices):
    return {index: get_saved_file(cluster, index).read_bytes() for index in indices}


def get_peak_mebibytes(cluster, index):
    """Return the peak resident memory without the executable and its libraries, or 0 if the node has exited."""
    status = Path(f"/proc/{cluster.get_node(index)['pid']}/status").read_text()
    kibibytes = {name: int(value) for name, value in re.findall(r"(\w+):\s+(\d+) kB", status)}
    return (kibibytes.get("VmHWM", 0) - kibibytes.get("RssFile", 0)) / 1024


def send_signal(cluster, index, signal_number):
    os.kill(cluster.get_node(index)["pid"], signal_number)


def wait_for_log(cluster, index, text):
    wait_until(lambda: text in cluster.read_log(index), f"node {index} to log {text!r}")


def wait_for_exit(cluster, index):
    wait_until(lambda: index not in cluster.get_running_indices(), f"node {index} to exit")


def store_blobs(client, seed=0, blob_count=200):
    """Store empty, small and large values, and return {key: (version, value)}."""
    generator = random.Random(seed)
    sizes = [0, 300_000, 2 << 20] + [generator.randrange(20_000) for _ in range(blob_count - 3)]
    values = {f"blobs/{index}": generator.randbytes(size) for index, size in enumerate(sizes)}
    return {key: (client.put(key, value), value) for key, value in values.items()}


def check_blobs(client, expected_blobs):
    for key, (version, value) in expected_blobs.items():
        view = client.get(key)
        assert view.version == version, key
        assert bytes(view) == value, key
