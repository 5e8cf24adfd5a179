"""Nodes with node.role = "cache". tests/promises checks their answers under faults."""

import os
import signal
import socket
import ssl
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
from support.commands import run_coblob
from support.daemon_process import copy_config, read_settings, write_extra_config
from support.polling import wait_until

STORAGE_NODE_COUNT = 4
CHILD = STORAGE_NODE_COUNT
OTHER_CHILD = CHILD + 1


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=STORAGE_NODE_COUNT, cache_node_count=2, memory="256MiB", tls=True)


def get_epochs(cluster):
    return [shard["epoch"] for shard in cluster.get_status(0)["shards"]]


def is_hit(client, key):
    miss_count = client.miss_count
    client.get(key)
    return client.miss_count == miss_count


def test_worker_api(cluster):
    writer, reader = cluster.connect(CHILD), cluster.connect(OTHER_CHILD)
    for size in (0, 100, 128 << 10, 5 << 20):
        for _ in range(2):
            value = os.urandom(size)
            version = writer.put("blob", value)
            view = reader.get("blob", linearizable=True)
            assert (view.version, view.tobytes()) == (version, value)
            wait_until(lambda: is_hit(reader, "blob"), "a hit")
    with pytest.raises(coblob.VersionMismatchError):
        reader.put("blob", b"", if_version=version - 1)

    with ThreadPoolExecutor() as executor, reader.subscribe("new/") as subscription:
        change = executor.submit(reader.wait_for_change, "blob", version)
        writer.put("blob", b"changed")
        assert change.result().tobytes() == b"changed"
        version = writer.put("new/1", b"pushed", ttl=1)
        events = [subscription.wait_for_event(10) for _ in range(2)]
    assert [(event.key, event.is_deleted) for event in events] == [("new/1", False), ("new/1", True)]
    assert events[0].version == version
    assert [blob.key for blob in reader.list()] == ["blob"]
    writer.delete("blob")
    with pytest.raises(coblob.NotFoundError):
        reader.get("blob")

    with writer.open_dataset("market").begin_transaction() as transaction:
        transaction.put("usd", b"curve")
    assert reader.open_dataset("market").get_snapshot().get("usd").tobytes() == b"curve"


def test_status_names_parents_and_children(cluster):
    parent = cluster.get_parent_index(CHILD)
    status = cluster.get_status(parent)
    assert (status["role"], status["parent"], status["node_count"]) == ("storage", None, STORAGE_NODE_COUNT)
    assert f"node{CHILD}" in [child["name"] for child in status["children"]]
    assert f"node{CHILD} ".encode() in cluster.run_cli(parent, "status").stdout
    assert f"Parent        node{parent} at".encode() in cluster.run_cli(CHILD, "status").stdout
    metrics = cluster.fetch_page(CHILD, "/metrics")
    assert "\ncoblob_cache_only 1" in metrics
    assert "coblob_missing_voters" not in metrics  # Its alert takes the minimum over all nodes.
    cluster.run_cli(CHILD, "get", "absent", check=False)
    assert cluster.get_status(CHILD)["read_waits"]["by_cause"]["new_key"]["read_count"] == 1
    assert [node["role"] for node in cluster.read_description()["nodes"]] == ["storage"] * 4 + ["cache"] * 2
    assert b"on a storage node" in cluster.run_cli(CHILD, "locate", "key", check=False).stderr
    assert b"needs a storage node" in cluster.run_cli(CHILD, "accept-data-loss", check=False).stderr


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_nodes", "terminate_nodes"])
def test_failed_children_serve_no_stale_value_and_change_no_record(cluster, fault):
    writer = cluster.connect(0)
    writer.put("key", b"old")
    readers = [cluster.connect(index, timeout=0.3) for index in (CHILD, OTHER_CHILD)]
    for reader in readers:
        wait_until(lambda reader=reader: is_hit(reader, "key"), "a hit")
    epochs = get_epochs(cluster)
    getattr(cluster, fault)(CHILD, OTHER_CHILD)
    writer.put("key", b"new")
    for reader in readers:
        with pytest.raises((coblob.UnavailableError, coblob.TimeoutError)):
            reader.get("key")
    assert get_epochs(cluster) == epochs


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_nodes", "terminate_nodes"])
def test_child_outlives_its_parent(cluster, fault):
    client = cluster.connect(CHILD)
    value = os.urandom(1 << 20)
    client.put("weights", value)
    client.get("weights")
    pulled_bytes = cluster.get_status(CHILD)["transport"]["pulled_value_bytes"]
    parent = cluster.get_parent_index(CHILD)
    getattr(cluster, fault)(parent)
    wait_until(lambda: cluster.get_parent_index(CHILD) not in (None, parent), "another parent")
    wait_until(lambda: is_hit(client, "weights"), "a hit")
    assert client.get("weights").tobytes() == value
    assert cluster.get_status(CHILD)["transport"]["pulled_value_bytes"] == pulled_bytes
    client.put("weights", b"")


