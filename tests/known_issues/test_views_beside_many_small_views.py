import pytest

MIB = 1 << 20
SMALL_VIEW_COUNT = 50_000


class ViewLimitExceededError(Exception):
    pass


@pytest.mark.xfail(raises=ViewLimitExceededError, reason="a false positive of the pin filter admits any value")
def test_many_small_views_do_not_lift_the_limit_on_views(start_cluster):
    cluster = start_cluster(node_count=3, memory="512MiB", settings={"memory.cache": "40MiB", "memory.pins": "4MiB"})
    small_reader, large_reader = cluster.connect(0, timeout=60), cluster.connect(0, timeout=60)
    small_keys = [f"small/{index}" for index in range(SMALL_VIEW_COUNT)]
    for start in range(0, SMALL_VIEW_COUNT, 5000):
        for key in small_keys[start : start + 5000]:
            small_reader.put_async(key, bytes(64))
        small_reader.flush()
    _small_views = small_reader.get_many(small_keys)
    large_keys = [f"large/{index}" for index in range(400)]
    for key in large_keys:
        large_reader.put(key, bytes(MIB // 2))
    for key in large_keys * 3:
        large_reader.get(key)
    cluster.get_status(0)  # It scans the pins.
    _large_views = large_reader.get_many(large_keys)
    pinned_bytes = max(worker["pinned_bytes"] for worker in cluster.get_status(0)["workers"])
    if pinned_bytes > 44 * MIB:
        raise ViewLimitExceededError(f"a worker pins {pinned_bytes} bytes, above memory.cache plus memory.pins")
