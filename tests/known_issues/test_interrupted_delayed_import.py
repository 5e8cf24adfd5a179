import pytest

from support.delayed_import import KEYS, export_and_delete_blobs, read_expiries, start_delayed_import


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a time to live starts when the owner orders the write")
def test_interrupted_delayed_import_keeps_the_expiry(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    client = cluster.connect(0, timeout=60)
    original_expiries, _ = export_and_delete_blobs(cluster, client, tmp_path / "archive")
    with start_delayed_import(cluster, client, tmp_path / "archive") as process:
        process.kill()
    assert max(expiry - original_expiries[key] for key, expiry in read_expiries(client, KEYS).items()) < 1
