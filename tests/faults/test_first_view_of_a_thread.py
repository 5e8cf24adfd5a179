MIB = 1 << 20


class ViewLimitExceededError(Exception):
    pass


def test_refreshed_views_stay_within_the_limit(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")
    client = cluster.connect(0, timeout=60)
    keys = [f"key/{index}" for index in range(6)]
    for key in keys:
        client.put(key, bytes(20 * MIB))
        client.get(key)
    views = {}
    for key in keys * 20:
        views[key] = client.get(key)
        pinned_bytes = max(worker["pinned_bytes"] for worker in cluster.get_status(0)["workers"])
        if pinned_bytes > 0.4 * 256 * MIB:
            raise ViewLimitExceededError(f"a worker pins {pinned_bytes} bytes, above the limit and its reserve")
