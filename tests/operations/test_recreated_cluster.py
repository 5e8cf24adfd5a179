"""A client never compares the versions of two clusters."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
from support.daemon import discard_cluster, get_last_record_file
from support.daemon_process import copy_config
from support.polling import wait_until
from support.repair import restart_and_repair


@pytest.mark.parametrize("connects_before_formation", [False, True])
def test_client_closes_when_its_cluster_is_created_again(start_cluster, connects_before_formation):
    cluster = start_cluster(node_count=3)

    def start_first_node_of_new_cluster():
        discard_cluster(cluster)
        cluster.restart_nodes(0)

    if connects_before_formation:
        start_first_node_of_new_cluster()
    old_client = cluster.connect(timeout=60)
    if connects_before_formation:
        cluster.restart_nodes(1, 2)
        cluster.create_cluster(1)
    version = old_client.put("key", b"old")

    with ThreadPoolExecutor() as executor:
        change = executor.submit(old_client.wait_for_change, "key", version, timeout=60)
        start_first_node_of_new_cluster()
        with pytest.raises(coblob.Error):
            old_client.put("other", b"value", timeout=0.5)
        cluster.restart_nodes(1, 2)
        cluster.create_cluster(1)
        new_client = cluster.connect(1, timeout=60)
        new_client.put("key", b"new")
        with pytest.raises(coblob.UnavailableError, match="another cluster"):
            old_client.put("key", b"derived from the old value", if_version=version)
        with pytest.raises(coblob.UnavailableError, match="another cluster"):
            change.result(timeout=30)
    assert bytes(new_client.get("key")) == b"new"


def test_client_continues_after_a_repair_of_etcd(start_cluster):
    cluster = start_cluster(node_count=3)
    client = cluster.connect(timeout=60)
    version = client.put("key", b"old")
    cluster.terminate_nodes(0, 1, 2)
    restart_and_repair(cluster, [0, 1, 2])
    assert client.put("key", b"new", if_version=version) > version


def test_crashed_nodes_create_a_cluster_with_another_name(start_cluster, start_daemon):
    cluster = start_cluster(node_count=3)
    for index in range(3):
        wait_until(get_last_record_file(cluster, index).exists, f"node {index} to keep its record")
    cluster.kill_nodes(0, 1, 2)
    daemons = [start_daemon(copy_config(cluster, index, {"cluster.name": "second"})) for index in range(3)]
    daemons[0].run_cli("create", "--timeout=60")
    for daemon in daemons:
        daemon.wait_until_serving()
