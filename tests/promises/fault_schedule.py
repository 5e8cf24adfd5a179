"""Injects seeded random faults into a local cluster and logs their intervals."""

import contextlib
import itertools
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from call_history import CACHE_LEASE, OWNERSHIP_LEASE, SECOND, Fault
from promise_checks import DEFAULT_MAX_ROUND_TRIP
from timing_checks import get_max_write_delay

from support.cluster import format_node_options, get_process_state
from support.commands import BINARY_DIRECTORY
from support.polling import wait_until

PROCESS_FAULTS = [
    "kill_one",
    "kill_two",
    "kill_during_recovery",
    "pause_node",
    "pause_daemon",
    "kill_etcd",
    "pause_etcd",
    "kill_without_etcd",
    "terminate_one",
    "terminate_several",
    "terminate_all",
]
NETWORK_FAULTS = ["isolate_node", "isolate_from_peers", "isolate_from_etcd", "cut_links", "cut_links_one_way"]
SLOWDOWNS = ["limit_one_link", "limit_all_links", "drop_packets", "limit_cpu"]

OVERLAPPING_FAULTS = ["kill_during_drain", "kill_during_isolation", "kill_during_rebalancing", "pause_in_sequence"]


def read_clock():
    return time.time_ns() // 1000


class FaultSchedule:
    def __init__(self, cluster, recorders, seed, durations):
        self.cluster = cluster
        self.recorders = recorders
        self.random = random.Random(seed)
        self.durations = durations
        self.nodes = list(range(len(recorders)))
        self.faults = []
        self.delay = 0  # The Fault.delay of the current fault.

    def run_faults(self, kinds):
        """Run each kind once, in random order. Its method returns the nodes on which calls may fail."""
        for kind in self.random.sample(kinds, len(kinds)):
            self.order_nodes()
            start, self.delay = read_clock(), 0
            print(start, kind, self.nodes, flush=True)
            affected_nodes = getattr(self, kind)()
            self.wait_for_recovery()
            self.faults.append(Fault(kind, affected_nodes, start, read_clock(), self.delay))
            time.sleep(min(4, self.random.choice(self.durations)))

    def order_nodes(self):
        """The next fault hits the first nodes."""
        self.random.shuffle(self.nodes)

    def wait_for_recovery(self):
        self.cluster.wait_until_ready()
        for node in self.nodes:
            self.cluster.wait_until_replicated(node)

    def hold_fault(self, max_duration=60):
        time.sleep(min(max_duration, self.random.choice(self.durations) * self.random.uniform(0.9, 1.3)))

    def hold_unreachable(self, nodes):
        start = read_clock()
        self.hold_fault()
        self.faults.append(Fault("unreachable", nodes, start, read_clock()))

    def restart_after_delay(self, node_count):
        self.hold_unreachable(self.nodes[:node_count])
        self.cluster.restart_nodes(*self.nodes[:node_count])
        return self.nodes[:node_count]

    def kill_one(self):
        self.cluster.kill_nodes(self.nodes[0])
        return self.restart_after_delay(1)

    def kill_two(self):
        self.cluster.kill_nodes(*self.nodes[:2])
        return self.restart_after_delay(2)

    def kill_during_recovery(self):
        self.cluster.kill_nodes(self.nodes[0])
        time.sleep(self.random.random() ** 2)
        self.cluster.kill_nodes(self.nodes[1])
        return self.restart_after_delay(2)

    def pause_node(self):
        """The workers resume first, so only the lease deadline protects their reads."""
        node = self.nodes[0]
        self.recorders[node].send_signal(signal.SIGSTOP)
        self.cluster.pause_nodes(node)
        start = read_clock()
        self.hold_fault()
        self.recorders[node].send_signal(signal.SIGCONT)
        time.sleep(0.05)
        self.faults.append(Fault("unreachable", [node], start, read_clock()))
        self.cluster.resume_nodes(node)
        return [node]

    def pause_daemon(self):
        nodes = self.nodes[: self.random.randint(1, 2)]
        self.cluster.pause_nodes(*nodes)
        self.hold_unreachable(nodes)
        self.cluster.resume_nodes(*nodes)
        return nodes

    def kill_etcd(self):
        self.cluster.signal_etcd(signal.SIGKILL)
        stat_path = f"/proc/{self.cluster.read_description()['etcd'][0]['pid']}/stat"
        wait_until(lambda: get_process_state(stat_path) in "XZ", "etcd to exit")
        self.hold_fault()
        self.cluster.restart_etcd()
        return []

    @contextlib.contextmanager
    def suspend_etcd(self):
        self.cluster.signal_etcd(signal.SIGSTOP)
        yield
        self.cluster.signal_etcd(signal.SIGCONT)

    def pause_etcd(self):
        with self.suspend_etcd():
            self.hold_fault()
        return []

    def kill_without_etcd(self):
        with self.suspend_etcd():
            self.cluster.kill_nodes(self.nodes[0])
            self.hold_fault(max_duration=2)  # The shards of that node wait for etcd.
        return self.restart_after_delay(1)

    def pause_without_etcd(self):
        """The shards of the paused node cannot commit the deletes of expired blobs, while the leases on them last."""
        busiest = max(self.cluster.get_status()["nodes"], key=lambda node: node["replica_count"])
        node = int(busiest["name"].removeprefix("node"))
        with self.suspend_etcd():
            self.cluster.pause_nodes(node)
            time.sleep(4)
            self.cluster.resume_nodes(node)
        return [node]

    def terminate_nodes(self, node_count):
        self.cluster.terminate_nodes(*self.nodes[:node_count])
        return self.restart_after_delay(node_count)

    def terminate_one(self):
        return self.terminate_nodes(1)

    def terminate_several(self):
        return self.terminate_nodes(len(self.nodes) - 3)

    def terminate_all(self):
        nodes = self.terminate_nodes(len(self.nodes))
        with ThreadPoolExecutor() as executor:
            early_listing = executor.submit(self.cluster.run_cli, 0, "list", "--timeout=30", "absent/")
            self.wait_for_recovery()
            # All terms have started. Like a write, a listing now waits only for the earlier leases.
            timeout = get_max_write_delay(OWNERSHIP_LEASE + CACHE_LEASE, DEFAULT_MAX_ROUND_TRIP)
            self.cluster.run_cli(0, "list", f"--timeout={timeout / SECOND}", "absent/")
        early_listing.result()
        return nodes

    def isolate_node(self, target="all"):
        self.cluster.isolate_nodes(self.nodes[0], target=target)
        self.hold_unreachable(self.nodes[:1])
        self.cluster.heal_network()
        return self.nodes[:1]

    def isolate_from_peers(self):
        return self.isolate_node("peers")

    def heal_after_delay(self):
        self.hold_fault()
        self.cluster.heal_network()
        return []

    def isolate_from_etcd(self):
        self.cluster.isolate_nodes(self.nodes[0], target="etcd")
        return self.heal_after_delay()

    def cut_links(self, one_way=False):
        for peer in self.nodes[1 : self.random.randint(2, 3)]:
            self.cluster.cut_link(self.nodes[0], peer, one_way)
        return self.heal_after_delay()

    def cut_links_one_way(self):
        return self.cut_links(one_way=True)

    def limit_links(self, nodes):
        options = [f"--mbit-per-second={self.random.choice([10, 20])}"]
        options += [f"--queue-ms={self.random.choice([20, 200, 1000])}"]
        self.cluster.run_dev("limit-bandwidth", *format_node_options(nodes), *options)
        self.heal_after_delay()
        return nodes

    def limit_one_link(self):
        return self.limit_links(self.nodes[:1])

    def limit_all_links(self):
        return self.limit_links(self.nodes[:])

    def drop_packets(self):
        self.cluster.run_dev("drop-packets", f"--node={self.nodes[0]}", f"--percent={self.random.choice([1, 5, 10])}")
        self.heal_after_delay()
        return self.nodes[:1]

    def drop_large_packets(self):
        with self.cluster.drop_large_packets(self.nodes[:1]):
            self.hold_fault()
        return self.nodes[:1]

    def drop_large_packets_on_one_link(self):
        with self.cluster.drop_large_packets(self.nodes[:1], self.nodes[1:2]):
            self.hold_fault()
        return self.nodes[:2]

    def limit_cpu(self):
        self.cluster.run_dev("limit-cpu", f"--node={self.nodes[0]}", f"--cores={self.random.choice([0.02, 0.1])}")
        self.hold_fault()
        self.cluster.run_dev("limit-cpu", f"--node={self.nodes[0]}")
        return self.nodes[:1]

    def kill_during_drain(self):
        os.kill(self.cluster.get_node(self.nodes[0])["pid"], signal.SIGTERM)
        time.sleep(self.random.uniform(0, 0.2))
        self.cluster.kill_nodes(self.nodes[1])
        self.hold_fault()
        self.cluster.kill_nodes(self.nodes[0])
        return self.restart_after_delay(2)

    def kill_during_isolation(self):
        self.cluster.isolate_nodes(self.nodes[1], target="peers")
        time.sleep(self.random.uniform(0, 0.5))
        self.kill_one()
        self.heal_after_delay()
        return self.nodes[:2]

    def kill_during_rebalancing(self):
        first_nodes = self.kill_one()
        time.sleep(self.random.uniform(3, 3.5))  # protocol.rebalance_delay
        self.random.shuffle(self.nodes)
        self.cluster.wait_until_replicated(self.nodes[0])
        return first_nodes + self.kill_one()

    def pause_in_sequence(self):
        for node in self.nodes[:3]:
            self.cluster.pause_nodes(node)
            time.sleep(self.random.uniform(0.2, 0.9))
            self.cluster.resume_nodes(node)
        return self.nodes[:3]


