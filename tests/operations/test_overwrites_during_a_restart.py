"""A nearly full cluster whose blobs change while a node restarts."""

import contextlib
import re
import signal
from pathlib import Path

import pytest

import coblob
from support.daemon import get_peak_mebibytes, send_signal, wait_for_exit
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


def fill_and_stop(cluster, index, value_size):
    """Fill the cluster and stop a node for a restart. Return a client of another node, and the keys."""
    client = cluster.connect(1 if index == 0 else 0, timeout=60)
    keys = fill_until_refused(client, "blobs/", value_size, coblob.OutOfMemoryError)
    send_signal(cluster, index, signal.SIGUSR2)
    wait_for_exit(cluster, index)
    return client, keys


def start_with_one_shard(start_cluster):
    """Return a cluster whose substitute is empty and so takes every write, and the index of a backup."""
    budgets = {"replicas": "100MiB", "cache": "12MiB", "staging": "12MiB", "pins": "4MiB"}
    settings = {f"memory.{name}": size for name, size in budgets.items()} | {"cluster.shard_count": 1}
    cluster = start_cluster(node_count=4, memory="128MiB", settings=settings)
    status = cluster.get_status()
    backup = next(node for node in status["nodes"] if node["id"] == status["shards"][0]["members"][-1])
    return cluster, int(backup["name"].removeprefix("node"))


def test_substitutes_exceed_their_replica_memory_by_at_most_an_eighth(start_cluster):
    cluster = start_cluster(node_count=4, memory="64MiB")
    client, keys = fill_and_stop(cluster, 3, INLINE_VALUE_SIZE)
    for key in keys:
        with contextlib.suppress(coblob.OutOfMemoryError):
            client.put(key, b"\1" * INLINE_VALUE_SIZE)
    assert max(get_replica_utilization(cluster, index) for index in range(3)) <= 9 / 8
    # The substitutes have this key already, so its overwrites need no further memory.
    client.put(keys[0], b"\2" * INLINE_VALUE_SIZE)


@pytest.mark.parametrize(
    ("value_size", "new_prefix"),
    [(LARGE_VALUE_SIZE, "blobs/"), (INLINE_VALUE_SIZE, "blobs/"), (LARGE_VALUE_SIZE, "a/")],
    ids=["large_overwrites", "inline_overwrites", "new_keys_before_deleted_ones"],
)
def test_restarted_node_replaces_its_old_values(start_cluster, value_size, new_prefix):
    cluster, index = start_with_one_shard(start_cluster)
    client, keys = fill_and_stop(cluster, index, value_size)
    new_keys = [key.replace("blobs/", new_prefix) for key in keys]
    value = b"\1" * value_size
    for key, new_key in zip(keys, new_keys, strict=True):
        if new_key != key:
            client.delete(key)
        client.put(new_key, value)
    cluster.restart_nodes(index)
    cluster.wait_until_ready()
    cluster.wait_until_replicated(timeout=REPAIR_TIMEOUT_SECONDS)
    if "libasan" not in Path(f"/proc/{cluster.get_node(index)['pid']}/maps").read_text():
        assert get_peak_mebibytes(cluster, index) <= 128 + 64
    assert all(bytes(client.get(key)) == value for key in new_keys)
