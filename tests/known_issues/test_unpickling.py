"""Dask and multiprocessing unpickle arguments outside the task, where an exception ends the worker."""

import os
import pickle

import coblob
from support.known_issues import check_promise, expect_failure


def check_unpickling(data):
    try:
        pickle.loads(data)
    except coblob.Error as error:
        check_promise(False, f"pickle.loads raised {error!r}")


@expect_failure("each unpickled client has its own connection, thread and mapping")
def test_unpickled_clients_share_a_connection(shared_cluster):
    client_count = 100
    original = shared_cluster.connect(prefault=False, timeout=60)
    original.put("unpickling/key", b"value")
    data = pickle.dumps(original)
    start_count = len(os.listdir("/proc/self/fd"))
    clients = [pickle.loads(data) for _ in range(client_count)]
    for client in clients:
        assert client.get("unpickling/key") == b"value"
    descriptor_count = len(os.listdir("/proc/self/fd")) - start_count
    for client in clients:
        client.close()
    check_promise(descriptor_count < client_count, f"{client_count} copies have {descriptor_count} descriptors")


@expect_failure("unpickling connects, and does not wait for the daemon")
def test_client_is_unpickled_during_a_restart(start_cluster):
    cluster = start_cluster(node_count=3)
    data = pickle.dumps(cluster.connect())
    cluster.kill_nodes(0)
    check_unpickling(data)


@expect_failure("unpickling reads the generation")
def test_expired_snapshot_is_unpickled(shared_cluster):
    client = shared_cluster.connect(timeout=60)
    dataset = client.open_dataset("unpickling/market")
    with dataset.begin_transaction() as transaction:
        transaction.put("usd", b"1")
    data = pickle.dumps(dataset.pin_snapshot("run", ttl=600))
    client.delete_prefix("unpickling/market")
    check_unpickling(data)
