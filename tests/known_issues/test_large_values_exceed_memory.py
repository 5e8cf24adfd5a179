import contextlib

import pytest

import coblob
from support.daemon import get_peak_mebibytes


@pytest.mark.xfail(raises=AssertionError, reason="each staging budget admits one value beyond its limit")
def test_large_value_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(node_count=3, memory="64MiB")
    with contextlib.suppress(coblob.OutOfMemoryError):
        cluster.connect(0, timeout=60).put("key", bytes(200 << 20))
    assert get_peak_mebibytes(cluster, 0) <= 64 + 64
