"""Runs a mixed workload on one node and records every call. Needs only the coblob package.

The output is gzip-compressed JSON lines: a header, one array per Call, and a trailer. SIGTERM ends the run early.
"""

import argparse
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cache_workload import CacheWorkload
from policy_workload import create_policy_workloads
from subscription_workload import SubscriptionWorkload
from workload import RecordingClient, RecordWriter, Workload

MIXED_CLIENT_COUNT = 6


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", required=True)
    parser.add_argument("--node", type=int, required=True)
    parser.add_argument("--duration", type=float, required=True, help="seconds, followed by a read-back")
    parser.add_argument("--output", required=True)
    parser.add_argument("--prefix", default="promises/", help="equal on all nodes, and unused by earlier runs")
    parser.add_argument("--rate", type=float, default=900, help="recorded calls per second")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--extended", action="store_true", help="add asyncio, stat, array sets, bursts and exports")
    parser.add_argument("--policies", action="store_true", help="add set_ttl, quotas and evictions; needs root")
    parser.add_argument("--durable", action="store_true", help="make some writes of --policies durable")
    parser.add_argument("--scratch-rate", type=float, default=0, help="evictable MiB per second, with --policies")
    parser.add_argument("--coblob", default="coblob", help="the command that --extended runs")
    parser.add_argument("--import-socket", help="a node of another cluster, into which the last exports are imported")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    stop_event = threading.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: stop_event.set())
    writer = RecordWriter(arguments.output, arguments.node)
    roles = [
        (Workload, Workload.run_polling_step, arguments.rate * 0.4),
        (Workload, Workload.run_waiting_step, arguments.rate * 0.05),
        *[(Workload, Workload.run_mixed_step, arguments.rate * 0.55 / MIXED_CLIENT_COUNT)] * MIXED_CLIENT_COUNT,
        (SubscriptionWorkload, SubscriptionWorkload.run_subscribing_step, arguments.rate * 0.2),
        (SubscriptionWorkload, SubscriptionWorkload.run_persistent_step, arguments.rate * 0.5),
        (Workload, Workload.run_closing_step, arguments.rate * 0.01),
        (CacheWorkload, CacheWorkload.run_rotating_step, arguments.rate * 0.05),
        (CacheWorkload, CacheWorkload.run_constant_step, 50),
        (CacheWorkload, CacheWorkload.run_expiring_step, 10),
        (CacheWorkload, CacheWorkload.run_refilled_step, 50),
        (CacheWorkload, CacheWorkload.run_replacing_step, arguments.rate * 0.005),
    ]
    workloads = []
    for index, (workload_class, run_step, line_rate) in enumerate(roles):
        client = RecordingClient(index, writer, arguments)
        workloads.append((workload_class(client, f"{arguments.seed}/{arguments.node}/{index}"), run_step, line_rate))
    if arguments.extended:
        from extended_workload import create_extended_workloads  # It needs NumPy.

        workloads += create_extended_workloads(len(workloads), writer, arguments)
    if arguments.policies:
        workloads += create_policy_workloads(len(workloads), writer, arguments)
    print("recording", flush=True)
    with ThreadPoolExecutor(len(workloads)) as executor:
        futures = [executor.submit(workload.run_steps, *role, stop_event) for workload, *role in workloads]
        while writer.read_clock() < arguments.duration * 1e6 and not stop_event.is_set():
            time.sleep(0.5)
            writer.flush()
        stop_event.set()
    for future in futures:
        future.result()
    writer.close(sum(workload.client.call_count for workload, _, _ in workloads))


if __name__ == "__main__":
    main()
