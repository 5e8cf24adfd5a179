import pytest

import coblob

MIB = 1 << 20


@pytest.mark.xfail(raises=coblob.ResourceExhaustedError, reason="an open view cannot be revoked for a larger value")
def test_earlier_views_leave_room_to_overwrite_a_large_blob(start_cluster):
    cluster = start_cluster(node_count=3, memory="512MiB")
    client = cluster.connect(0, timeout=60)
    keys = [f"key/{index}" for index in range(43)]
    for key in keys:
        client.put(key, bytes(4 * MIB))
    _views = client.get_many(keys)
    for key in keys:
        client.delete(key)
    for key in ["large", "other"]:
        client.put(key, bytes(136 * MIB))
    client.put("large", bytes(136 * MIB), timeout=3)
