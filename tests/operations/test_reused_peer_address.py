"""A start ignores another cluster at the address of a former node, and serves nothing from a replaced etcd."""

import pytest

from support.daemon import check_blobs, store_blobs
from support.daemon_process import copy_config, read_settings, write_extra_config
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until
from support.repair import check_unavailable, repair_etcd


def test_start_ignores_another_cluster_at_the_address_of_a_crashed_node(start_cluster, start_daemon):
    cluster, other_cluster = start_cluster(node_count=4), start_cluster(node_count=3)
    cluster.connect().put("key", b"value", timeout=60)
    cluster.kill_nodes(3)
    wait_until(
        lambda: all(3 not in members for members in Placement(cluster.get_status()).shard_members),
        "node 3 to be replaced in all shards",
    )
    cluster.wait_until_replicated()
    cluster.wait_for_voter_count(3)
    settings = {"peer.listen": cluster.get_node(3)["peer_address"]}
    start_daemon(write_extra_config(other_cluster, "extra", settings)).wait_until_serving()
    cluster.terminate_nodes(0, 1, 2)

    # No node of its own cluster runs, and so none can answer a probe first.
    cluster.restart_nodes(0)
    wait_until(lambda: cluster.get_status()["missing_voters"], "node 0 to register")
    cluster.restart_nodes(1, 2)
    assert cluster.connect().get("key", timeout=60) == b"value"


@pytest.mark.parametrize("is_stop_recorded", [False, True])
def test_node_serves_nothing_from_the_old_etcd_beside_the_repaired_cluster(
    start_cluster, start_daemon, is_stop_recorded
):
    cluster = start_cluster(node_count=5, settings={"protocol.drain_timeout": "1s"})
    store_blobs(cluster.connect(), seed=1, blob_count=10)
    other_cluster = start_cluster(node_count=3)
    other_cluster.kill_nodes(0, 1, 2)
    Etcd(other_cluster).delete_keys()
    if not is_stop_recorded:
        Etcd(cluster).kill_member()
    cluster.terminate_nodes(*range(5))
    if not is_stop_recorded:
        Etcd(cluster).restart_member()
    settings = {"etcd.endpoints": read_settings(other_cluster.get_node(0)["config"])["etcd.endpoints"]}
    daemons = [start_daemon(copy_config(cluster, index, settings)) for index in range(4)]
    for daemon in daemons:
        daemon.wait_for_wait_reason("repair-etcd")
    repair_etcd(cluster)
    blobs = store_blobs(cluster.connect(timeout=60), seed=2, blob_count=10)

    cluster.restart_nodes(4)
    check_unavailable(cluster.connect(4), "blobs/3", timeout=8)
    cluster.terminate_nodes(4)
    start_daemon(copy_config(cluster, 4, settings)).wait_until_serving()
    check_blobs(cluster.connect(4, timeout=60), blobs)
