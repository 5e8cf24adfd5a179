"""Views that take the memory of a node."""

import contextlib
import multiprocessing
import os
import signal

from support.cluster import pause_process
from support.polling import wait_until

MIB = 1 << 20
WORKER_COUNT = 5


def find_remote_key(cluster, writer):
    """Return an absent key of whose shard node 0 is no member. Node 0 must have no other blob."""
    for key in (f"key/{index}" for index in range(45)):
        writer.put(key, b"small")
        writer.put(key, b"small")  # The first put has now committed on all members.
        is_remote = cluster.get_status(0)["replica_blob_count"] == 0
        writer.delete(key)
        if is_remote:
            return key
        wait_until(lambda: cluster.get_status(0)["replica_blob_count"] == 0, "the delete to commit")
    raise AssertionError("node 0 is a member of the shard of every key")


def replace_large_blob_beside_views(start_cluster, view_size, timeout):
    """Overwrite 136 MiB on full nodes of 512 MiB, beside earlier views of 172 MiB. Return the cluster and the views."""
    cluster = start_cluster(node_count=3, memory="512MiB")
    client = cluster.connect(0, timeout=60)
    keys = [f"key/{index}" for index in range(172 * MIB // view_size)]
    for key in keys:
        client.put(key, key.encode().ljust(view_size))
    views = dict(zip(keys, client.get_many(keys), strict=True))
    for key in keys:
        client.delete(key)
    for key in ["large", "other"]:
        client.put(key, bytes(136 * MIB))
    client.put("large", bytes(136 * MIB), timeout=timeout)
    return cluster, views


def start_filled_cluster(start_cluster, value_size):
    """Return a cluster of 256 MiB nodes and the keys of its 180 MiB of blobs."""
    settings = {"memory.replicas": "200MiB", "protocol.suspicion_timeout": "1900ms"}
    cluster = start_cluster(node_count=3, memory="256MiB", settings=settings)
    client = cluster.connect(0, timeout=60)
    keys = [f"key/{index}" for index in range(180 * MIB // value_size)]
    for key in keys:
        client.put(key, key.encode().ljust(value_size))
    client.close()
    return cluster, keys


def open_worker_views(cluster, keys, value_size, closes_shared_views):
    """Return the views by key that five workers have opened while node 0 was paused. With closes_shared_views, they
    exceed the node's limit."""
    workers = [cluster.connect(0, timeout=60) for _ in range(WORKER_COUNT)]
    for key in keys * 3:
        workers[0].get(key)
    shared_keys = keys[::WORKER_COUNT] if closes_shared_views else []
    shared_views = [worker.get_many(shared_keys) for worker in workers]

    def is_scanned():
        sizes = [worker["pinned_bytes"] for worker in cluster.get_status(0)["workers"]]
        return sizes.count(len(shared_keys) * value_size) >= WORKER_COUNT

    wait_until(is_scanned, "a scan of the shared views")
    cluster.pause_nodes(0)
    try:
        shared_views.clear()
        views = {}
        for index, worker in enumerate(workers):
            worker_keys = keys[index::WORKER_COUNT]
            views.update(zip(worker_keys, worker.get_many(worker_keys), strict=True))
    finally:
        cluster.resume_nodes(0)
    return views


def open_views_between_scans(start_cluster, value_size, closes_shared_views):
    cluster, keys = start_filled_cluster(start_cluster, value_size)
    return cluster, keys, open_worker_views(cluster, keys, value_size, closes_shared_views)


def open_excess_views(start_cluster, value_size):
    return open_views_between_scans(start_cluster, value_size, closes_shared_views=True)


def are_views_intact(views, value_size):
    """Return whether each view holds its key, padded with spaces. A freed page would hold zeros."""
    return all(bytes(view) == key.encode().ljust(value_size) for key, view in views.items())


@contextlib.contextmanager
def hold_views_in_paused_worker(open_views, value_size):
    """Call open_views in a child process, which is paused during the block and so maps no overlay. Afterwards, expect
    that the views that it returned are intact."""
    context = multiprocessing.get_context("fork")
    parent_pipe, child_pipe = context.Pipe()

    def run_worker():
        views = open_views()
        child_pipe.send(None)
        child_pipe.recv()
        assert are_views_intact(views, value_size)

    worker = context.Process(target=run_worker, daemon=True)
    worker.start()
    child_pipe.close()
    parent_pipe.recv()
    pause_process(worker.pid)
    try:
        yield
    finally:
        os.kill(worker.pid, signal.SIGCONT)
        parent_pipe.send(None)
        worker.join()
    assert worker.exitcode == 0


@contextlib.contextmanager
def crash_beside_paused_worker(cluster, cgroup):
    """Run node 0 of three nodes of 256 MiB in cgroup, and fill it. In the block, it is dead and a worker is paused."""
    import coblob

    cluster.terminate_nodes(0)
    daemon = cgroup.start_daemon(cluster.get_node(0)["config"])
    daemon.wait_until_serving()
    cluster.wait_until_replicated(1)
    client = cluster.connect(1, timeout=60)
    for index in range(130):
        client.put(f"key/{index}", bytes(MIB))
    workers = []

    def open_view():
        workers.append(coblob.connect(daemon.socket))
        return {"view": workers[0].get("view")}

    client.put("view", b"view")
    with hold_views_in_paused_worker(open_view, 4):
        daemon.kill_process()
        yield
