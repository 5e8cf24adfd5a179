"""A blob is not served long after its expiry, and one wrong wall clock does not delete it early."""

import functools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
from support.daemon import check_blobs, get_saved_file
from support.polling import wait_until

INDICES = range(3)
EXPIRY_GRACE_SECONDS = 2
HOUR_SECONDS = 3600


def store_expiring_blobs(client, ttl, prefix="expiring", blob_count=60):
    """Store one large value and small ones, and return {key: (version, value)}."""
    values = {f"{prefix}/{index}": b"%d" % index * (200_000 if index == 0 else 10) for index in range(blob_count)}
    return {key: (client.put(key, value, ttl=ttl), value) for key, value in values.items()}


def test_expired_blob_is_unavailable_until_its_delete_commits(start_cluster, settings):
    ttl = 5
    cluster = start_cluster(node_count=len(INDICES), settings=settings)
    clients = [cluster.connect(index) for index in (0, 1)]
    lasting_blobs = store_expiring_blobs(clients[0], HOUR_SECONDS, "lasting")
    # The time to live reaches these copies by a refill.
    refilled_blobs = store_expiring_blobs(clients[0], None, "refilled", 12)
    for client in clients:
        check_blobs(client, refilled_blobs)
    cached_blobs = store_expiring_blobs(clients[0], ttl, "refilled", 12)
    cached_blobs |= store_expiring_blobs(clients[0], ttl, "cached", 12)
    unread_blobs = store_expiring_blobs(clients[0], ttl, "unread", 4)
    deadline = time.monotonic() + ttl + EXPIRY_GRACE_SECONDS
    cluster.kill_nodes(2)
    for client in clients:
        check_blobs(client, cached_blobs)
    time.sleep(deadline - time.monotonic())

    # Each read waits for the delete until its timeout, so they run concurrently.
    with ThreadPoolExecutor(100) as executor:
        reads = []
        for client in clients:
            start_read = functools.partial(executor.submit, timeout=1)
            reads += [start_read(client.get, key) for key in cached_blobs | unread_blobs]
            reads += [
                start_read(client.get, "cached/1", linearizable=True),
                start_read(client.get_into, "cached/1", bytearray(100)),
                start_read(client.get_many, ["lasting/1", "cached/1"]),
                start_read(client.get_snapshot, ["lasting/1", "cached/1"]),
                start_read(client.list, "unread/"),
                start_read(client.list, ""),
            ]
    for read in reads:
        with pytest.raises(coblob.UnavailableError):
            read.result()
    for client in clients:
        check_blobs(client, lasting_blobs)
        assert {entry.key for entry in client.list("lasting/")} == set(lasting_blobs)

    cluster.restart_nodes(2)
    cluster.wait_until_replicated()
    expired_keys = list(cached_blobs | unread_blobs)
    for client in clients:
        assert client.get_many(expired_keys) == [None] * len(expired_keys)
        assert {entry.key for entry in client.list("")} == set(lasting_blobs)


def test_overwrite_ends_the_expiry_of_a_cached_copy(start_cluster, settings):
    ttl = 2
    cluster = start_cluster(node_count=len(INDICES), settings=settings)
    clients = [cluster.connect(index) for index in (0, 1)]
    blobs = store_expiring_blobs(clients[0], ttl, blob_count=12)
    deadline = time.monotonic() + ttl + EXPIRY_GRACE_SECONDS
    for client in clients:
        client.get_many(blobs)
    blobs = store_expiring_blobs(clients[0], None, blob_count=12)
    cluster.kill_nodes(2)
    time.sleep(deadline - time.monotonic())
    for client in clients:
        check_blobs(client, blobs)


class WrongClockScenario:
    """Three nodes with blobs that live for an hour. Node 0 gets the wrong clock."""

    def __init__(self, start_cluster, preload_library):
        self.cluster = start_cluster(node_count=len(INDICES))
        self.blobs = store_expiring_blobs(self.cluster.connect(), HOUR_SECONDS)
        self._preload_library = preload_library

    def start_with_wrong_clock(self, offset_hours):
        environment = self._preload_library.make_wall_clock_environment(offset_hours * HOUR_SECONDS)
        self.cluster.restart_nodes(0, environment=environment)

    def wait_until_recovered(self):
        self.cluster.wait_until_ready()
        self.cluster.wait_until_replicated()
        wait_until(lambda: not any(get_saved_file(self.cluster, i).exists() for i in INDICES), "no saved file")

    def check_blobs(self):
        """Check the blobs after node 0 has owned every shard, because only an owner deletes an expired blob."""
        self.wait_until_recovered()
        check_blobs(self.cluster.connect(1), self.blobs)
        self.cluster.terminate_nodes(1, 2)
        self.cluster.restart_nodes(1, 2)
        self.wait_until_recovered()
        assert self.cluster.get_status(0)["owned_shard_count"] > 0
        check_blobs(self.cluster.connect(1), self.blobs)


@pytest.fixture
def scenario(start_cluster, preload_library):
    return WrongClockScenario(start_cluster, preload_library)


@pytest.mark.parametrize("other_nodes", ["stopped", "running", "crashed"])
def test_clock_that_is_ahead_at_the_start_deletes_nothing(scenario, other_nodes):
    cluster = scenario.cluster
    if other_nodes == "crashed":
        cluster.kill_nodes(1, 2)
    cluster.terminate_nodes(*(INDICES if other_nodes == "stopped" else [0]))
    scenario.start_with_wrong_clock(2)
    if other_nodes != "running":
        cluster.restart_nodes(1, 2)
    scenario.check_blobs()


@pytest.mark.parametrize("other_nodes", ["stopped", "crashed"])
def test_clock_that_is_behind_at_the_stop_deletes_nothing(scenario, other_nodes):
    cluster = scenario.cluster
    cluster.terminate_nodes(0)
    scenario.start_with_wrong_clock(-2)
    scenario.wait_until_recovered()
    if other_nodes == "crashed":
        cluster.kill_nodes(1, 2)
    cluster.terminate_nodes(*cluster.get_running_indices())
    cluster.restart_nodes(*INDICES)
    scenario.check_blobs()


def test_wrong_clock_of_a_node_that_starts_and_stops_alone_deletes_nothing(scenario):
    cluster = scenario.cluster
    cluster.terminate_nodes(*INDICES)
    scenario.start_with_wrong_clock(2)
    cluster.run_cli(0, "declare-destroyed", "node1", "node2", "--force", "--timeout=60")
    wait_until(lambda: cluster.get_status(0)["phase"] == "serving", "node 0 to join")
    cluster.terminate_nodes(0)
    cluster.restart_nodes(*INDICES)
    scenario.check_blobs()
