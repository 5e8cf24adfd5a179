from urllib.parse import urlsplit

from support.commands import BINARY_DIRECTORY, run_command
from support.daemon_process import copy_config, write_extra_config
from support.etcd import Etcd
from support.rebuild import run_record_command


def test_daemon_starts_although_each_lookup_outlasts_the_etcd_timeout(start_cluster, start_daemon, preload_library):
    cluster = start_cluster(node_count=3)
    url = urlsplit(cluster.read_description()["etcd"][0]["url"])
    settings = {"etcd.endpoints": [f"http://etcd.invalid:{url.port}"], "etcd.allow_plain_tcp": True}
    environment = preload_library.make_slow_resolver_environment("etcd.invalid", url.hostname)
    start_daemon(write_extra_config(cluster, "extra", settings), environment).wait_until_serving()


def test_restore_waits_for_a_slow_lookup(start_cluster, preload_library, tmp_path):
    cluster = start_cluster(node_count=3)
    url = urlsplit(cluster.read_description()["etcd"][0]["url"])
    cluster.terminate_nodes(0, 1, 2)
    paths = [tmp_path / f"node{index}.records" for index in range(3)]
    for index, path in enumerate(paths):
        run_record_command(cluster, index, "--export-records", path)
    Etcd(cluster).delete_keys()
    settings = {"etcd.endpoints": [f"http://etcd.invalid:{url.port}"], "etcd.allow_plain_tcp": True}
    command = [BINARY_DIRECTORY / "coblobd", "--config", copy_config(cluster, 0, settings), "--restore-records", *paths]
    run_command(*command, env=preload_library.make_slow_resolver_environment("etcd.invalid", url.hostname))
    assert Etcd(cluster).read_items()
