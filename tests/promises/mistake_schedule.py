"""Makes the mistakes of an operator on a local cluster without TLS or network namespaces. None may lose data."""

import contextlib
import tempfile
from pathlib import Path

from fault_schedule import FaultSchedule

from support.daemon_process import DaemonProcess, write_extra_config
from support.etcd import Etcd
from support.polling import wait_until
from support.repair import repair_etcd

MISTAKES = [
    "start_duplicate",
    "replace_paused_node",
    "replace_paused_shard",
    "repair_restored_etcd",
    "repair_erased_etcd",
    "corrupt_record",
    "accept_loss_of_silent_nodes",
    "declare_running_node",
    "restart_with_wrong_clock",
]


class MistakeSchedule(FaultSchedule):
    def __init__(self, *arguments, preload_library):
        super().__init__(*arguments)
        self.preload_library = preload_library

    def start_daemon(self, node):
        return DaemonProcess(write_extra_config(self.cluster, f"node{node}"))

    def get_shard_members(self):
        status = self.cluster.get_status(self.nodes[0])
        names = {node["id"]: node["name"] for node in status["nodes"]}
        return [int(names[member].removeprefix("node")) for member in self.random.choice(status["shards"])["members"]]

    def start_duplicate(self):
        with self.start_daemon(self.nodes[0]) as daemon:
            daemon.wait_for_refusal()
        return []

    def replace_nodes(self, nodes):
        self.cluster.pause_nodes(*nodes)
        with contextlib.ExitStack() as stack:
            daemons = [stack.enter_context(self.start_daemon(node)) for node in nodes]
            for daemon in daemons:
                daemon.wait_until_serving()
            self.hold_fault()
            self.cluster.resume_nodes(*nodes)
            assert [self.cluster.wait_for_exit_code(node) for node in nodes] == [1] * len(nodes)
            for node, daemon in zip(nodes, daemons, strict=True):
                daemon.process.terminate()
                assert daemon.process.wait(timeout=60) == 0
                self.cluster.restart_nodes(node)

    def replace_paused_node(self):
        self.replace_nodes(self.nodes[:1])
        return self.nodes[:1]

    def replace_paused_shard(self):
        self.replace_nodes(self.get_shard_members())
        return self.nodes[:]

    def wait_for_record_problems(self):
        wait_until(lambda: all(self.cluster.get_status(node)["record_problem"] for node in self.nodes), "the problem")

    def repair_etcd(self):
        """Follow docs/operations.md."""
        self.wait_for_record_problems()
        self.hold_fault()
        repair_etcd(self.cluster, self.nodes[0])

    def repair_restored_etcd(self):
        with tempfile.TemporaryDirectory() as directory:
            Etcd(self.cluster).back_up_data(Path(directory, "backup"))
            killed_nodes = self.kill_one()
            self.cluster.wait_until_ready()
            Etcd(self.cluster).restore_data(Path(directory, "backup"))
        self.repair_etcd()
        return killed_nodes

    def repair_erased_etcd(self):
        Etcd(self.cluster).delete_keys()
        self.repair_etcd()
        return []

    def corrupt_record(self):
        etcd = Etcd(self.cluster)
        key = etcd.find_record_key(self.random.choice(["cluster", f"nodes/node{self.nodes[0]}"]))
        value = etcd.read_value(key)
        etcd.put_value(key, value[:-3])
        wait_until(lambda: etcd.read_value(key) == value, "a node to restore the record")
        self.hold_fault()
        return []

    def accept_loss_of_silent_nodes(self):
        members = self.get_shard_members()
        [node, *_] = set(self.nodes) - set(members)
        self.cluster.pause_nodes(*members)
        wait_until(lambda: self.cluster.get_status(node)["awaited_nodes"], "awaited nodes")
        self.hold_fault()
        assert self.cluster.run_cli(node, "accept-data-loss", "--yes", "--timeout=1", check=False).returncode != 0
        self.cluster.resume_nodes(*members)
        return self.nodes[:]

    def declare_running_node(self):
        """The declaration is refused, or applies only to a replaced daemon of that name."""
        self.cluster.run_cli(self.nodes[0], "accept-data-loss", "--yes")
        node_id = self.cluster.get_status(self.nodes[1])["id"]
        self.cluster.run_cli(self.nodes[0], "declare-destroyed", f"node{self.nodes[1]}", "--yes", check=False)
        self.hold_fault()
        assert self.cluster.get_status(self.nodes[1])["id"] == node_id
        return []

    def restart_with_wrong_clock(self):
        """One node loads and then saves its file with a wall clock that is wrong by more than every time to live."""
        environment = self.preload_library.make_wall_clock_environment(self.random.choice([1, -1]) * 864_000)
        for first_environment in (environment, None):
            self.cluster.terminate_nodes(*self.nodes)
            self.cluster.restart_nodes(self.nodes[0], environment=first_environment)
            self.cluster.restart_nodes(*self.nodes[1:])
            self.cluster.wait_until_ready()
            self.hold_fault()
        return self.nodes[:]
