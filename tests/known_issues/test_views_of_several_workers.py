import pytest

import coblob
from support.views import open_excess_views


@pytest.mark.xfail(
    raises=coblob.ResourceExhaustedError, reason="each worker may reuse the bytes of a closed view that it shared"
)
def test_views_of_several_workers_fail_no_write(start_cluster):
    cluster, keys, _views = open_excess_views(start_cluster, 1 << 20)
    client = cluster.connect(0, timeout=3)
    for key in keys:
        client.put(key, bytes(1 << 20))
