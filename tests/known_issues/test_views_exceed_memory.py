import pytest

from support.daemon import get_peak_mebibytes

MIB = 1 << 20


@pytest.mark.xfail(raises=AssertionError, reason="a view counts against memory.pins only once its value is replaced")
def test_views_of_overwritten_blobs_stay_within_the_memory_limit(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB", settings={"memory.replicas": "200MiB"})
    client = cluster.connect(0, timeout=60)
    keys = [f"key/{index}" for index in range(45)]
    for key in keys:
        client.put(key, bytes(4 * MIB))
    views = client.get_many(keys)
    for key in keys:
        client.put(key, bytes(4 * MIB))
    assert get_peak_mebibytes(cluster, 0) <= 256 + 64, f"with {len(views)} open views"
