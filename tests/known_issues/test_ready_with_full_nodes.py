import pytest

import coblob

VALUE = bytes(100_000)
MAX_BLOB_COUNT = 1000


def fill_cluster(client):
    for index in range(MAX_BLOB_COUNT):
        client.put(f"blob/{index}", VALUE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="readiness does not consider the free replica memory")
def test_ready_fails_while_puts_give_out_of_memory(start_cluster):
    cluster = start_cluster(node_count=3, memory="32MiB")
    with pytest.raises(coblob.OutOfMemoryError):
        fill_cluster(cluster.connect(0, timeout=60))
    error = cluster.run_dev("fetch", "--node=0", "/ready", check=False).stderr
    assert "memory" in error
