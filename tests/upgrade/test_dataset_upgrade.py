"""Workers of release 0.5.0 and of the current build share datasets during a rolling upgrade."""

import signal

import pytest

import coblob
from support.commands import BINARY_DIRECTORY, RELEASE_0_5_BINARY_DIRECTORY, require_previous_release, run_command
from support.daemon import send_signal, wait_for_exit
from support.polling import wait_until

pytestmark = require_previous_release

CACHE_NODE = 3
# Their heads have different owners.
NAMES = [f"market{index}" for index in range(8)]


def run_previous_cli(cluster, *arguments, **options):
    command = [RELEASE_0_5_BINARY_DIRECTORY / "coblob", *arguments]
    return run_command(*command, env=cluster.make_environment(2), **options).stdout


def commit_with_previous_cli(cluster, name, value):
    return int(run_previous_cli(cluster, "dataset", "commit", name, "--put", "usd", "-", input=value))


def commit_value(dataset, value):
    with dataset.begin_transaction() as transaction:
        transaction.put("usd", value)
    return transaction.generation


def upgrade_node(cluster, index):
    send_signal(cluster, index, signal.SIGUSR2)
    wait_for_exit(cluster, index)
    cluster.select_daemon(BINARY_DIRECTORY)
    cluster.restart_nodes(index)
    cluster.wait_until_ready()


def check_shared_dataset(cluster, client, name):
    dataset = client.open_dataset(name, retained_generation_count=1, collection_interval=0.01)
    generation = commit_with_previous_cli(cluster, name, bytes(12345))
    assert commit_value(dataset, b"new") == generation + 1
    assert run_previous_cli(cluster, "dataset", "get", name, "usd") == b"new"

    def is_collected():
        commit_value(dataset, b"new")
        return all(entry.size != 12345 for entry in client.list(name + "/"))

    # The first commit has started a timer with the default interval.
    dataset.collect_garbage()
    commit_with_previous_cli(cluster, name, bytes(12345))
    wait_until(is_collected, "an automatic collection")


def test_both_releases_commit_read_and_collect(start_cluster):
    cluster = start_cluster(RELEASE_0_5_BINARY_DIRECTORY, node_count=3, cache_node_count=1)
    for index in [CACHE_NODE, 0]:
        upgrade_node(cluster, index)
        with cluster.connect(index) as client:
            for name in NAMES:
                check_shared_dataset(cluster, client, name)

    for index in [1, 2]:
        upgrade_node(cluster, index)
    run_command(BINARY_DIRECTORY / "coblob", "upgrade", "finalize", env=cluster.make_environment(0))
    with cluster.connect(0) as client:
        check_shared_dataset(cluster, client, NAMES[0])
        client.flush()
        client.delete_prefix(NAMES[0] + "/")
        commit_with_previous_cli(cluster, NAMES[0], b"old")
        assert run_previous_cli(cluster, "dataset", "get", NAMES[0], "usd") == b"old"


def test_commit_names_a_cache_only_node_that_cannot_follow_skipped_generations(start_cluster):
    cluster = start_cluster(RELEASE_0_5_BINARY_DIRECTORY, node_count=3, cache_node_count=1)
    for index in range(3):
        upgrade_node(cluster, index)
    run_command(BINARY_DIRECTORY / "coblob", "upgrade", "finalize", env=cluster.make_environment(0))
    client = cluster.connect(0, timeout=60)

    def has_skipped_generations():
        client.delete_prefix("market/")
        return commit_value(client.open_dataset("market"), b"new") > 1

    wait_until(has_skipped_generations, "a generation that follows a deletion")
    with pytest.raises(coblob.InvalidArgumentError, match="upgrade the daemon"):
        commit_value(cluster.connect(CACHE_NODE).open_dataset("market"), b"newer")
