"""The bindings of datasets. tests/client/dataset_test.cpp tests their logic."""

import asyncio
import multiprocessing
import os
import pickle
import subprocess
import sys
import time

import numpy as np
import pyarrow as pa
import pytest

import coblob
from coblob.arrow import get_table, put_table
from coblob.numpy import get_array, get_arrays, put_array, put_arrays
from support.commands import SOURCE_DIRECTORY, run_command
from support.polling import wait_until


def commit_values(dataset, **values):
    with dataset.begin_transaction() as transaction:
        for entry_key, value in values.items():
            transaction.put(entry_key, value)
    return transaction.generation


def read_contents(snapshot):
    return {entry.key: bytes(snapshot.get(entry.key)) for entry in snapshot.list()}


def count_parts(client, name, size):
    return sum(entry.size == size for entry in client.list(name + "/.dataset/"))


def test_block_commits_once_and_not_after_an_exception(client, remote_client, key):
    market = client.open_dataset(key, retained_generation_count=64)
    assert commit_values(market, usd=b"1", dem=np.arange(2, dtype="u1")) == 1
    with market.begin_transaction(if_generation=1) as transaction:
        transaction.delete("dem")
        transaction.put(b"\xff", b"")
        assert transaction.generation is None
        assert transaction.commit() == 2
    with pytest.raises(ZeroDivisionError), market.begin_transaction() as transaction:
        transaction.clear()
        raise ZeroDivisionError
    with market.begin_transaction() as transaction, pytest.raises(coblob.VersionMismatchError) as error:
        transaction.commit(if_generation=1)
    assert error.value.version == 2

    snapshot = remote_client.open_dataset(key).get_snapshot()
    assert snapshot.generation == 2
    assert snapshot.list(b"") == [(b"usd", 1), (b"\xff", 0)]
    assert snapshot.get_many(["usd", "dem"]) == [b"1", None]
    assert snapshot.get("usd", timeout=5) == b"1"
    with pytest.raises(coblob.NotFoundError, match="'dem'"):
        snapshot.get("dem")
    assert read_contents(market.get_snapshot(generation=1)) == {"usd": b"1", "dem": b"\0\1"}


def test_bad_arguments(client, key):
    market = client.open_dataset(key)
    for call, message in [
        (lambda: client.open_dataset(""), "dataset name"),
        (lambda: client.open_dataset(key, retained_generation_count=0), "retained_generation_count"),
        (lambda: client.open_dataset(key, collection_interval=-1), "collection_interval"),
        (lambda: market.begin_transaction().put("", b""), "0 bytes"),
        (lambda: market.get_snapshot(pin=""), "pin is empty"),
        (lambda: market.pin_snapshot("run", ttl=0), "ttl"),
    ]:
        with pytest.raises(coblob.InvalidArgumentError, match=message):
            call()
    with pytest.raises(TypeError):
        market.pin_snapshot("run", ttl=None)
    with pytest.raises(TypeError):
        put_array(market.begin_transaction(), "usd", [1.0], ttl=5)
    assert client.list(key) == []


def test_pickled_snapshot_has_its_generation_or_fails(client, key):
    market = client.open_dataset(key, retained_generation_count=1)
    commit_values(market, usd=b"1")
    client.flush()  # Waits for the automatic collection.
    pinned = pickle.dumps(market.pin_snapshot("run", ttl=60))
    commit_values(market, usd=b"2")
    unpinned = pickle.dumps(market.get_snapshot())
    assert commit_values(pickle.loads(pickle.dumps(market)), usd=b"3") == 3
    assert read_contents(pickle.loads(unpinned)) == {"usd": b"2"}
    market.renew_pin("run", ttl=600)
    assert market.collect_garbage() == 1
    assert read_contents(pickle.loads(pinned)) == {"usd": b"1"}
    [pin] = market.list_pins()
    assert (pin.name, pin.generation) == ("run", 1) and 60 < pin.ttl <= 600
    with pytest.raises(coblob.SnapshotExpiredError, match="generation 2"):
        pickle.loads(unpinned)

    client.delete_prefix(key)
    commit_values(market, usd=b"other")
    market.pin_snapshot("run", ttl=60)
    with pytest.raises(coblob.SnapshotExpiredError, match="generation 1"):
        pickle.loads(pinned)


def test_arrays_and_tables(client, key):
    market = client.open_dataset(key)
    array, table = np.arange(100_000.0), pa.table({"rate": [0.01, 0.02]})
    with market.begin_transaction() as transaction:
        put_array(transaction, "array", array)
        put_arrays(transaction, "arrays", {"usd": array[:3]})
        put_table(transaction, "table", table)
    snapshot = market.get_snapshot()
    np.testing.assert_array_equal(get_array(snapshot, "array"), array)
    np.testing.assert_array_equal(get_arrays(snapshot, "arrays")["usd"], array[:3])
    assert get_table(snapshot, "table", timeout=5) == table


def test_tensors(client, key):
    torch = pytest.importorskip("torch")
    from coblob.torch import get_tensor, get_tensors

    model = client.open_dataset(key)
    weights = torch.arange(6, dtype=torch.bfloat16).reshape(2, 3)
    with model.begin_transaction() as transaction:
        put_array(transaction, "bias", weights[0].float())
        put_arrays(transaction, "layer", {"weights": weights})
    snapshot = model.get_snapshot()
    assert torch.equal(get_tensor(snapshot, "bias"), weights[0].float())
    assert torch.equal(get_tensors(snapshot, "layer")["weights"], weights)


