import contextlib
import ctypes
import ipaddress
import itertools
import json
import os
import signal
import time
from pathlib import Path

from support.commands import BINARY_DIRECTORY, run_command
from support.polling import wait_until

PR_SET_CHILD_SUBREAPER = 36
UNAVAILABLE_EXIT_CODE = 13
# An empty entry follows the last entry of the record log within 1 s.
EMPTY_ENTRY_SECONDS = 1.5


def format_node_options(indices):
    return [f"--node={index}" for index in indices]


def get_process_state(stat_path):
    """Return the state letter in a stat file of /proc, or "X" if the process or thread does not exist."""
    try:
        return Path(stat_path).read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return "X"


def find_descriptor(pid, target_text):
    """Return the path in /proc of a descriptor whose target contains target_text, or None."""
    for path in Path(f"/proc/{pid}/fd").iterdir():
        # The process may have closed the descriptor since the listing.
        with contextlib.suppress(FileNotFoundError):
            if target_text in os.readlink(path):
                return path
    return None


def pause_process(pid):
    """Send SIGSTOP and return when no thread of the process runs."""
    os.kill(pid, signal.SIGSTOP)
    wait_until(
        lambda: all(get_process_state(path) in "TX" for path in Path(f"/proc/{pid}/task").glob("*/stat")),
        f"process {pid} to stop",
        interval=0.001,
    )


@contextlib.contextmanager
def adopt_orphans():
    """Become the parent of the processes that a command in the block leaves running."""
    prctl = ctypes.CDLL(None).prctl
    prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    try:
        yield
    finally:
        prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(0))


