"""Upgrades a loaded cluster of release 0.5.0 to the current build."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from test_rolling_upgrade import NODE_COUNT, restart_domain, restart_nodes

from support.commands import BINARY_DIRECTORY, RELEASE_0_5_BINARY_DIRECTORY, require_previous_release, run_command
from support.failure_domains import start_cluster_in_domains
from support.persistence import SETTINGS, kill_and_recover, wait_for_checkpoints

CONNECT_ERRORS = [b"cannot connect", b"the daemon closed the new connection", b"unavailable: the daemon is stopping\n"]

pytestmark = require_previous_release


def run_worker_command(socket, *arguments, **options):
    """Return its output. A new connection fails while the daemon restarts, before any call."""
    command = [RELEASE_0_5_BINARY_DIRECTORY / "coblob", *arguments, "--timeout=60", f"--socket={socket}"]
    while True:
        result = run_command(*command, check=False, **options)
        if result.returncode == 0:
            return result.stdout
        assert any(message in result.stderr for message in CONNECT_ERRORS), result.stderr


def run_calls(name, socket, other_socket, stop):
    """Return the last value, which both the blob and the dataset of this worker have."""
    last_version = last_generation = 0
    for number in itertools.count():
        value = b"%d " % number * (1 + number % 3 * 50_000)
        version = int(run_worker_command(socket, "put", name, "-", "--durable", input=value))
        assert version > last_version and run_worker_command(other_socket, "get", name) == value
        arguments = ["dataset", "commit", name, "--put", "key", "-", "--durable", f"--if-generation={last_generation}"]
        generation = int(run_worker_command(socket, *arguments, input=value))
        assert generation > last_generation
        assert run_worker_command(other_socket, "dataset", "get", name, "key") == value
        last_version, last_generation = version, generation
        if stop.wait(0.05):
            break
    return value


def test_domains_are_upgraded_rolled_back_and_finalized_without_a_failed_call(start_cluster):
    def start_release(**options):
        return start_cluster(RELEASE_0_5_BINARY_DIRECTORY, **options)

    cluster = start_cluster_in_domains(start_release, NODE_COUNT, SETTINGS, memory="256MiB")
    old_child, new_child = cluster.add_cache_nodes(2)
    cluster.wait_until_ready()
    stop = threading.Event()
    pairs = [(0, 1), (2, old_child), (old_child, new_child), (new_child, 4)]
    with ThreadPoolExecutor(len(pairs)) as executor, contextlib.ExitStack() as stack:
        stack.callback(stop.set)
        workers = {
            f"worker{pair[0]}": executor.submit(run_calls, f"worker{pair[0]}", *map(cluster.get_socket, pair), stop)
            for pair in pairs
        }
        restart_nodes(cluster, [new_child], BINARY_DIRECTORY)
        for domain, directory in [(0, BINARY_DIRECTORY), (1, BINARY_DIRECTORY), (1, RELEASE_0_5_BINARY_DIRECTORY)]:
            restart_domain(cluster, domain, directory)
        for domain in (2, 1):
            restart_domain(cluster, domain, BINARY_DIRECTORY)
        assert "cluster version is 7" in cluster.run_cli(0, "upgrade", "finalize", text=True).stdout
        restart_domain(cluster, 0, BINARY_DIRECTORY)
    values = {name: worker.result() for name, worker in workers.items()}

    wait_for_checkpoints(cluster)
    cluster.terminate_nodes(old_child, new_child)
    cluster.binary_directory = BINARY_DIRECTORY
    kill_and_recover(cluster)
    client = cluster.connect(timeout=60)
    for name, value in values.items():
        assert client.get(name) == client.open_dataset(name).get_snapshot().get("key") == value


def test_worker_with_the_current_library_runs_through_an_upgrade_and_a_rollback(start_cluster):
    cluster = start_cluster(RELEASE_0_5_BINARY_DIRECTORY, node_count=4, settings=SETTINGS)
    client = cluster.connect(timeout=60)
    dataset = client.open_dataset("market")
    for generation, directory in enumerate([None, BINARY_DIRECTORY, RELEASE_0_5_BINARY_DIRECTORY], 1):
        if directory:
            restart_nodes(cluster, [0], directory)
        value = bytes([generation]) * 100_000
        client.put("key", value)
        client.sync_writes()
        with dataset.begin_transaction(durable=True) as transaction:
            transaction.put("key", value)
            transaction.upload_values()
        assert transaction.generation == generation
        dataset.collect_garbage()
        assert client.get("key") == dataset.get_snapshot().get("key") == value
