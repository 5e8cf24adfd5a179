"""Only an administrator can accept a loss, and only when every node that may hold the data is known to be gone."""

import contextlib
import os
import shutil
import time
from pathlib import Path

import pytest

import coblob
from support.blob_set import RETRYABLE_READ_ERRORS, BlobSet
from support.commands import BINARY_DIRECTORY, require_root, run_command
from support.daemon import check_blobs, get_saved_file, store_blobs
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until
from support.repair import format_names

SETTINGS = {"cluster.cache_lease": "250ms"}
# A node presumes that a silent peer is dead after at most 20 cache leases.
LONG_SILENCE_SECONDS = 6
DELAYED_BACKFILL_SETTINGS = {"protocol.backfill_delay": "1h", "protocol.backfill_delay_min_bytes": 1}
WORKER_USER_ID = 65534
DAEMON_USER_ID = 54321


def run_refused_command(cluster, index, *arguments):
    result = cluster.run_cli(index, *arguments, check=False, text=True)
    assert result.returncode != 0, result.stdout
    return result.stderr


def check_unavailable(client, key, duration_seconds):
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        with pytest.raises(RETRYABLE_READ_ERRORS):
            client.get(key, linearizable=True, timeout=0.3)


def check_awaited_nodes(cluster, index, **indices_by_state):
    """Check that the status of node index names the awaited nodes, and that it refuses to accept a loss."""
    states = {i: state for state, indices in indices_by_state.items() for i in indices}
    expected_nodes = [(f"node{i}", cluster.get_node(i)["peer_address"], states[i]) for i in sorted(states)]

    def get_awaited_nodes():
        nodes = cluster.get_status(index)["awaited_nodes"]
        return sorted((node["name"], node["address"], node["state"]) for node in nodes)

    wait_until(lambda: get_awaited_nodes() == expected_nodes, f"the awaited nodes {expected_nodes}")
    status = cluster.get_status(index)
    holder_ids = {node_id for shard in status["shards"] for node_id in shard["holders"]}
    assert {node["id"] for node in status["awaited_nodes"]} <= holder_ids
    summary = cluster.run_cli(index, "status", text=True).stdout
    error = run_refused_command(cluster, index, "accept-data-loss", "--yes", "--timeout=1")
    for name in format_names(states):
        assert name in summary
        assert name in error


def wait_for_data_lost(client, key):
    def is_lost():
        with pytest.raises((coblob.DataLostError, *RETRYABLE_READ_ERRORS)) as failure:
            client.get(key, timeout=0.2)
        return failure.errisinstance(coblob.DataLostError)

    wait_until(is_lost, f"data_lost for {key}")


def accept_loss(cluster, index):
    """Accept the loss once each shard is replicated or lost, and return the output of the command."""

    def is_settled():
        status = cluster.get_status(index)
        return status["under_replicated_shard_count"] == status["lost_shard_count"]

    wait_until(is_settled, "each shard to be replicated or lost", timeout=60)
    output = cluster.run_cli(index, "accept-data-loss", "--yes", "--timeout=60", text=True).stdout
    cluster.wait_until_replicated(index)
    return output


def check_restart_keeps_file(cluster, index):
    """Start a node whose saved file is older than an accepted loss."""
    saved_file = get_saved_file(cluster, index)
    contents = saved_file.read_bytes()
    cluster.restart_nodes(index)
    wait_until(lambda: not saved_file.exists(), f"node {index} to rename its saved file")
    assert [path.read_bytes() == contents for path in saved_file.parent.glob("replicas.bin.before-loss-*")] == [True]


class SilentShardScenario:
    """Seven nodes with blobs on the three member_indices of shard 0, other blobs, and a client of a fourth node."""

    def __init__(self, start_cluster, settings=None, **options):
        self.cluster = start_cluster(node_count=7, settings=SETTINGS | (settings or {}), **options)
        placement = Placement(self.cluster.get_status())
        self.member_indices = placement.shard_members[0]
        self.other_indices = sorted(set(range(7)) - set(self.member_indices))
        self.survivor_index = self.other_indices[0]
        self.client = self.cluster.connect(self.survivor_index)
        self.keys = placement.find_shard_keys(0, 8)
        self.blobs = BlobSet(self.keys)
        self.other_blobs = BlobSet(placement.find_keys(100, lambda members: self.survivor_index in members))
        self.blobs.write_all(self.client)
        self.other_blobs.write_all(self.client)

    def declare_destroyed(self, *indices, option="--yes"):
        self.cluster.run_cli(self.survivor_index, "declare-destroyed", *format_names(indices), option)

    def check_recovery(self):
        self.cluster.wait_until_replicated(self.survivor_index)
        self.blobs.read_all(self.client)
        self.other_blobs.read_all(self.client)
        self.blobs.write_all(self.client)
        assert self.cluster.get_status(self.survivor_index)["awaited_nodes"] == []