class CacheNodeSchedule(FaultSchedule):
    """Injects each kind of fault into a cache-only node, and then into a parent."""

    def __init__(self, *arguments, storage_node_count, **options):
        super().__init__(*arguments, **options)
        self.children = self.nodes[storage_node_count:]
        self.targets_parent = False
        self.parents = {}

    def run_faults(self, kinds):
        for self.targets_parent, kind in itertools.product([False, True], kinds):
            super().run_faults([kind])
            fault = self.faults[-1]
            # The writes of a child end as outcome_unknown if its parent fails, but not if it drains.
            if not kind.startswith("terminate"):
                children = [child for child, parent in self.parents.items() if parent in fault.nodes]
                self.faults[-1] = fault._replace(nodes=fault.nodes + children)

    def order_nodes(self):
        self.random.shuffle(self.nodes)
        self.parents = {child: self.cluster.get_parent_index(child) for child in self.children}
        targets = self.parents.values() if self.targets_parent else self.children
        self.nodes.sort(key=lambda node: node not in targets)


@contextlib.contextmanager
def run_delay_emulator(cluster):
    """Yield a function that sets the extra round-trip time of a node, in milliseconds."""
    command = [BINARY_DIRECTORY / "delay_packets", cluster.directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        yield lambda node, delay_ms: print(node, delay_ms, file=process.stdin, flush=True)
    assert process.returncode == 0


class DelaySchedule(FaultSchedule):
    def __init__(self, *arguments, set_delay, delays_ms, **options):
        super().__init__(*arguments, **options)
        self.set_delay = set_delay
        self.delays_ms = itertools.cycle(delays_ms)

    def delay_node(self):
        delay_ms = next(self.delays_ms)
        self.delay = delay_ms * 1000
        self.set_delay(self.nodes[0], delay_ms)
        self.hold_fault()
        self.set_delay(self.nodes[0], 0)
        time.sleep(2)  # Delayed packets are still in flight.
        return self.nodes[:1]

    def delay_node_and_pause_another(self):
        self.set_delay(self.nodes[1], 400)
        self.pause_node()
        self.set_delay(self.nodes[1], 0)
        time.sleep(0.4)
        return self.nodes[:2]
