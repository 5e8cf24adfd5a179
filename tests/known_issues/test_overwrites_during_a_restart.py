import contextlib
import re
import signal
import time

import coblob
from support.daemon import send_signal, wait_for_exit
from support.known_issues import KnownIssueError, expect_known_issue
from support.policies import fill_until_refused

INLINE_VALUE_SIZE = 60_000
LARGE_VALUE_SIZE = 300_000
REPAIR_TIMEOUT_SECONDS = 10


def get_replica_utilization(cluster, index):
    page = cluster.fetch_page(index, "/metrics")
    used_bytes, limit_bytes = (
        float(re.search(rf'^coblob_memory_{name}_bytes{{budget="replicas"}} (\S+)$', page, re.MULTILINE)[1])
        for name in ("used", "limit")
    )
    return used_bytes / limit_bytes


def overwrite_during_restart(cluster, index, value_size):
    """Fill the cluster, stop a node for a restart, and overwrite the blobs for which memory remains."""
    client = cluster.connect(1 if index == 0 else 0, timeout=60)
    keys = fill_until_refused(client, "blobs/", value_size, coblob.OutOfMemoryError)
    send_signal(cluster, index, signal.SIGUSR2)
    wait_for_exit(cluster, index)
    for key in keys:
        with contextlib.suppress(coblob.OutOfMemoryError):
            client.put(key, b"\1" * value_size)


@expect_known_issue("an owner charges an overwrite only its growth, although a substitute lacks the old value")
def test_substitutes_exceed_their_replica_memory_by_at_most_an_eighth(start_cluster):
    cluster = start_cluster(node_count=4, memory="64MiB")
    overwrite_during_restart(cluster, 3, INLINE_VALUE_SIZE)
    utilization = max(get_replica_utilization(cluster, index) for index in range(3))
    if utilization > 9 / 8:
        raise KnownIssueError(f"a node uses {utilization:.0%} of memory.replicas")


@expect_known_issue("a backfill waits for the memory of the old values, which stay until it has ended")
def test_restarted_node_replaces_its_overwritten_large_values(start_cluster):
    budgets = {"replicas": "100MiB", "cache": "12MiB", "staging": "12MiB", "pins": "4MiB"}
    # With one shard, the substitute is empty and takes every overwrite.
    settings = {f"memory.{name}": size for name, size in budgets.items()} | {"cluster.shard_count": 1}
    cluster = start_cluster(node_count=4, memory="128MiB", settings=settings)
    status = cluster.get_status()
    backup = next(node for node in status["nodes"] if node["id"] == status["shards"][0]["members"][-1])
    index = int(backup["name"].removeprefix("node"))
    overwrite_during_restart(cluster, index, LARGE_VALUE_SIZE)
    cluster.restart_nodes(index)
    cluster.wait_until_ready()
    deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
    while shard_count := cluster.get_status()["under_replicated_shard_count"]:
        if time.monotonic() > deadline:
            raise KnownIssueError(f"{shard_count} shards stay under-replicated")
        time.sleep(0.1)
