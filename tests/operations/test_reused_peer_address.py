"""A start ignores another cluster at the address of a former node, but not its own cluster on another etcd."""

import pytest

from support.daemon_process import copy_config, read_settings, write_extra_config
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until
from support.rebuild import export_all_records, run_record_command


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

    # No node of its own cluster runs, and so none can answer a probe first.
    start_daemon(cluster.get_node(0)["config"]).wait_until_serving()


@pytest.mark.parametrize("is_stop_recorded", [False, True])
def test_node_refuses_the_old_etcd_beside_the_rebuilt_cluster(start_cluster, start_daemon, is_stop_recorded):
    cluster = start_cluster(node_count=3, settings={"protocol.drain_timeout": "1s"})
    other_cluster = start_cluster(node_count=3)
    other_cluster.kill_nodes(0, 1, 2)
    Etcd(other_cluster).delete_keys()
    if not is_stop_recorded:
        Etcd(cluster).kill_member()
    cluster.terminate_nodes(0, 1, 2)
    if not is_stop_recorded:
        Etcd(cluster).restart_member()
    run_record_command(other_cluster, 0, "--restore-records", *export_all_records(cluster))
    settings = {"etcd.endpoints": read_settings(other_cluster.get_node(0)["config"])["etcd.endpoints"]}
    start_daemon(copy_config(cluster, 0, settings)).wait_until_serving()

    error = start_daemon(cluster.get_node(1)["config"]).wait_for_refusal()
    assert f"node 'node0' at {cluster.get_node(0)['peer_address']}" in error
    for cause in ("a separate cluster", "correct etcd.endpoints", "etcd was emptied, rebuilt"):
        assert cause in error
    start_daemon(copy_config(cluster, 1, settings)).wait_until_serving()
