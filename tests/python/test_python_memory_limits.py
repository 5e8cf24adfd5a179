"""Views beyond memory.pins, and workers with a limited address space."""

import os
import sys

import numpy
import pytest

from support.commands import run_command
from support.daemon import wait_for_log
from support.polling import wait_until

MEBIBYTE = 1 << 20

# The arguments are the socket, the MiB by which the address space may grow, and the MiB of each value.
LIMITED_WORKER_SOURCE = """
import mmap, resource, sys
import coblob

values = [bytes([size]) * (size << 20) for size in map(int, sys.argv[3:])]
limit = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE + (int(sys.argv[2]) << 20)
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
with coblob.connect(sys.argv[1], timeout=60) as client:
    for value in values:
        client.put("limited", value)
        assert client.get("limited") == value
"""


def run_limited_worker(cluster, *arguments, **options):
    return run_command(sys.executable, "-c", LIMITED_WORKER_SOURCE, cluster.get_socket(0), *arguments, **options)


@pytest.mark.parametrize("total_mebibytes", [256, 1024])
def test_address_space_is_proportional_to_the_node(start_cluster, total_mebibytes):
    cluster = start_cluster(node_count=3, memory=f"{total_mebibytes}MiB")
    run_limited_worker(cluster, total_mebibytes + 200, 1, 10, 20, 30, 40, 50, 60, 5)


def test_exhausted_address_space_names_the_limit(shared_cluster):
    for arguments in [(100,), (256 + 60, 100)]:
        error = run_limited_worker(shared_cluster, *arguments, check=False, text=True).stderr.splitlines()[-1]
        assert "OutOfMemoryError" in error
        assert "RLIMIT_AS" in error


def test_views_are_copied_only_beyond_the_borrowed_memory(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")
    client = cluster.connect(0, timeout=60)

    def replace_model(open_view_count):
        client.put("model", bytes(20 * MEBIBYTE))
        retained_bytes = open_view_count * 20 * MEBIBYTE
        wait_until(lambda: cluster.get_status()["memory"]["pins"]["used_bytes"] == retained_bytes, "a scan of the pins")
        return numpy.frombuffer(client.get("model"), "u1")

    def is_shared(array):
        return numpy.shares_memory(array, numpy.frombuffer(client.get("model"), "u1"))

    model = replace_model(0)
    for _ in range(3):
        model = replace_model(1)
        assert is_shared(model)
    assert cluster.get_status()["mirror"]["private_copy_count"] == 0

    models = [replace_model(count) for count in range(1, 5)]
    assert not is_shared(models[-1])
    assert cluster.get_status()["mirror"]["private_copy_count"] >= 2
    assert "\ncoblob_private_copies_total " in cluster.fetch_page(0, "/metrics")
    wait_for_log(cluster, 0, f"warning: the open views of worker process {os.getpid()}")
