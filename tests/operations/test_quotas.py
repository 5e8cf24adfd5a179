"""The quotas of docs/policies.md, and the storage of the policies."""

import asyncio
import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
import coblob.asyncio
from support import persistence
from support.commands import PREVIOUS_BINARY_DIRECTORY, require_previous_release, run_command
from support.policies import (
    KIB,
    MIB,
    fill_quota,
    fill_until_refused,
    find_policy,
    get_footprint,
    sum_metric,
    wait_for_exact_usage,
)
from support.polling import wait_until
from support.repair import restart_and_repair

INVALID_ARGUMENT = 18
QUOTA_EXCEEDED = 22


def test_full_prefix_is_refused_while_other_writes_succeed(start_cluster):
    cluster = start_cluster(node_count=4, cache_node_count=1)
    client, child = cluster.connect(0), cluster.connect(4)
    client.put("team/earlier", bytes(MIB))
    child.set_policy("team/", quota=4 * MIB)
    client.set_policy("team/exempt/")
    keys = fill_quota(client, "team/", 50 * KIB)
    assert 4 * MIB - 51 * KIB < wait_for_exact_usage(child, "team/").used_bytes <= 4 * MIB

    for writer in [client, child]:
        with pytest.raises(coblob.QuotaExceededError, match="quota"):
            writer.put("team/refused", bytes(200 * KIB))
        writer.put("other", bytes(MIB))
        writer.put("team/exempt/key", bytes(MIB))
        writer.put(keys[0], bytes(50 * KIB))
        writer.set_ttl(keys[0], 3600)
    result = cluster.run_cli(1, "put", "team/refused", "-", input=bytes(MIB), check=False)
    assert result.returncode == QUOTA_EXCEEDED, result.stderr

    # A delete makes room at once.
    for key in keys[:20]:
        client.delete(key)
        child.put(key + "x", bytes(50 * KIB - 1))
    [team, _] = cluster.get_status(2)["policies"]
    assert cluster.get_status(4)["policies"][0]["prefix"] == "team/"
    assert (team["prefix"], team["quota_bytes"], team["is_evictable"]) == ("team/", 4 * MIB, False)
    assert "team/         4.0 MiB" in cluster.run_cli(2, "status", text=True).stdout
    assert 'coblob_policy_used_bytes{prefix="team/"} ' in cluster.fetch_page(3, "/metrics")
    assert sum_metric(cluster, "quota_refusals_total") == 4

    child.delete_policy("team/")
    client.put("team/refused", bytes(MIB))
    assert [info.prefix for info in client.list_policies()] == ["team/exempt/"]


def test_concurrent_writers_stay_near_the_quota(cluster):
    cluster.connect().set_policy("team/", quota=16 * MIB)
    sizes = [2 * KIB, 20 * KIB, 100 * KIB, 300 * KIB, MIB]
    with ThreadPoolExecutor(len(sizes)) as executor:
        list(executor.map(lambda index: fill_quota(cluster.connect(index), "team/", sizes[index]), range(5)))
    assert 15 * MIB < get_footprint(cluster.connect().list("team/")) < 18 * MIB


def test_quota_holds_after_each_node_has_crashed(cluster):
    cluster.connect().set_policy("team/", quota=2 * MIB)
    fill_quota(cluster.connect(), "team/", 20 * KIB)
    for index in range(5):
        client = cluster.connect((index + 1) % 5)
        wait_for_exact_usage(client, "team/")
        cluster.kill_nodes(index)
        writes = [client.put_async(f"team/{index}/{number}", bytes(21 * KIB), timeout=2) for number in range(50)]
        for write in writes:
            # An attempt may have gone to the crashed owner.
            with pytest.raises((coblob.QuotaExceededError, coblob.OutcomeUnknownError, coblob.UnavailableError)):
                write.result()
        assert fill_quota(client, f"team/{index}/", 21 * KIB) == client.list(f"team/{index}/") == []
        cluster.restart_nodes(index)
        cluster.wait_until_ready()
        cluster.wait_until_replicated()


def check_stored_state(cluster):
    client = cluster.connect(timeout=30)
    assert [info[:3] for info in client.list_policies()] == [("kept/", MIB, False), ("tmp/", None, True)]
    assert {entry.key: entry.is_evictable for entry in client.list()} == {
        "kept/large": False,
        "plain": True,
        "tmp/kept": False,
        "tmp/large": True,
    }
    assert client.get("tmp/large") == b"t" * MIB
    assert 1000 < client.stat("tmp/large").ttl <= 3600
    assert client.stat("kept/large").ttl is None
    assert wait_for_exact_usage(client, "tmp/").evictable_bytes == get_footprint(client.list("tmp/large"))
    with pytest.raises(coblob.QuotaExceededError):
        client.put("kept/second", bytes(600 * KIB))


