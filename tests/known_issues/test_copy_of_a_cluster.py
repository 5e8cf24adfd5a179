"""A separate cluster from copies of the saved files and its original can prevent each other's start."""

import shutil

from support.daemon import get_saved_file
from support.daemon_process import copy_config
from support.known_issues import KnownIssueError, expect_known_issue
from support.rebuild import rebuild_etcd


def check_first_node_starts(cluster, start_daemon):
    """Start only node 0, so that no node of its own cluster can answer a probe first."""
    daemon = start_daemon(cluster.get_node(0)["config"])
    if not daemon.wait_until_decided():
        error = daemon.wait_for_refusal()
        assert "a separate cluster made from copies" in error
        raise KnownIssueError(error)


@expect_known_issue("the same cluster ID with a higher node ID passes for a rebuild of this cluster")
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


@expect_known_issue("the same cluster ID with a higher node ID passes for a rebuild of this cluster")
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
