"""A child that has made no call and forks at its descriptor limit never reclaims the pins that it lends."""

import subprocess
import sys
import time

from support.known_issues import KnownIssueError, expect_known_issue

# A child copies its views during the fork if they total at most 64 MiB.
BLOB_COUNT = 30
BLOB_SIZE = 3 << 20
RELEASE_SECONDS = 3

# Each of the three processes prints a line after it has released its views, and exits when standard input closes.
WORKER_PROGRAM = """
import os, resource, sys, coblob
client = coblob.connect(timeout=60)
views = [client.get(f"key/{index}") for index in range(int(sys.argv[1]))]
pid = os.fork()
if pid == 0:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    pid = os.fork()
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
views.clear()
os.write(1, b"released\\n")
os.read(0, 1)
if pid != 0:
    os.waitpid(pid, 0)
os._exit(0)
"""


@expect_known_issue("only the background thread reclaims lent pins, and an idle child has none")
def test_idle_child_releases_its_pins_after_a_fork_at_the_descriptor_limit(start_cluster):
    cluster = start_cluster(node_count=3, memory="900MiB")
    client = cluster.connect(1, timeout=60)
    for index in range(BLOB_COUNT):
        client.put(f"key/{index}", bytes(BLOB_SIZE))
    command = [sys.executable, "-c", WORKER_PROGRAM, str(BLOB_COUNT)]
    environment = cluster.make_environment(0)
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        assert [worker.stdout.readline() for _ in range(3)] == [b"released\n"] * 3
        client.delete_prefix("key/")
        time.sleep(RELEASE_SECONDS)
        pinned_bytes = cluster.get_status(0)["memory"]["pins"]["used_bytes"]
    if pinned_bytes != 0:
        raise KnownIssueError(f"{pinned_bytes} bytes are pinned after the release of all views")
