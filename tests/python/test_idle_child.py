import os
import subprocess
import sys

from support.commands import run_command
from support.polling import wait_until

# A child copies its views during the fork if they total at most 64 MiB.
BLOB_COUNT = 30
BLOB_SIZE = 3 << 20
RELEASE_SECONDS = 3

# Prints whether the child still maps the mirror.
WORKER_PROGRAM = """
import os, signal, sys, time, coblob
client = coblob.connect(timeout=60)
client.put("large", bytes(65 << 20))
client.get("large")
view = client.get("large")
if os.fork() == 0:
    del view
    os.kill(int(sys.argv[1]), signal.SIGKILL)
    time.sleep(2)
    print("coblob-mirror" in open("/proc/self/maps").read(), flush=True)
    os._exit(0)
os.wait()
"""

# Each of the three processes releases its views when the pipe in the second argument closes, and exits when standard
# input closes.
LENDING_PROGRAM = """
import os, resource, sys, coblob
client = coblob.connect(timeout=60)
views = [client.get(f"key/{index}") for index in range(int(sys.argv[1]))]
pid = os.fork()
if pid == 0:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    pid = os.fork()
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
os.write(1, b"forked\\n")
os.read(int(sys.argv[2]), 1)
views.clear()
os.write(1, b"released\\n")
os.read(0, 1)
if pid != 0:
    os.waitpid(pid, 0)
os._exit(0)
"""


def test_idle_child_unmaps_a_dead_daemon_after_releasing_large_views(start_cluster):
    cluster = start_cluster(node_count=3, memory="1GiB")
    command = [sys.executable, "-c", WORKER_PROGRAM, cluster.get_node(0)["pid"]]
    output = run_command(*command, env=cluster.make_environment(0), check=False, text=True).stdout
    is_mirror_mapped = {"True\n": True, "False\n": False}[output]
    assert not is_mirror_mapped


def test_idle_child_releases_its_pins_after_a_fork_at_the_descriptor_limit(start_cluster):
    cluster = start_cluster(node_count=3, memory="900MiB")
    client = cluster.connect(1, timeout=60)
    for index in range(BLOB_COUNT):
        client.put(f"key/{index}", bytes(BLOB_SIZE))

    def get_retained_bytes():
        return cluster.get_status(0)["memory"]["pins"]["used_bytes"]

    read_end, write_end = os.pipe()
    command = [sys.executable, "-c", LENDING_PROGRAM, str(BLOB_COUNT), str(read_end)]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "pass_fds": [read_end]}
    with subprocess.Popen(command, env=cluster.make_environment(0), **options) as worker:
        os.close(read_end)
        with open(write_end, "wb"):
            assert [worker.stdout.readline() for _ in range(3)] == [b"forked\n"] * 3
            client.delete_prefix("key/")
            wait_until(lambda: get_retained_bytes() >= BLOB_COUNT * BLOB_SIZE, "a scan of the pins")
        assert [worker.stdout.readline() for _ in range(3)] == [b"released\n"] * 3
        wait_until(lambda: get_retained_bytes() == 0, "the release of all pins", RELEASE_SECONDS)
