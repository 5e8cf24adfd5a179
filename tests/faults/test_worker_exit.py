import subprocess
import sys

import pytest

from support.polling import wait_until

WAITING_WORKER = """
import sys, threading
import coblob

client = coblob.connect()
for index in range(int(sys.argv[1])):
    threading.Thread(target=client.get, args=[f"key/{index}"], kwargs={"min_version": 1 << 62, "timeout": 600}).start()
input()
for index in range(int(sys.argv[2])):
    threading.Thread(target=client.put, args=[f"written/{index}", b""], kwargs={"timeout": 600}).start()
"""
# The daemon stops reading a socket that has this many unanswered reads and writes. The writes wait for a third replica,
# also after their worker's exit.
MAX_READ_COUNT = 1024
MAX_WRITE_COUNT = 256


@pytest.mark.parametrize(("read_count", "write_count"), [(8, 1), (MAX_READ_COUNT + 256, MAX_WRITE_COUNT)])
def test_exit_of_a_worker_ends_its_reads(start_cluster, read_count, write_count):
    cluster = start_cluster(node_count=3)
    cluster.kill_nodes(2)

    def get_pending_count():
        return cluster.get_status()["pending_operation_count"]

    command = [sys.executable, "-c", WAITING_WORKER, str(read_count), str(write_count)]
    sent_read_count = min(read_count, MAX_READ_COUNT)
    with subprocess.Popen(command, env=cluster.make_environment(0), stdin=subprocess.PIPE, bufsize=0) as worker:
        try:
            wait_until(lambda: get_pending_count() == sent_read_count, "pending reads")
            worker.stdin.write(b"\n")
            wait_until(lambda: get_pending_count() == sent_read_count + write_count, "pending writes")
        finally:
            worker.kill()
    wait_until(lambda: get_pending_count() == write_count, "the end of the reads")
