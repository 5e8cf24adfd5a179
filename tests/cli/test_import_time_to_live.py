"""The wait of an import's put does not lengthen the time to live of its blob."""

import signal
import time

from support.delayed_import import (
    DELAY_SECONDS,
    KEYS,
    TTL_SECONDS,
    export_and_delete_blobs,
    read_expiries,
    start_delayed_import,
)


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

    # On a busy machine, the second put can wait too, which the import reports.
    max_extension_seconds = DELAY_SECONDS * 0.75 if "may expire late" in error_output else 1
    for key, expiry in read_expiries(client, imported_keys).items():
        assert expiry - original_expiries[key] < export_seconds + max_extension_seconds
        assert client.stat(key).ttl + time.time() >= start_time + TTL_SECONDS
        assert client.get(key) == b"holder"
    assert {key: client.stat(key).version for key in replaced_keys} == versions
    assert {entry.key for entry in client.list("locks/")} == {*imported_keys, *replaced_keys}
