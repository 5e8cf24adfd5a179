"""Three nodes that were cut off since a snapshot of etcd cannot tell that snapshot from the current data."""

import contextlib

import pytest

import coblob
from support.forked_cluster import start_forked_cluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the three nodes take over the shard on the restored etcd"
)
def test_nodes_that_were_cut_off_since_the_snapshot_serve_no_old_value(start_cluster, tmp_path):
    cluster, cut_indices, _ = start_forked_cluster(start_cluster, tmp_path)
    with contextlib.suppress(coblob.UnavailableError, coblob.TimeoutError):
        assert cluster.connect(cut_indices[0]).get("key", timeout=30) == b"new"
