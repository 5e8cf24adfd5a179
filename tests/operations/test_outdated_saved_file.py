"""An outdated saved file is not served, but it may be the last copy of a lost shard."""

import signal

import pytest

from support.daemon import get_saved_file, send_signal, store_blobs, wait_for_log
from support.etcd import Etcd
from support.polling import wait_until

INDICES = range(3)


def start_with_outdated_file(start_cluster):
    cluster = start_cluster(node_count=len(INDICES), settings={"cluster.shard_count": 1})
    store_blobs(cluster.connect())
    cluster.terminate_nodes(*INDICES)
    path = get_saved_file(cluster, 0)
    contents = path.read_bytes()
    cluster.restart_nodes(*INDICES)
    wait_until(lambda: not any(get_saved_file(cluster, index).exists() for index in INDICES), "no saved file")
    cluster.kill_nodes(*INDICES)

    path.write_bytes(contents)
    cluster.restart_nodes(*INDICES)
    wait_until(lambda: cluster.get_status()["lost_shard_count"] == 1, "a lost shard")
    wait_until(lambda: cluster.get_status()["responsive_node_count"] == len(INDICES), "three responsive nodes")
    assert path.exists()
    return cluster, path, contents


@pytest.mark.parametrize("label", ["outdated", "before-loss"])
def test_outdated_file_is_kept_while_its_shards_are_lost(start_cluster, label):
    cluster, path, contents = start_with_outdated_file(start_cluster)
    if label == "outdated":
        # A node that cannot record its stop saves a file even without replicas.
        Etcd(cluster).kill_member()
        cluster.terminate_nodes(0)
    else:
        cluster.run_cli(0, "accept-data-loss", "--yes")
        wait_until(lambda: not path.exists(), "the removal of replicas.bin")
    assert [kept_path.read_bytes() == contents for kept_path in path.parent.glob(f"replicas.bin.{label}-*")] == [True]


def test_failed_save_does_not_rename_the_loaded_file(start_cluster):
    cluster, path, contents = start_with_outdated_file(start_cluster)
    (path.parent / "replicas.tmp").mkdir()
    Etcd(cluster).kill_member()
    send_signal(cluster, 0, signal.SIGTERM)
    wait_for_log(cluster, 0, "cannot save the replicas")
    cluster.kill_nodes(0)
    assert list(path.parent.glob("replicas.bin*")) == [path]
    assert path.read_bytes() == contents
