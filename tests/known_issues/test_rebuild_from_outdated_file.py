"""A rebuild of etcd cannot always tell that its only file is outdated."""

import contextlib

import pytest

import coblob
from support.daemon import store_blobs
from support.etcd import Etcd
from support.rebuild import rebuild_etcd


def check_rebuild_after_three_crashes(cluster):
    """Node 3 stays off while the others overwrite all blobs."""
    cluster.restart_nodes(0, 1, 2)
    blobs = store_blobs(cluster.connect(timeout=60), seed=2)
    cluster.kill_nodes(0, 1, 2)
    rebuild_etcd(cluster)
    cluster.restart_nodes(0, 1, 2, 3)
    client = cluster.connect(3, timeout=60)
    for key, (version, _) in blobs.items():
        with contextlib.suppress(coblob.DataLostError):
            assert client.get(key).version == version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rebuild takes the outdated records as current")
def test_rebuild_from_a_file_of_an_earlier_outage_serves_no_old_value(start_cluster):
    cluster = start_cluster(node_count=4, settings={"protocol.drain_timeout": "1s"})
    etcd = Etcd(cluster)
    store_blobs(cluster.connect(), seed=1)
    etcd.kill_member()
    cluster.terminate_nodes(0, 1, 2, 3)
    etcd.restart_member()
    check_rebuild_after_three_crashes(cluster)


@pytest.mark.xfail(raises=AssertionError, reason="a node that the file knows as drained does not count as a crash")
def test_rebuild_after_the_return_of_a_drained_node_serves_no_old_value(start_cluster):
    cluster = start_cluster(node_count=4)
    store_blobs(cluster.connect(), seed=1)
    cluster.terminate_nodes(0)
    cluster.terminate_nodes(1, 2, 3)
    check_rebuild_after_three_crashes(cluster)
