from urllib.parse import urlsplit

from support.daemon_process import copy_config, write_extra_config
from support.etcd import Etcd
from support.repair import start_on_emptied_etcd


def test_daemon_starts_although_each_lookup_outlasts_the_etcd_timeout(start_cluster, start_daemon, preload_library):
    cluster = start_cluster(node_count=3)
    url = urlsplit(cluster.read_description()["etcd"][0]["url"])
    settings = {"etcd.endpoints": [f"http://etcd.invalid:{url.port}"], "etcd.allow_plain_tcp": True}
    environment = preload_library.make_slow_resolver_environment("etcd.invalid", url.hostname)
    start_daemon(write_extra_config(cluster, "extra", settings), environment).wait_until_serving()


def test_repair_waits_for_a_slow_lookup(start_cluster, start_daemon, preload_library):
    cluster = start_cluster(node_count=3)
    url = urlsplit(cluster.read_description()["etcd"][0]["url"])
    # No record changes without etcd, so no node saves a longer log than node 0.
    Etcd(cluster).kill_member()
    cluster.terminate_nodes(0, 1, 2)
    Etcd(cluster).restart_member()
    start_on_emptied_etcd(cluster, [1, 2])
    settings = {"etcd.endpoints": [f"http://etcd.invalid:{url.port}"], "etcd.allow_plain_tcp": True}
    environment = preload_library.make_slow_resolver_environment("etcd.invalid", url.hostname)
    start_daemon(copy_config(cluster, 0, settings), environment).run_cli("repair-etcd", "--timeout=60")
    assert Etcd(cluster).read_record("cluster")
