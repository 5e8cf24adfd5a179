"""set_ttl and keep_ttl on a running cluster."""

import asyncio
import signal
import time

import pytest

import coblob
import coblob.asyncio
from support.policies import KIB, MIB, sum_metric
from support.polling import wait_until

MAX_EXPIRY_DELAY = 2


def count_copied_bytes(cluster):
    names = ["sent_message_bytes_total", "child_sent_bytes_total", "persistence_written_bytes_total"]
    return sum(sum_metric(cluster, name) for name in names)


@pytest.mark.parametrize("size", [120 * KIB, 8 * MIB])
def test_no_node_copies_the_value(start_cluster, size):
    cluster = start_cluster(node_count=4, cache_node_count=1, settings={"persistence.enabled": True})
    clients = [cluster.connect(index) for index in range(5)]
    value = b"v" * size
    version = clients[0].put("key", value, ttl=60, durable=True)
    assert all(client.get("key") == value for client in clients)
    miss_counts = [client.miss_count for client in clients]
    byte_count = count_copied_bytes(cluster)
    for index in range(100):
        version = clients[index % 5].set_ttl("key", 100 + index, if_version=version, durable=index == 99)
        assert [client.get("key").version for client in clients] == [version] * 5
    assert count_copied_bytes(cluster) - byte_count < 25 * 120 * KIB
    assert [client.miss_count for client in clients] == miss_counts
    assert all(client.get("key") == value for client in clients)
    assert 150 < clients[4].stat("key").ttl <= 199


def test_cached_copies_honor_a_shortened_ttl_without_their_owner(start_cluster):
    cluster = start_cluster(node_count=5, cache_node_count=1)
    clients = [cluster.connect(index) for index in range(6)]
    clients[0].put("key", b"value")
    location = clients[0].run_admin_command("locate key")
    members = [int(name.removeprefix("node")) for name in [location["owner"], *location["backups"]]]
    readers = [client for index, client in enumerate(clients) if index not in members]
    assert all(reader.get("key") == b"value" for reader in readers)
    cluster.signal_etcd(signal.SIGSTOP)
    readers[0].set_ttl("key", 0.5)
    expiry_time = time.monotonic() + 0.5
    cluster.pause_nodes(members[0])
    time.sleep(max(expiry_time + MAX_EXPIRY_DELAY - time.monotonic(), 0))
    for reader in readers:
        with pytest.raises((coblob.UnavailableError, coblob.TimeoutError, coblob.NotFoundError)):
            reader.get("key", timeout=0.1)
    cluster.resume_nodes(members[0])
    cluster.signal_etcd(signal.SIGCONT)


def test_calls_of_each_interface(shared_cluster):
    client = shared_cluster.connect()
    with pytest.raises(coblob.NotFoundError):
        client.set_ttl("set_ttl/key", 1)
    version = client.put("set_ttl/key", b"value", ttl=0.5, evictable=True)
    with client.subscribe("set_ttl/") as subscription:
        new_version = client.set_ttl("set_ttl/key", None)
        assert subscription.wait_for_event()[:3] == ("set_ttl/key", new_version, False)
    with pytest.raises(coblob.VersionMismatchError):
        client.set_ttl("set_ttl/key", 1, if_version=version)
    with pytest.raises(coblob.InvalidArgumentError, match="above 0"):
        client.set_ttl("set_ttl/key", 0)
    time.sleep(0.6)
    info = client.stat("set_ttl/key")
    assert (info.version, info.ttl, info.is_evictable) == (new_version, None, True)

    assert int(shared_cluster.run_cli(1, "set-ttl", "set_ttl/key", "1h").stdout) == client.get("set_ttl/key").version
    assert shared_cluster.run_cli(1, "stat", "set_ttl/key").stdout.endswith(b"evictable\tyes\n")
    shared_cluster.run_cli(1, "put", "set_ttl/key", "-", "--keep-ttl", "--no-evictable", input=b"next")
    assert 3000 < client.stat("set_ttl/key").ttl <= 3600
    shared_cluster.run_cli(1, "set-ttl", "set_ttl/key", "none")
    client.put("set_ttl/key", b"last", keep_ttl=True)
    assert client.stat("set_ttl/key").ttl is None
    with pytest.raises(coblob.InvalidArgumentError, match="exclude each other"):
        client.put("set_ttl/key", b"", ttl=1, keep_ttl=True)

    async def shorten_ttl():
        async with await coblob.asyncio.connect(shared_cluster.get_socket(2)) as other:
            await other.set_ttl("set_ttl/key", 0.05)

    asyncio.run(shorten_ttl())
    wait_until(lambda: client.get_many(["set_ttl/key"]) == [None], "the expiry")