def test_child_joins_without_etcd(cluster):
    cluster.connect(0).put("key", b"value")
    cluster.signal_etcd(signal.SIGKILL)
    [index] = cluster.add_cache_nodes()
    assert cluster.connect(index).get("key").tobytes() == b"value"


def write_child_config(cluster, settings):
    directory = cluster.directory / f"node{CHILD}"
    own_settings = {"node.socket": "worker.sock", "node.state_directory": "state", "admin.listen": ""}
    for key, name in read_settings(directory / "coblobd.toml").items():
        if key.startswith("tls."):
            own_settings[key] = str(directory / name)
    return copy_config(cluster, CHILD, own_settings | settings)


def test_misconfigured_child_names_the_cause(cluster, start_daemon, tmp_path):
    run_coblob("init", "--dir", tmp_path, "--etcd=e.invalid", "--node", "a", "b", "c", "--cache-config")
    files = {"ca_file": "ca.crt", "certificate_file": "tls.crt", "key_file": "tls.key"}
    foreign_files = {f"tls.{key}": str(tmp_path / "cache" / name) for key, name in files.items()}
    for settings, cause in [
        (foreign_files, "certificate"),
        ({"cluster.name": "other"}, "a node of cluster other connected to a node of cluster default"),
        ({"cluster.shard_count": 7}, "its cluster.shard_count is 32, but that of this node is 7"),
        ({"cache.seed_addresses": ["127.0.0.1"]}, "expected HOST:PORT"),
        ({"node.role": "storage"}, 'needs node.role = "cache"'),
        ({"memory.replicas": "1MiB"}, "holds no replicas"),
    ]:
        assert cause in start_daemon(write_child_config(cluster, settings)).wait_for_refusal()

    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unused_socket.getsockname()[1]}"
        daemon = start_daemon(write_child_config(cluster, {"cache.seed_addresses": [address]}))
        daemon.wait_for_wait_reason(f"{address}: Connection refused")


def test_tls_mismatch_names_the_cause(cluster, start_cluster, start_daemon):
    plain_cluster = start_cluster(node_count=STORAGE_NODE_COUNT, cache_node_count=1)
    for own_cluster, seed_cluster in [(cluster, plain_cluster), (plain_cluster, cluster)]:
        settings = {"cache.seed_addresses": [seed_cluster.get_node(0)["peer_address"]]}
        daemon = start_daemon(write_child_config(own_cluster, settings))
        assert "check that both sides or neither use TLS" in daemon.wait_for_refusal()


def test_calls_without_a_parent_name_the_cause(cluster):
    client = cluster.connect(CHILD, timeout=0.3)
    cluster.kill_nodes(*range(STORAGE_NODE_COUNT))
    wait_until(lambda: cluster.get_parent_index(CHILD) is None, "the loss of the parent")
    for call in [
        lambda: client.get("key"),
        lambda: client.put("key", b"value"),
        lambda: list(client.list("")),
        lambda: client.subscribe("key"),
    ]:
        with pytest.raises(coblob.UnavailableError, match=r"this cache-only node has no parent: .*Connection refused"):
            call()


def test_full_parents_name_their_limit(start_cluster):
    cluster = start_cluster(node_count=3, cache_node_count=3, settings={"cache.max_child_count": 1})
    [index] = cluster.add_cache_nodes()
    wait_until(lambda: "cache.max_child_count of 1" in cluster.get_status(index)["wait_reason"], "the refusal")
    cluster.terminate_nodes(3)
    cluster.wait_until_ready()


def test_cache_certificate_opens_neither_etcd_nor_a_replica(cluster, start_daemon):
    def get_etcd_version(index):
        directory = cluster.directory / f"node{index}"
        context = ssl.create_default_context(cafile=directory / "ca.crt")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        with opener.open(cluster.read_description()["etcd"][0]["url"] + "/version", timeout=10) as response:
            return response.read()

    assert b"etcdserver" in get_etcd_version(0)
    with pytest.raises(OSError, match=r"certificate|reset|EOF"):
        get_etcd_version(CHILD)

    settings = read_settings(write_child_config(cluster, {}))
    tls_settings = {key: value for key, value in settings.items() if key.startswith("tls.")}
    assert "has OU=cache" in start_daemon(write_extra_config(cluster, "extra", tls_settings)).wait_for_refusal()
