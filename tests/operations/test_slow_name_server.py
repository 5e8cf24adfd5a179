from urllib.parse import urlsplit

from support.daemon_process import write_extra_config


def test_daemon_starts_although_each_lookup_outlasts_the_etcd_timeout(start_cluster, start_daemon, preload_library):
    cluster = start_cluster(node_count=3)
    url = urlsplit(cluster.read_description()["etcd"][0]["url"])
    settings = {"etcd.endpoints": [f"http://etcd.invalid:{url.port}"], "etcd.allow_plain_tcp": True}
    environment = preload_library.make_slow_resolver_environment("etcd.invalid", url.hostname)
    start_daemon(write_extra_config(cluster, "extra", settings), environment).wait_until_serving()