def test_partition_gives_unavailable_and_its_loss_cannot_be_accepted(start_cluster):
    scenario = SilentShardScenario(start_cluster, namespaces=True)
    cluster = scenario.cluster
    cluster.partition_nodes(scenario.member_indices, scenario.other_indices)
    check_unavailable(scenario.client, scenario.keys[0], LONG_SILENCE_SECONDS)
    check_awaited_nodes(cluster, scenario.survivor_index, silent=scenario.member_indices)
    # The members have all replicas, but are no majority.
    check_unavailable(cluster.connect(scenario.member_indices[0]), scenario.keys[0], 0.5)
    cluster.heal_network()
    scenario.check_recovery()


@pytest.mark.parametrize("fault", ["paused", "isolated"])
def test_removed_member_with_the_only_complete_replica_is_awaited(start_cluster, fault):
    scenario = SilentShardScenario(start_cluster, DELAYED_BACKFILL_SETTINGS, namespaces=fault == "isolated")
    cluster = scenario.cluster
    *killed_indices, removed_index = scenario.member_indices
    removed_id = cluster.get_status(removed_index)["id"]
    (cluster.pause_nodes if fault == "paused" else cluster.isolate_nodes)(removed_index)

    def get_shard():
        return cluster.get_status(killed_indices[0])["shards"][0]

    wait_until(lambda: removed_id not in get_shard()["members"], "the replacement of the silent backup")
    scenario.blobs.histories[0].write(scenario.client)
    cluster.pause_nodes(*killed_indices)
    cluster.kill_nodes(*killed_indices)

    check_unavailable(scenario.client, scenario.keys[1], LONG_SILENCE_SECONDS)
    assert removed_id in cluster.get_status(scenario.survivor_index)["shards"][0]["holders"]
    check_awaited_nodes(cluster, scenario.survivor_index, silent=[removed_index], exited=killed_indices)
    if fault == "paused":
        cluster.resume_nodes(removed_index)
    else:
        cluster.heal_network()
    scenario.check_recovery()


def test_accepted_loss_salvages_a_removed_replica_and_names_it(start_cluster):
    scenario = SilentShardScenario(start_cluster, DELAYED_BACKFILL_SETTINGS)
    cluster, key = scenario.cluster, scenario.keys[0]
    owner_index, _, removed_index = scenario.member_indices
    removed_id = cluster.get_status(removed_index)["id"]
    for name in scenario.keys:
        scenario.client.put(name, b"salvaged")
    cluster.pause_nodes(removed_index)
    wait_until(lambda: removed_id not in cluster.get_status(owner_index)["shards"][0]["members"], "a replacement")
    killed_indices = Placement(cluster.get_status(owner_index)).shard_members[0]
    survivor_index = min(set(scenario.other_indices) - set(killed_indices))
    client = cluster.connect(survivor_index)
    lost_version = client.put(key, b"lost")
    assert client.get(key) == b"lost"
    cluster.pause_nodes(*killed_indices)
    cluster.kill_nodes(*killed_indices)
    cluster.restart_nodes(*killed_indices)
    cluster.resume_nodes(removed_index)
    wait_for_data_lost(client, scenario.keys[1])

    assert f'Shard 0: salvaged from "node{removed_index}".' in accept_loss(cluster, survivor_index)
    wait_until(lambda: client.get(key) == b"salvaged", "the end of the lease on the lost value")
    salvaged_version = client.wait_for_change(key, lost_version).version
    check_blobs(client, dict.fromkeys(scenario.keys, (salvaged_version, b"salvaged")))
    assert client.put(key, b"new") > salvaged_version > lost_version


