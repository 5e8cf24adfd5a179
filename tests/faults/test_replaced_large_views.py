"""Workers copy their views of replaced large values when the daemon needs that memory."""

import os

import pytest

from support.daemon import get_peak_mebibytes
from support.polling import wait_until
from support.views import find_remote_key, replace_large_blob_beside_views

MIB = 1 << 20


def make_model(generation, mebibytes):
    return bytes([generation + 1]) * (mebibytes * MIB)


def get_retained_bytes(cluster):
    return cluster.get_status(0)["memory"]["pins"]["used_bytes"]


def test_earlier_views_leave_room_to_overwrite_a_large_blob(start_cluster):
    cluster, views = replace_large_blob_beside_views(start_cluster, 4 * MIB, timeout=60)
    assert get_peak_mebibytes(cluster, 0) <= 512 + 64
    assert all(view == key.encode().ljust(4 * MIB) for key, view in views.items())


def test_sharer_reads_the_next_version_of_a_viewed_blob(start_cluster):
    cluster = start_cluster(node_count=4, memory="256MiB", settings={"memory.replicas": "200MiB"})
    reader, writer = cluster.connect(0, timeout=30), cluster.connect(1, timeout=60)
    key = find_remote_key(cluster, writer)
    writer.put(key, make_model(0, 160))
    old_model = reader.get(key)
    writer.delete(key)  # The members have no room for two versions.
    writer.put(key, make_model(1, 160))
    assert bytes(reader.get(key)) == make_model(1, 160)
    assert bytes(old_model) == make_model(0, 160)
    assert get_peak_mebibytes(cluster, 0) <= 256 + 64


@pytest.mark.parametrize("is_closed", [False, True])
def test_member_overwrites_a_viewed_blob(start_cluster, is_closed):
    cluster = start_cluster(node_count=3, memory="256MiB")
    reader, writer = cluster.connect(0, timeout=60), cluster.connect(1, timeout=30)
    writer.put("model", make_model(0, 110))
    model = reader.get("model")
    if is_closed:
        reader.close()
    for generation in [1, 2]:
        writer.put("model", make_model(generation, 110))
    assert bytes(model) == make_model(0, 110)
    assert get_peak_mebibytes(cluster, 0) <= 256 + 64

    child_pid = os.fork()
    if child_pid == 0:
        os._exit(0 if bytes(model) == make_model(0, 110) else 1)
    assert os.waitpid(child_pid, 0)[1] == 0
    del model
    wait_until(lambda: get_retained_bytes(cluster) == 0, "the release of the view")
    if is_closed:
        reader = cluster.connect(0, timeout=60)
    # One of these takes the extent of the first version.
    for generation in [3, 4]:
        writer.put("model", make_model(generation, 110))
        assert bytes(reader.get("model")) == make_model(generation, 110)
