"""The wait of an import's put does not lengthen the time to live of its blob."""

import os
import signal
import threading
import time

import pytest

import coblob
from support.delayed_import import (
    KEYS,
    TTL_SECONDS,
    export_and_delete_blobs,
    read_expiries,
    start_delayed_import,
)

NO_FAILOVER_SETTINGS = {
    "cluster.cache_lease": "61s",
    "cluster.ownership_lease": "61s",
    "protocol.suspicion_timeout": "60s",
}


def test_delayed_import_keeps_the_expiry_and_later_writes(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    client = cluster.connect(0, timeout=60)
    start_time = time.time()
    original_expiries, export_seconds = export_and_delete_blobs(cluster, client, tmp_path / "archive")
    imported_keys, replaced_keys, deleted_keys = KEYS[:10], KEYS[10:15], KEYS[15:]

    with start_delayed_import(cluster, client, tmp_path / "archive") as process:
        versions = {key: client.put(key, b"new holder", ttl=10_000) for key in replaced_keys}
        for key in deleted_keys:
            client.delete(key)
        process.send_signal(signal.SIGCONT)
        error_output = process.communicate(timeout=120)[1]
        assert process.returncode == 0, error_output

    for key, expiry in read_expiries(client, imported_keys).items():
        assert expiry - original_expiries[key] < export_seconds + 1
        assert client.stat(key).ttl + time.time() >= start_time + TTL_SECONDS
        assert client.get(key) == b"holder"
    assert {key: client.stat(key).version for key in replaced_keys} == versions
    assert {entry.key for entry in client.list("locks/")} == {*imported_keys, *replaced_keys}


@pytest.mark.parametrize("settings", [{}, NO_FAILOVER_SETTINGS], ids=["default", "no_failover"])
def test_interrupted_delayed_import_keeps_the_expiry(start_cluster, tmp_path, settings):
    cluster = start_cluster(node_count=3, settings=settings)
    client = cluster.connect(0, timeout=60)
    original_expiries, _ = export_and_delete_blobs(cluster, client, tmp_path / "archive")
    with start_delayed_import(cluster, client, tmp_path / "archive") as process:
        process.kill()
    assert max(expiry - original_expiries[key] for key, expiry in read_expiries(client, KEYS).items()) < 1


def test_failed_import_keeps_the_expiries(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=NO_FAILOVER_SETTINGS)
    client = cluster.connect(0, timeout=60)
    client.put("oversized", bytes(4 << 20))
    original_expiries, export_seconds = export_and_delete_blobs(cluster, client, tmp_path / "archive")
    client.delete("oversized")
    with pytest.raises(coblob.OutOfMemoryError):
        for index in range(1000):
            client.put(f"filler/{index}", bytes(1 << 20))
    client.delete("filler/0")

    with start_delayed_import(cluster, client, tmp_path / "archive") as process:
        process.send_signal(signal.SIGCONT)
        error_output = process.communicate(timeout=120)[1]
        assert process.returncode != 0 and 'cannot store key "oversized"' in error_output, error_output

    for key, expiry in read_expiries(client, KEYS).items():
        assert expiry - original_expiries[key] < export_seconds + 1


def test_import_keeps_the_expiries_while_its_pipe_stalls(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    client = cluster.connect(0, timeout=60)
    for index in range(2):
        client.put(f"padding/{index}", bytes(4 << 20))  # The first one completes the batch of KEYS.
    original_expiries, export_seconds = export_and_delete_blobs(cluster, client, tmp_path / "archive")
    os.mkfifo(tmp_path / "pipe")
    with open(tmp_path / "pipe", "r+b", buffering=0) as pipe:
        archive_prefix = (tmp_path / "archive").read_bytes()[: 5 << 20]
        threading.Thread(target=pipe.write, args=(archive_prefix,), daemon=True).start()
        with start_delayed_import(cluster, client, tmp_path / "pipe"):
            for key, expiry in read_expiries(client, KEYS).items():
                assert expiry - original_expiries[key] < export_seconds + 1