def test_falsely_declared_nodes_keep_their_replicas_after_an_accepted_loss(start_cluster):
    scenario = SilentShardScenario(start_cluster)
    cluster, client, key = scenario.cluster, scenario.client, scenario.keys[0]
    lost_version = client.put(key, b"lost")
    *first_indices, last_index = scenario.member_indices
    cluster.pause_nodes(*scenario.member_indices)
    check_unavailable(client, key, LONG_SILENCE_SECONDS)
    check_awaited_nodes(cluster, scenario.survivor_index, silent=scenario.member_indices)

    scenario.declare_destroyed(*first_indices)
    check_awaited_nodes(cluster, scenario.survivor_index, silent=[last_index])
    check_unavailable(client, key, 0.5)
    scenario.declare_destroyed(last_index)
    wait_for_data_lost(client, key)
    assert "Shard 0: no replica was left" in accept_loss(cluster, scenario.survivor_index)
    new_version = client.put(key, b"new", if_absent=True)
    assert new_version > lost_version

    cluster.resume_nodes(*scenario.member_indices)
    for index in scenario.member_indices:
        assert cluster.wait_for_exit_code(index) == 1
        check_restart_keeps_file(cluster, index)
        returning_client = cluster.connect(index)
        check_blobs(returning_client, {key: (new_version, b"new")})
        assert returning_client.get_many(scenario.keys[1:]) == [None] * len(scenario.keys[1:])
    scenario.other_blobs.read_all(returning_client)


def test_falsely_declared_node_returns_its_replicas_before_a_loss_is_accepted(start_cluster):
    scenario = SilentShardScenario(start_cluster)
    cluster = scenario.cluster
    returning_index, *killed_indices = scenario.member_indices
    cluster.pause_nodes(*scenario.member_indices)
    cluster.kill_nodes(*killed_indices)
    check_awaited_nodes(cluster, scenario.survivor_index, silent=[returning_index], exited=killed_indices)
    scenario.declare_destroyed(*scenario.member_indices)
    wait_for_data_lost(scenario.client, scenario.keys[0])

    cluster.resume_nodes(returning_index)
    assert cluster.wait_for_exit_code(returning_index) == 1
    cluster.restart_nodes(returning_index)
    scenario.check_recovery()


def test_declaration_frees_the_shards_of_a_silent_majority(start_cluster):
    scenario = SilentShardScenario(start_cluster)
    cluster = scenario.cluster
    destroyed_indices = [*scenario.member_indices, scenario.other_indices[-1]]
    cluster.pause_nodes(*destroyed_indices)
    wait_until(lambda: cluster.get_status(scenario.survivor_index)["responsive_node_count"] == 3, "4 silent nodes")
    scenario.declare_destroyed(*destroyed_indices, option="--force")
    wait_for_data_lost(scenario.client, scenario.keys[0])
    accept_loss(cluster, scenario.survivor_index)
    scenario.other_blobs.read_all(scenario.client)
    check_blobs(scenario.client, store_blobs(scenario.client))


def test_declaration_needs_confirmation_and_silent_nodes(cluster):
    blobs = store_blobs(cluster.connect())
    cluster.pause_nodes(4)
    wait_until(lambda: cluster.get_status()["responsive_node_count"] == 4, "node 4 to be unresponsive")
    assert "--yes" in run_refused_command(cluster, 0, "declare-destroyed", "node4")
    for name in ("node0", "node1", "unknown"):
        assert name in run_refused_command(cluster, 0, "declare-destroyed", name, "--yes")

    cluster.resume_nodes(4)
    cluster.wait_until_ready()
    check_blobs(cluster.connect(4), blobs)
    wait_until(lambda: cluster.get_status()["responsive_node_count"] == 5, "all nodes to be responsive")
    assert cluster.get_running_indices() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("outcome", ["returns", "declared"])
