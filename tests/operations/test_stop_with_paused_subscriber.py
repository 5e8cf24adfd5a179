"""Events that a worker does not read do not delay a stop, during which the other workers cannot read."""

import subprocess
import sys
import time

from support.cluster import pause_process

# Together, their events exceed the largest send buffer of the worker's socket.
SUBSCRIPTION_COUNT = 8
FINAL_OPERATION_TIMEOUT = 5
SUBSCRIBER_PROGRAM = f"""
import coblob, sys
client = coblob.connect(sys.argv[1])
subscriptions = [client.subscribe(f"events/{{index}}/") for index in range({SUBSCRIPTION_COUNT})]
print("subscribed", flush=True)
sys.stdin.read()
"""


def test_paused_subscriber_does_not_delay_a_stop(start_cluster):
    cluster = start_cluster(node_count=4, memory="512MiB", settings={"cluster.shard_count": 4})
    command = [sys.executable, "-c", SUBSCRIBER_PROGRAM, cluster.get_socket(0)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as subscriber:
        try:
            assert subscriber.stdout.readline() == b"subscribed\n"
            pause_process(subscriber.pid)
            writer = cluster.connect(1)
            for index in range(800 * SUBSCRIPTION_COUNT):
                writer.put(f"events/{index % SUBSCRIPTION_COUNT}/{index}".ljust(1000, "x"), b"v")
            start_time = time.monotonic()
            cluster.terminate_nodes(0)
            assert time.monotonic() - start_time < FINAL_OPERATION_TIMEOUT
        finally:
            subscriber.kill()
