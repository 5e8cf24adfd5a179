"""Copies of the saved files open as a separate cluster, which neither disturbs its original nor is disturbed by it."""

import shutil

from support.daemon import check_blobs, discard_cluster, get_saved_file, store_blobs
from support.daemon_process import copy_config
from support.repair import check_salvage, repair_etcd, restart_and_repair

INDICES = range(3)


def copy_saved_files(cluster, separate_cluster):
    discard_cluster(separate_cluster)
    for index in INDICES:
        shutil.copy(get_saved_file(cluster, index), get_saved_file(separate_cluster, index))


def open_copies(separate_cluster, blobs):
    separate_cluster.restart_nodes(*INDICES)
    repair_etcd(separate_cluster, 0, "--force", "--new-cluster")
    check_salvage(separate_cluster, 0, blobs)


def test_copy_starts_beside_its_running_original(start_cluster):
    cluster, separate_cluster = start_cluster(node_count=3), start_cluster(node_count=3)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    cluster.terminate_nodes(*INDICES)
    copy_saved_files(cluster, separate_cluster)
    cluster.restart_nodes(*INDICES)
    cluster.wait_until_ready()
    open_copies(separate_cluster, blobs)
    assert separate_cluster.get_status()["cluster_id"] != cluster.get_status()["cluster_id"]
    store_blobs(separate_cluster.connect(timeout=60), seed=1, blob_count=10)
    check_blobs(cluster.connect(timeout=60), blobs)
    cluster.wait_until_ready()


def test_start_ignores_a_copy_of_the_cluster_at_the_address_of_a_drained_node(start_cluster, start_daemon):
    cluster, separate_cluster = start_cluster(node_count=4), start_cluster(node_count=4)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    cluster.terminate_nodes(3)
    cluster.wait_until_replicated()
    cluster.terminate_nodes(*INDICES)
    copy_saved_files(cluster, separate_cluster)
    open_copies(separate_cluster, blobs)
    separate_cluster.terminate_nodes(1)
    settings = {"peer.listen": cluster.get_node(3)["peer_address"]}
    start_daemon(copy_config(separate_cluster, 1, settings)).wait_until_serving()

    # No node of its own cluster runs, and so none can answer a probe first.
    start_daemon(cluster.get_node(0)["config"]).wait_for_wait_reason("node1 node2")
    cluster.restart_nodes(1, 2)
    check_blobs(cluster.connect(timeout=60), blobs)


def test_copy_starts_beside_an_original_that_was_repaired_twice(start_cluster):
    cluster, separate_cluster = start_cluster(node_count=3), start_cluster(node_count=3)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    for is_first_repair in (True, False):
        cluster.terminate_nodes(*INDICES)
        if is_first_repair:
            copy_saved_files(cluster, separate_cluster)
        restart_and_repair(cluster, INDICES)
        cluster.wait_until_ready()
    open_copies(separate_cluster, blobs)
    check_blobs(cluster.connect(timeout=60), blobs)
