"""A daemon of another cluster at the address of a former node prevents no start."""

import shutil

from support.daemon import get_saved_file
from support.daemon_process import copy_config, write_extra_config
from support.placement import Placement
from support.polling import wait_until
from support.rebuild import rebuild_etcd


def check_first_node_starts(cluster, start_daemon):
    """Start only node 0, so that no node of its own cluster can answer a probe first."""
    start_daemon(cluster.get_node(0)["config"]).wait_until_serving()


def test_start_ignores_a_copy_of_the_cluster_at_the_address_of_a_drained_node(start_cluster, start_daemon):
    cluster, separate_cluster = start_cluster(node_count=4), start_cluster(node_count=4)
    separate_cluster.kill_nodes(0, 1, 2, 3)
    cluster.connect().put("key", b"value", timeout=60)
    cluster.terminate_nodes(3)
    cluster.wait_until_replicated()
    cluster.terminate_nodes(0, 1, 2)
    for index in range(3):
        shutil.copy(get_saved_file(cluster, index), get_saved_file(separate_cluster, index))
    rebuild_etcd(separate_cluster)
    settings = {"peer.listen": cluster.get_node(3)["peer_address"]}
    separate_cluster.restart_nodes(0, 2)
    start_daemon(copy_config(separate_cluster, 1, settings)).wait_until_serving()

    check_first_node_starts(cluster, start_daemon)


def test_start_ignores_another_cluster_at_the_address_of_a_crashed_node(start_cluster, start_daemon):
    cluster, other_cluster = start_cluster(node_count=4), start_cluster(node_count=3)
    cluster.connect().put("key", b"value", timeout=60)
    cluster.kill_nodes(3)
    wait_until(
        lambda: all(3 not in members for members in Placement(cluster.get_status()).shard_members),
        "node 3 to be replaced in all shards",
    )
    cluster.wait_until_replicated()
    settings = {"peer.listen": cluster.get_node(3)["peer_address"]}
    start_daemon(write_extra_config(other_cluster, "extra", settings)).wait_until_serving()
    cluster.terminate_nodes(0, 1, 2)

    check_first_node_starts(cluster, start_daemon)


def test_copy_starts_beside_an_original_that_was_rebuilt_twice(start_cluster, start_daemon):
    cluster, separate_cluster = start_cluster(node_count=3), start_cluster(node_count=3)
    separate_cluster.kill_nodes(0, 1, 2)
    for is_first_rebuild in (True, False):
        cluster.terminate_nodes(0, 1, 2)
        for index in range(3) if is_first_rebuild else ():
            shutil.copy(get_saved_file(cluster, index), get_saved_file(separate_cluster, index))
        rebuild_etcd(cluster)
        cluster.restart_nodes(0, 1, 2)
        cluster.wait_until_ready()
    rebuild_etcd(separate_cluster)

    check_first_node_starts(separate_cluster, start_daemon)
