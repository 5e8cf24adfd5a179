"""Views that exceed a node's limit on pinned bytes."""

import signal

from support.daemon import send_signal

WORKER_COUNT = 5


def open_excess_views(start_cluster, value_size):
    """Return a cluster of 256 MiB nodes, the keys of 180 MiB of blobs, and views that node 0 could not refuse."""
    settings = {"memory.replicas": "200MiB", "protocol.suspicion_timeout": "1900ms"}
    cluster = start_cluster(node_count=3, memory="256MiB", settings=settings)
    workers = [cluster.connect(0, timeout=60) for _ in range(WORKER_COUNT)]
    keys = [f"key/{index}" for index in range((180 << 20) // value_size)]
    for key in keys:
        workers[0].put(key, bytes(value_size))
    for key in keys * 3:
        workers[0].get(key)
    send_signal(cluster, 0, signal.SIGSTOP)
    try:
        views = [worker.get_many(keys[index::WORKER_COUNT]) for index, worker in enumerate(workers)]
    finally:
        send_signal(cluster, 0, signal.SIGCONT)
    return cluster, keys, views