class Cluster:
    """A cluster of real processes, controlled through `coblob dev`. Methods identify nodes by index."""

    def __init__(self, directory, binary_directory=BINARY_DIRECTORY):
        self.directory = Path(directory)
        self.binary_directory = binary_directory
        self._adopted_pids = set()
        self._clients = []

    def start(
        self,
        node_count=5,
        memory="128MiB",
        settings=None,
        etcd_member_count=1,
        tls=False,
        namespaces=False,
        cache_node_count=0,
    ):
        """Return when all nodes are ready. settings maps "SECTION.KEY" to a value; network faults need namespaces."""
        options = [f"--nodes={node_count}", f"--memory={memory}", f"--etcd-members={etcd_member_count}"]
        options += [f"--set={key}={json.dumps(value)}" for key, value in (settings or {}).items()]
        if cache_node_count:
            options.append(f"--cache-nodes={cache_node_count}")
        if tls:
            options.append("--tls")
        if namespaces:
            options.append("--network-namespaces")
        self._launch_processes("up", "--detach", f"--owner-pid={os.getpid()}", *options)

    def destroy(self):
        for client in self._clients:
            with contextlib.suppress(Exception):  # The failure of a write that the test has abandoned.
                client.close(timeout=0)
        if (self.directory / "cluster.json").exists():
            self.run_dev("down")
        while self._adopted_pids:
            with contextlib.suppress(ChildProcessError):
                os.waitpid(self._adopted_pids.pop(), os.WNOHANG)

    def run_dev(self, command, *arguments, **options):
        executable = self.binary_directory / "coblob"
        return run_command(executable, "dev", command, f"--dir={self.directory}", *arguments, text=True, **options)

    def _launch_processes(self, *arguments, **options):
        with adopt_orphans():
            result = self.run_dev(*arguments, **options)
        description = self.read_description()
        self._adopted_pids |= {process["pid"] for process in [*description["nodes"], *description["etcd"]]}
        self._adopted_pids.add(description["watchdog"]["pid"])
        return result

    def run_cli(self, index, *arguments, **options):
        """Run a client command, such as ("get", "key"), on a node. options are those of run_command."""
        self._wait_for_socket(index)
        return run_command(self.binary_directory / "coblob", *arguments, env=self.make_environment(index), **options)

    def make_environment(self, index):
        return {**os.environ, "COBLOB_SOCKET": self.get_socket(index)}

    def connect(self, index=0, **options):
        """Return a coblob.Client of a node. destroy closes it."""
        import coblob  # Tests that use only the command line run without the Python package.

        self._wait_for_socket(index)
        try:
            client = coblob.connect(self.get_socket(index), **options)
        except coblob.UnavailableError:  # The daemon may just have replaced its incarnation.
            self._wait_for_socket(index)
            client = coblob.connect(self.get_socket(index), **options)
        self._clients.append(client)
        return client

    def _wait_for_socket(self, index):
        """A daemon that replaces its incarnation, as after a repair of etcd, briefly has no socket."""
        node = self.get_node(index)
        deadline = time.monotonic() + 10
        while not os.path.exists(node["socket"]) and time.monotonic() < deadline:
            if get_process_state(f"/proc/{node['pid']}/stat") in "XZT":
                return
            time.sleep(0.01)

    def read_description(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def get_node(self, index):
        return self.read_description()["nodes"][index]

    def get_socket(self, index):
        return self.get_node(index)["socket"]

    def get_running_indices(self):
        """Return the indices of the nodes that have not exited, paused nodes included."""
        nodes = self.read_description()["nodes"]
        return [node["index"] for node in nodes if get_process_state(f"/proc/{node['pid']}/stat") not in "XZ"]

    def wait_for_exit_code(self, index, timeout=30.0):
        """Wait until the node has exited, and return its exit code or the negated number of the fatal signal."""
        options = os.WEXITED | os.WNOHANG | os.WNOWAIT
        pid = self.get_node(index)["pid"]
        result = wait_until(lambda: os.waitid(os.P_PID, pid, options), f"node {index} to exit", timeout)
        return result.si_status if result.si_code == os.CLD_EXITED else -result.si_status

    def get_status(self, index=0):
        result = self.run_cli(index, "status", "--json", check=False)
        if result.returncode == UNAVAILABLE_EXIT_CODE:  # The daemon may just have replaced its incarnation.
            result = self.run_cli(index, "status", "--json", check=False)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def fetch_page(self, index, path):
        return self.run_dev("fetch", f"--node={index}", path).stdout

    def read_log(self, index):
        return Path(self.get_node(index)["log"]).read_text(errors="replace")

    def kill_nodes(self, *indices):
        """Send SIGKILL and wait until the nodes have exited."""
        self.run_dev("stop", "--kill", *format_node_options(indices))

    def terminate_nodes(self, *indices):
        """Send SIGTERM and wait until the nodes have drained and exited."""
        self.run_dev("stop", *format_node_options(indices))

    def restart_nodes(self, *indices, environment=None):
        """Start nodes that have exited, with additional variables, and wait until their sockets accept connections."""
        self._launch_processes("restart", *format_node_options(indices), env=os.environ | (environment or {}))

    def select_daemon(self, binary_directory):
        """Make restart_nodes and add_nodes start the coblobd in binary_directory."""
        description = self.read_description()
        description["options"]["binary_directory"] = str(binary_directory)
        (self.directory / "cluster.json").write_text(json.dumps(description))

    def add_nodes(self, node_count=1):
        return [int(index) for index in self._launch_processes("add", f"--nodes={node_count}").stdout.split()]

    def add_cache_nodes(self, node_count=1):
        return [int(index) for index in self._launch_processes("add", f"--cache-nodes={node_count}").stdout.split()]

    def get_parent_index(self, index):
        """Return the index of the parent of a cache-only node, or None."""
        parent = self.get_status(index)["parent"]
        return parent and int(parent["name"].removeprefix("node"))

    def pause_nodes(self, *indices):
        for index in indices:
            pause_process(self.get_node(index)["pid"])

    def resume_nodes(self, *indices):
        for index in indices:
            os.kill(self.get_node(index)["pid"], signal.SIGCONT)

    def signal_etcd(self, signal_number, index=0):
        os.kill(self.read_description()["etcd"][index]["pid"], signal_number)

    def restart_etcd(self, index=0):
        self._launch_processes("restart", f"--etcd={index}")

    def isolate_nodes(self, *indices, target="all"):
        """Drop the packets between the nodes and target, which is "all", "peers" or "etcd"."""
        self.run_dev("isolate", f"--from={target}", *format_node_options(indices))

    def cut_link(self, source_index, destination_index, one_way=False):
        self.run_dev("cut", source_index, destination_index, *(["--one-way"] if one_way else []))

    def partition_nodes(self, first_indices, second_indices):
        """Cut every link between the two groups. Both still reach etcd."""
        for first_index, second_index in itertools.product(first_indices, second_indices):
            self.cut_link(first_index, second_index)

    @contextlib.contextmanager
    def _filter_packets(self, indices, other_indices, statement):
        """Apply an nft statement to the packets between the nodes and other_indices, or all other nodes if None."""
        network = self.read_description()["network"]
        assert network["has_namespaces"]
        command = [
            "ip",
            "netns",
            "exec",
            f"coblob-{network['base_address']:x}-{network['base_port']}",
            "nft",
            "--file",
            "-",
        ]

        def format_hosts(nodes):
            return "{ " + ", ".join(str(ipaddress.IPv4Address(network["base_address"] + 1 + n)) for n in nodes) + " }"

        hosts = format_hosts(indices)
        other_hosts = f"!= {hosts}" if other_indices is None else format_hosts(other_indices)
        rules = f"""table ip firewall {{
          chain between_nodes {{
            type filter hook forward priority 0
            ip saddr {hosts} ip daddr {other_hosts} {statement}
            ip saddr {other_hosts} ip daddr {hosts} {statement}
          }}
        }}"""
        run_command(*command, input=rules, text=True)
        yield
        run_command(*command, input="delete table ip firewall", text=True)

    def reject_connections(self, indices):
        """Reset all TCP connections between the nodes and the other nodes, as a firewall does. All still reach etcd."""
        return self._filter_packets(indices, None, "reject with tcp reset")

    def drop_large_packets(self, indices, other_indices=None, max_size=1500):
        """Drop the packets above max_size bytes without an ICMP error, as a switch with a lower MTU does."""
        return self._filter_packets(indices, other_indices, f"meta length > {max_size} drop")

    def heal_network(self):
        self.run_dev("heal")

    def create_cluster(self, index=0):
        self.run_cli(index, "create", "--timeout=60")

    def wait_until_ready(self):
        self.run_dev("wait")

    def wait_until_replicated(self, index=0, timeout=60.0):
        """Wait until the node reports three copies of every shard, which it also does before it detects a fault."""

        def is_replicated():
            status = self.get_status(index)
            return status["under_replicated_shard_count"] == 0 and status["lost_shard_count"] == 0

        wait_until(is_replicated, f"node {index} to report full replication", timeout)

    def wait_for_voter_count(self, voter_count, index=0):
        """Also wait for the empty entry after the change. Until then, a restarted cluster needs the former voters."""

        def is_stable():
            quorum = self.get_status(index)["quorum"]
            if quorum["voter_count"] != voter_count or quorum["effective_index"] != quorum["newest_index"]:
                return False
            time.sleep(EMPTY_ENTRY_SECONDS)
            return self.get_status(index)["quorum"] == quorum

        wait_until(is_stable, f"{voter_count} voters")

    def format_log_tails(self, line_count=30):
        lines = []
        for path in sorted(self.directory.glob("*/*.log")):
            lines += [f"==> {path} <==", *path.read_text(errors="replace").splitlines()[-line_count:]]
        return "\n".join(lines)
