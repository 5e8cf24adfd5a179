import subprocess
import sys

import pytest

from support.polling import wait_until

WAITING_WORKER = """
import sys, threading
import coblob

client = coblob.connect()
threading.Thread(target=client.put, args=["key", b""], kwargs={"timeout": 600}).start()
for index in range(int(sys.argv[1])):
    threading.Thread(target=client.get, args=[f"key/{index}"], kwargs={"min_version": 1 << 62, "timeout": 600}).start()
"""
# The daemon stops reading a socket that has this many unanswered requests. Reads never take the last slot, so a write
# does. It waits for a third replica, also after its worker's exit.
MAX_PENDING_REQUEST_COUNT = 256


@pytest.mark.parametrize("read_count", [8, 2 * MAX_PENDING_REQUEST_COUNT])
def test_exit_of_a_worker_ends_its_reads(start_cluster, read_count):
    cluster = start_cluster(node_count=3)
    cluster.kill_nodes(2)

    def get_pending_count():
        return cluster.get_status()["pending_operation_count"]

    command = [sys.executable, "-c", WAITING_WORKER, str(read_count)]
    with subprocess.Popen(command, env=cluster.make_environment(0)) as worker:
        try:
            wait_until(lambda: get_pending_count() == min(read_count + 1, MAX_PENDING_REQUEST_COUNT), "pending reads")
        finally:
            worker.kill()
    wait_until(lambda: get_pending_count() == 1, "the end of the reads")
