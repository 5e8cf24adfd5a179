"""A node that misses an invalidation never serves the old value after the write is acknowledged."""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import coblob
from support.blob_set import RETRYABLE_READ_ERRORS, BlobSet
from support.commands import run_command
from support.placement import Placement
from support.polling import wait_until

# In a new cluster of five nodes, the backups of the owner are nodes 1 and 4.
WRITER_INDEX = 0
SHARER_INDEX = 3
OWNER_INDEX = 2
PAUSE_SECONDS = 10


def cache_blobs(cluster, is_matching=lambda members: True):
    """Return blobs that the sharer caches, a client of the writer's node, and a client of the sharer."""
    blobs = BlobSet(Placement(cluster.get_status()).find_keys(64, is_matching))
    writer, reader = cluster.connect(WRITER_INDEX), cluster.connect(SHARER_INDEX)
    blobs.write_all(writer)
    blobs.fill_cache(reader)
    return blobs, writer, reader


def is_remote_shard_of_owner(members):
    return members[0] == OWNER_INDEX and SHARER_INDEX not in members


def check_invalidation(blobs, writer, reader):
    blobs.fill_cache(reader)
    blobs.write_all(writer)
    blobs.read_all(reader)


def reset_connections(cluster, index):
    """Abort the established TCP connections in the network namespace of a node, which discards their queued data."""
    namespace_path = f"/proc/{cluster.get_node(index)['pid']}/ns/net"
    assert not os.path.samefile(namespace_path, "/proc/self/ns/net")
    command = ["ss", "--kill", "--tcp", "--numeric", "--no-header", "state", "established"]
    if not run_command("nsenter", f"--net={namespace_path}", *command).stdout:
        pytest.skip("the kernel lacks CONFIG_INET_DIAG_DESTROY")


def test_sharer_reconnects_within_its_lease(start_cluster, settings):
    settings |= {"cluster.cache_lease": "6s", "cluster.ownership_lease": "6s", "protocol.suspicion_timeout": "5s"}
    cluster = start_cluster(settings=settings, namespaces=True)
    blobs, writer, reader = cache_blobs(cluster, is_remote_shard_of_owner)
    cluster.isolate_nodes(SHARER_INDEX, target="peers")
    with blobs.read_continuously(reader), ThreadPoolExecutor(1) as executor:
        writes = executor.submit(blobs.write_all, writer)
        assert wait([writes], timeout=0.2).not_done, "a write was acknowledged while the sharer held its lease"
        for index in cluster.get_running_indices():
            reset_connections(cluster, index)
        cluster.heal_network()
        writes.result()
        check_invalidation(blobs, writer, reader)


@pytest.mark.parametrize("paused_index", [SHARER_INDEX, OWNER_INDEX], ids=["sharer", "owner"])
def test_daemon_is_paused_while_workers_read(start_cluster, settings, paused_index):
    cluster = start_cluster(settings=settings)
    blobs, writer, reader = cache_blobs(cluster, is_remote_shard_of_owner)
    owner_reader = cluster.connect(OWNER_INDEX)
    blobs.fill_cache(owner_reader)
    with blobs.read_continuously(reader), blobs.read_continuously(owner_reader):
        cluster.pause_nodes(paused_index)
        blobs.write_all(writer)
        assert blobs.read_available(reader if paused_index == SHARER_INDEX else owner_reader) == 0
        time.sleep(PAUSE_SECONDS)
        cluster.resume_nodes(paused_index)
        check_invalidation(blobs, writer, reader)
        check_invalidation(blobs, writer, owner_reader)


def test_delete_after_failover_reaches_an_uninformed_sharer(start_cluster, settings):
    # The sharer's lease outlasts the takeover, so only the new owner's wait prevents a stale read.
    cluster = start_cluster(settings=settings | {"cluster.cache_lease": "3s"}, namespaces=True)
    blobs, writer, reader = cache_blobs(cluster, is_remote_shard_of_owner)
    cluster.isolate_nodes(SHARER_INDEX)
    cluster.kill_nodes(OWNER_INDEX)
    keys = [history.key for history in blobs.histories]
    for key in keys:
        writer.delete(key)
        with pytest.raises((coblob.NotFoundError, *RETRYABLE_READ_ERRORS)):
            reader.get(key, timeout=0.001)
    cluster.heal_network()
    assert reader.get_many(keys, timeout=60) == [None] * len(keys)


@pytest.mark.parametrize("target", ["all", "peers"])
def test_isolated_node_stops_serving_its_cache(start_cluster, settings, target):
    cluster = start_cluster(settings=settings, namespaces=True)
    blobs, writer, reader = cache_blobs(cluster)
    with blobs.read_continuously(reader):
        cluster.isolate_nodes(SHARER_INDEX, target=target)
        blobs.write_all(writer)
        assert blobs.read_available(reader) == 0
        with pytest.raises((coblob.UnavailableError, coblob.OutcomeUnknownError)):
            reader.put("isolated", b"value", timeout=0.5)
        cluster.wait_until_replicated(WRITER_INDEX)
        blobs.read_all(writer)
        cluster.heal_network()
        cluster.wait_until_ready()
        check_invalidation(blobs, writer, reader)


def test_lease_of_isolated_node_expires_without_its_timers(start_cluster, settings):
    cluster = start_cluster(settings=settings, namespaces=True)
    blobs, writer, reader = cache_blobs(cluster)
    with blobs.read_continuously(reader):
        cluster.pause_nodes(SHARER_INDEX)
        cluster.isolate_nodes(SHARER_INDEX)
        blobs.write_all(writer)
        time.sleep(2 * cluster.get_status(WRITER_INDEX)["cache_lease_ms"] / 1000)
        cluster.resume_nodes(SHARER_INDEX)
        wait_until(lambda: cluster.get_status(SHARER_INDEX)["leased_shard_count"] == 0, "the end of all leases")
        assert blobs.read_available(reader, timeout=0.01) == 0


@pytest.mark.parametrize(
    "link",
    [(SHARER_INDEX, OWNER_INDEX, False), (SHARER_INDEX, OWNER_INDEX, True), (OWNER_INDEX, SHARER_INDEX, True)],
    ids=["both_directions", "to_owner", "to_sharer"],
)
def test_link_between_sharer_and_owner_is_cut(start_cluster, settings, link):
    cluster = start_cluster(settings=settings, namespaces=True)
    blobs, writer, reader = cache_blobs(cluster)
    with blobs.read_continuously(reader):
        cluster.cut_link(*link)
        for _ in range(3):
            blobs.write_all(writer)
            blobs.read_available(reader, timeout=0.02)
        cluster.heal_network()
        cluster.wait_until_ready()
        check_invalidation(blobs, writer, reader)
    cluster.wait_until_replicated()