@pytest.mark.parametrize("state", ["saved", "exited"])
def test_node_with_an_unloaded_saved_file_is_awaited(start_cluster, state, outcome):
    cluster = start_cluster(node_count=3, settings=SETTINGS | {"protocol.rebalance_delay": "600s"})
    blobs = store_blobs(cluster.connect())
    # With two spares, which receive no shards, the other nodes are a quorum.
    crashed_indices = [1, 2, *cluster.add_nodes(2)]
    cluster.wait_for_voter_count(5)
    cluster.pause_nodes(*crashed_indices)
    cluster.kill_nodes(*crashed_indices)
    if state == "saved":
        cluster.terminate_nodes(0)
    else:
        etcd = Etcd(cluster)
        etcd.kill_member()
        cluster.terminate_nodes(0)
        etcd.restart_member()
    # That delay also applies to the takeover of a shard without a running member.
    for config_path in (Path(cluster.get_node(index)["config"]) for index in range(5)):
        config_path.write_text(config_path.read_text().replace("600s", "3s"))
    cluster.restart_nodes(*crashed_indices)
    client = cluster.connect(1)
    check_unavailable(client, "blobs/0", 1)
    check_awaited_nodes(cluster, 1, **{state: [0]})

    if outcome == "returns":
        cluster.restart_nodes(0)
        check_blobs(cluster.connect(1, timeout=60), blobs)
    else:
        cluster.run_cli(1, "declare-destroyed", "node0", "--yes")
        wait_for_data_lost(client, "blobs/0")
        accept_loss(cluster, 1)
        new_blobs = store_blobs(client, seed=1)
        check_restart_keeps_file(cluster, 0)
        check_blobs(cluster.connect(0), new_blobs)


@contextlib.contextmanager
def set_effective_user(user_id):
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)


@require_root
def test_only_root_and_the_user_of_the_daemon_may_discard_data(start_cluster, start_daemon):
    scenario = SilentShardScenario(start_cluster, {"node.socket_mode": "0666"})
    cluster = scenario.cluster
    cluster.directory.chmod(0o755)
    for name in ("coblob", "coblobd"):
        shutil.copy(BINARY_DIRECTORY / name, cluster.directory)
    config_path = write_extra_config(cluster, "node7")
    os.chown(config_path.parent, DAEMON_USER_ID, DAEMON_USER_ID)
    config_path.parent.chmod(0o755)
    identity = {"user": DAEMON_USER_ID, "group": DAEMON_USER_ID, "extra_groups": []}
    cluster.pause_nodes(*scenario.member_indices)
    cluster.kill_nodes(*scenario.member_indices)
    wait_until(lambda: cluster.get_status(scenario.survivor_index)["responsive_node_count"] == 4, "3 silent nodes")
    scenario.declare_destroyed(*scenario.member_indices)
    daemon = start_daemon(config_path, executable=cluster.directory / "coblobd", **identity)
    daemon.wait_until_serving()
    wait_until(lambda: daemon.get_status()["shards"][0]["is_lost"], "a lost shard", timeout=60)

    def run_as_user(user_id, socket, *arguments):
        command = [cluster.directory / "coblob", *arguments, f"--socket={socket}"]
        # The worker is in the daemon's group.
        return run_command(*command, check=False, text=True, **identity | {"user": user_id})

    declaration = ["declare-destroyed", f"node{scenario.member_indices[0]}", "--yes"]
    root_socket = cluster.get_socket(scenario.survivor_index)
    for user_id, socket in [(WORKER_USER_ID, daemon.socket), (DAEMON_USER_ID, root_socket)]:
        assert run_as_user(user_id, socket, "status").returncode == 0
        for arguments in (
            ["accept-data-loss", "--yes"],
            declaration,
            [*declaration, "--force"],
            ["create"],
            ["repair-etcd"],
            ["repair-etcd", "--force", "--new-cluster"],
        ):
            result = run_as_user(user_id, socket, *arguments)
            assert result.returncode != 0
            assert "root" in result.stderr
    with set_effective_user(WORKER_USER_ID):
        worker_client = coblob.connect(daemon.socket)
    with worker_client, pytest.raises(coblob.PermissionDeniedError):
        worker_client.run_admin_command("accept_data_loss")
    wait_for_data_lost(scenario.client, scenario.keys[0])

    result = run_as_user(DAEMON_USER_ID, daemon.socket, "accept-data-loss", "--yes", "--timeout=60")
    assert result.returncode == 0, result.stderr
    cluster.wait_until_replicated(scenario.survivor_index)
    assert scenario.client.get_many(scenario.keys) == [None] * len(scenario.keys)