def test_asyncio(shared_cluster, key):
    async def use_dataset():
        async with await coblob.asyncio.connect(shared_cluster.get_socket(2)) as client:
            market = await client.open_dataset(key, retained_generation_count=1, subscribe=True)
            change = asyncio.ensure_future(market.wait_for_change(0))
            cancelled_wait = asyncio.ensure_future(market.wait_for_change(100))
            async with market.begin_transaction() as transaction:
                put_array(transaction, "usd", [1.0])
                await transaction.upload_values()
                transaction.put("eur", b"2")
            assert transaction.generation == (await change).generation == 1
            cancelled_wait.cancel()

            pinned = await market.pin_snapshot("run", ttl=60)
            await market.renew_pin("run", ttl=60)
            transactions = [market.begin_transaction() for _ in range(40)]
            for transaction in transactions:
                transaction.put("eur", b"3")
            generations = await asyncio.gather(*(transaction.commit() for transaction in transactions))
            assert sorted(generations) == list(range(2, 42))
            assert await market.collect_garbage() >= 39
            assert [pin.generation for pin in await market.list_pins()] == [1]
            snapshot = pickle.loads(pickle.dumps(await market.get_snapshot(pin="run")))
            assert [entry.key for entry in snapshot.list()] == ["eur", "usd"]
            assert await get_array(snapshot, "usd") == [1.0]
            assert await snapshot.get_many(["eur", "dem"]) == [b"2", None]
            with pytest.raises(coblob.NotFoundError, match="'dem'"):
                await snapshot.get("dem")

            await market.delete_pin("run")
            await market.collect_garbage()
            with pytest.raises(coblob.SnapshotExpiredError):
                await pinned.get("eur")

    asyncio.run(use_dataset())


def test_cancelled_commit_takes_effect_wholly_or_not_at_all(client, key):
    async def cancel_commits():
        market = await coblob.asyncio.Client(client).open_dataset(key)
        for index in range(40):
            transaction = market.begin_transaction()
            for entry_key in "ab":
                transaction.put(entry_key, bytes([index]))
            commit = asyncio.ensure_future(transaction.commit())
            await asyncio.sleep(0)
            time.sleep(index * 5e-5)
            commit.cancel()
            await asyncio.wait([commit])
            first, second = (await market.get_snapshot()).blocking_snapshot.get_many(["a", "b"])
            assert first == second

    asyncio.run(cancel_commits())


def test_forked_child_uses_the_dataset_but_not_a_transaction(client, key):
    market = client.open_dataset(key, subscribe=True)
    commit_values(market, usd=b"1")
    snapshot, transaction = market.get_snapshot(), market.begin_transaction()

    def use_dataset():
        assert snapshot.get("usd") == b"1"
        assert commit_values(market, child=os.urandom(100_000)) == 2
        with pytest.raises(coblob.InvalidArgumentError, match="parent process"):
            transaction.commit()

    child = multiprocessing.get_context("fork").Process(target=use_dataset)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert transaction.commit() == 3


def test_exit_waits_for_the_collection_of_a_commit(shared_cluster, client, key):
    script = f"""import coblob, time
market = coblob.connect().open_dataset({key!r}, retained_generation_count=1, collection_interval=0.01)
with market.begin_transaction() as transaction:
    for index in range(300):
        transaction.put(str(index), b"123")"""
    for _ in range(4):
        run_command(sys.executable, "-c", script, env=shared_cluster.make_environment(0))
        wait_until(lambda: not client.list(key + "/.dataset/timer"), "the collection timer to expire")
    assert count_parts(client, key, 3) == 2 * 300


def test_killed_publishers_and_runs_leak_nothing(shared_cluster, client, key):
    value_size, entry_count = 20_000, 100
    script = f"""import coblob, os
market = coblob.connect().open_dataset({key!r})
market.pin_snapshot(str(os.getpid()), ttl=1)
print(flush=True)
while True:
    with market.begin_transaction() as transaction:
        for index in range({entry_count}):
            transaction.put(str(index), bytes({value_size}))"""
    market = client.open_dataset(key, retained_generation_count=1, collection_interval=0.05)
    commit_values(market)
    for node in range(4):
        environment = shared_cluster.make_environment(node)
        with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, env=environment) as process:
            assert process.stdout.readline()
            time.sleep(0.05 + 0.003 * node)
            process.kill()
    commit_values(market, **{str(index): bytes(value_size) for index in range(entry_count)})
    assert count_parts(client, key, value_size) > entry_count

    def has_only_current_values():
        commit_values(market)
        # The change lists of the killed publishers remain until a later commit compacts the log.
        stored_size = sum(entry.size for entry in client.list(key))
        return count_parts(client, key, value_size) == entry_count and stored_size < 1.02 * entry_count * value_size

    wait_until(has_only_current_values, "the commits to delete all other values and change lists")


def test_example(shared_cluster, key):
    sockets = [f"--socket={shared_cluster.get_socket(node)}" for node in range(3)]
    script = SOURCE_DIRECTORY / "examples/pinned_valuation.py"
    output = run_command(sys.executable, script, f"--dataset={key}", *sockets, text=True).stdout
    assert "priced 32 partitions on generation" in output