def test_state_survives_restarts_a_repair_and_an_export(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=persistence.SETTINGS | {"protocol.drain_timeout": "1s"})
    client = cluster.connect()
    client.set_policy("kept/", quota=MIB)
    client.set_policy("tmp/", evictable=True)
    client.put("kept/large", bytes(600 * KIB), ttl=30)
    client.put("plain", b"p", evictable=True)
    client.put("tmp/kept", b"k", evictable=False)
    client.put("tmp/large", b"t" * MIB)
    persistence.wait_for_checkpoints(cluster)
    client.set_ttl("kept/large", None)
    client.set_ttl("tmp/large", 3600)
    client.sync_writes()
    check_stored_state(cluster)

    persistence.kill_and_recover(cluster)
    check_stored_state(cluster)
    cluster.wait_until_replicated()
    cluster.terminate_nodes(0, 1, 2)
    restart_and_repair(cluster, range(3))
    cluster.wait_until_ready()
    check_stored_state(cluster)

    cluster.run_cli(0, "export", "-o", tmp_path / "all.tar")
    other_cluster = start_cluster(node_count=3)
    other_cluster.connect().set_policy("kept/", quota=2 * MIB)
    assert "--overwrite" in other_cluster.run_cli(0, "import", tmp_path / "all.tar", text=True).stderr
    assert find_policy(other_cluster.connect(), "kept/").quota == 2 * MIB
    other_cluster.run_cli(0, "import", "--overwrite", tmp_path / "all.tar")
    check_stored_state(other_cluster)


def test_bad_policies_are_refused_with_their_cause(start_cluster):
    cluster = start_cluster(node_count=3)
    client = cluster.connect()
    for prefix, quota, cause in [
        ("", None, "1 to 256"),
        ("p" * 257, None, "1 to 256"),
        ("p", 200, "from 1 KiB"),
        ("p", 0, "above 0"),
        ("p", -1, "above 0"),
        ("p", 1 << 62, "to 1 EiB"),
        ("market/.dataset/head", MIB, "only some blobs of the dataset market"),
    ]:
        with pytest.raises(coblob.InvalidArgumentError, match=cause):
            client.set_policy(prefix, quota=quota)
    for quota in ["200", "0GiB", "much"]:
        assert "quota" in cluster.run_cli(0, "policy", "set", "p", "--quota", quota, check=False, text=True).stderr
    with pytest.raises(coblob.NotFoundError):
        client.delete_policy("p")

    async def set_policies(index):
        async with await coblob.asyncio.connect(cluster.get_socket(index)) as other:
            await asyncio.gather(*(other.set_policy(f"{index}/{number}", quota=MIB) for number in range(21)))

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda index: asyncio.run(set_policies(index)), range(3)))
    cluster.run_cli(1, "policy", "set", b"\xff\n", "--quota", "1GiB", "--evictable")
    result = cluster.run_cli(1, "policy", "set", "one more", check=False, text=True)
    assert (result.returncode, "64 policies" in result.stderr) == (INVALID_ARGUMENT, True)
    policies = json.loads(cluster.run_cli(2, "policy", "list", "--json").stdout)
    assert len(policies) == 64
    assert policies[-1] == {
        "prefix": "\\xff\\n",
        "quota_bytes": 1 << 30,
        "is_evictable": True,
        "used_bytes": 0,
        "evictable_bytes": 0,
    }
    cluster.run_cli(2, "policy", "delete", b"\xff\n")

    # The policies need etcd only to change.
    cluster.signal_etcd(signal.SIGSTOP)
    with pytest.raises(coblob.OutcomeUnknownError, match="etcd"):
        client.set_policy("late", timeout=1)
    assert len(fill_quota(client, "0/0/", 100 * KIB)) == 10
    cluster.signal_etcd(signal.SIGCONT)


@pytest.mark.parametrize("error_type", [coblob.OutOfMemoryError, coblob.QuotaExceededError])
@pytest.mark.parametrize("key_size", [32, 500], ids=["inline_change_list", "separate_change_list"])
def test_commit_that_only_deletes_frees_a_full_store(start_cluster, error_type, key_size):
    client = start_cluster(node_count=3, memory="64MiB").connect()
    client.set_policy("team/", quota=18 * MIB if error_type is coblob.QuotaExceededError else None, evictable=True)
    dataset = client.open_dataset("team/market", retained_generation_count=1)
    keys = [f"curves/{index:0{key_size}}" for index in range(16)]
    with dataset.begin_transaction() as transaction:
        for key in keys:
            transaction.put(key, bytes(MIB))
    assert not any(entry.is_evictable for entry in client.list("team/"))
    wait_until(lambda: find_policy(client, "team/").used_bytes > 16 * MIB, "the parts to count")
    client.set_policy("team/", quota=find_policy(client, "team/").quota)
    for size in [1 << 18, 1 << 13, 300, 1]:
        fill_until_refused(client, "team/filler/", size, error_type, failure_count=300)

    with pytest.raises(error_type), dataset.begin_transaction() as transaction:
        transaction.put("more", bytes(MIB))
    if error_type is coblob.QuotaExceededError:
        assert len(dataset.pin_snapshot("run", ttl=60).list()) == len(keys)
        dataset.delete_pin("run")
    with dataset.begin_transaction() as transaction:
        for key in keys:
            transaction.delete(key)
    assert dataset.collect_garbage() >= len(keys)
    with dataset.begin_transaction() as transaction:
        transaction.put("more", bytes(MIB))


@require_previous_release
def test_worker_of_the_previous_release_gets_a_status_that_it_knows(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.connect().set_policy("tmp/", quota=4 * KIB, evictable=True)

    def run_previous_cli(*arguments, **options):
        return run_command(PREVIOUS_BINARY_DIRECTORY / "coblob", *arguments, env=cluster.make_environment(0), **options)

    assert b"out_of_memory" in run_previous_cli("put", "tmp/key", "-", input=bytes(8 * KIB), check=False).stderr
    run_previous_cli("put", "tmp/key", "-", input=b"value")
    assert run_previous_cli("list", "--long").stdout.endswith(b"\t5\ttmp/key\n")
    assert cluster.connect().stat("tmp/key").is_evictable
