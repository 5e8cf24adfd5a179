import pytest

from support.daemon_process import copy_config
from support.etcd import Etcd
from support.rebuild import rebuild_etcd


@pytest.mark.xfail(raises=AssertionError, reason="a start uses the history of the first endpoint, not of the majority")
def test_start_skips_an_endpoint_from_before_a_rebuild(start_cluster, start_daemon, tmp_path):
    cluster, other_cluster = start_cluster(node_count=3), start_cluster(node_count=3)
    Etcd(cluster).back_up_data(tmp_path / "backup")
    cluster.terminate_nodes(0, 1, 2)
    rebuild_etcd(cluster)
    cluster.restart_nodes(0, 1, 2)
    cluster.wait_until_ready()
    other_cluster.kill_nodes(0, 1, 2)
    Etcd(other_cluster).restore_data(tmp_path / "backup")
    endpoints = [source.read_description()["etcd"][0]["url"] for source in (other_cluster, cluster, cluster)]
    cluster.terminate_nodes(0)
    start_daemon(copy_config(cluster, 0, {"etcd.endpoints": endpoints})).wait_until_serving()
