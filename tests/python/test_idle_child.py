import sys

from support.commands import run_command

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


def test_idle_child_unmaps_a_dead_daemon_after_releasing_large_views(start_cluster):
    cluster = start_cluster(node_count=3, memory="1GiB")
    command = [sys.executable, "-c", WORKER_PROGRAM, cluster.get_node(0)["pid"]]
    output = run_command(*command, env=cluster.make_environment(0), check=False, text=True).stdout
    is_mirror_mapped = {"True\n": True, "False\n": False}[output]
    assert not is_mirror_mapped
