"""Injects faults into a cluster with cache-only nodes, gateways and persistence."""

import json
import signal
import time

from fault_schedule import FaultSchedule

from support.daemon import get_saved_file, send_signal, wait_for_exit

RESTART_FAULTS = [
    "terminate_for_restart",
    "terminate_two_for_restart",
    "kill_during_restart",
    "kill_during_save",
    "kill_during_return",
    "terminate_and_delete_saved_file",
]
LARGE_PACKET_FAULTS = ["drop_large_packets", "drop_large_packets_on_one_link"]
# They can also hit a cache-only node.
SINGLE_NODE_FAULTS = {"kill_one", "pause_node", "terminate_one", "isolate_node", "drop_large_packets"}


class ProcessGroup(list):
    def send_signal(self, signal_number):
        for process in self:
            process.send_signal(signal_number)


class CombinedSchedule(FaultSchedule):
    def __init__(self, cluster, workers, gateways, storage_node_count, set_delay, seed, durations):
        """workers has the processes of each node, and gateways maps node indices to a Gateway."""
        super().__init__(cluster, [ProcessGroup(processes) for processes in workers], seed, durations)
        self.gateways = gateways
        self.set_delay = set_delay
        self.storage_nodes, self.children = self.nodes[:storage_node_count], self.nodes[storage_node_count:]
        self.kind = None

    def run_faults(self, kinds):
        for kind in self.random.sample(kinds, len(kinds)):
            self.kind = kind
            super().run_faults([kind])
            fault = self.faults[-1]
            # A child can move to a parent that fails next. Its calls survive only the planned stop of a parent.
            if kind not in ("terminate_one", "terminate_for_restart") and set(fault.nodes) - set(self.children):
                self.faults[-1] = fault._replace(nodes=fault.nodes + self.children)

    def order_nodes(self):
        self.nodes = self.random.sample(self.storage_nodes, len(self.storage_nodes))
        if self.kind in SINGLE_NODE_FAULTS and self.random.random() < 0.25:
            self.nodes.insert(0, self.random.choice(self.children))

    def wait_for_recovery(self):
        self.cluster.wait_until_ready()
        for node in self.storage_nodes:
            self.cluster.wait_until_replicated(node)

    def kill_gateway(self):
        gateway = self.random.choice(list(self.gateways.values()))
        gateway.process.kill()
        gateway.process.wait()
        self.hold_fault()
        gateway.start()
        return []

    def stop_for_restart(self, nodes):
        for node in nodes:
            send_signal(self.cluster, node, signal.SIGUSR2)
        for node in nodes:
            wait_for_exit(self.cluster, node)

    def terminate_for_restart(self):
        self.stop_for_restart(self.nodes[:1])
        return self.restart_after_delay(1)

    def terminate_two_for_restart(self):
        self.stop_for_restart(self.nodes[:2])
        return self.restart_after_delay(2)

    def terminate_and_delete_saved_file(self):
        self.stop_for_restart(self.nodes[:1])
        get_saved_file(self.cluster, self.nodes[0]).unlink(missing_ok=True)
        self.cluster.kill_nodes(self.nodes[1])
        return self.restart_after_delay(2)

    def kill_during_restart(self):
        self.stop_for_restart(self.nodes[:1])
        self.cluster.kill_nodes(self.nodes[1])
        return self.restart_after_delay(2)

    def kill_during_save(self):
        send_signal(self.cluster, self.nodes[0], signal.SIGUSR2)
        time.sleep(self.random.uniform(0, 0.3))
        self.cluster.kill_nodes(self.nodes[0])
        return self.restart_after_delay(1)

    def kill_during_return(self):
        """The source or the target of the backfill crashes while the target has its retired replicas."""
        self.terminate_for_restart()
        time.sleep(self.random.uniform(0, 0.5))
        nodes = self.nodes[: self.random.randint(1, 2)][-1:]
        self.cluster.kill_nodes(*nodes)
        self.hold_fault()
        self.cluster.restart_nodes(*nodes)
        return self.nodes[:2]

    def order_members_first(self, key):
        """Move the owner of key to the front of nodes, and its backups behind it."""
        location = json.loads(self.cluster.run_cli(self.nodes[0], "locate", key, "--json").stdout)
        self.nodes.sort(key=lambda node: (f"node{node}" != location["owner"], f"node{node}" not in location["backups"]))

    def delay_backups_and_kill_owner(self):
        """The owner replaces its slow backups, and crashes before or during that."""
        self.order_members_first("promises/register/0")
        for node in self.nodes[1:3]:
            self.set_delay(node, 400)
        time.sleep(self.random.uniform(1, 5))
        self.cluster.kill_nodes(self.nodes[0])
        self.hold_unreachable(self.nodes[:1])
        for node in self.nodes[1:3]:
            self.set_delay(node, 0)
        self.cluster.restart_nodes(self.nodes[0])
        return self.nodes[:3]

    def pause_relay_after_takeover(self):
        """The new owner of a key that all nodes cache uses relays, and one node pauses in that second."""
        self.order_members_first("promises/broadcast/0")
        self.cluster.kill_nodes(self.nodes[0])
        time.sleep(self.random.uniform(0.5, 1.5))
        self.cluster.pause_nodes(self.nodes[-1])
        self.hold_unreachable(self.nodes[-1:])
        self.cluster.resume_nodes(self.nodes[-1])
        self.cluster.restart_nodes(self.nodes[0])
        return [self.nodes[0], self.nodes[-1]]
