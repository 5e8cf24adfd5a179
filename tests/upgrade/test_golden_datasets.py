"""The current build reads and continues the datasets of each release. write_golden_datasets.py adds a release."""

import json
from pathlib import Path

import pytest

import coblob
from support.persistence import SETTINGS, kill_and_recover
from support.polling import wait_until

GOLDEN_DIRECTORY = Path(__file__).parent / "golden"
RELEASES = ["0.5.0"]


def read_contents(snapshot):
    return {entry.key: bytes(snapshot.get(entry.key)).decode() for entry in snapshot.list()}


def check_dataset(dataset, expected):
    for generation, contents in expected["generations"].items():
        assert read_contents(dataset.get_snapshot(generation=int(generation))) == contents
    assert [pin.name for pin in dataset.list_pins()] == sorted(expected["pins"])
    for name, pin in expected["pins"].items():
        snapshot = dataset.get_snapshot(pin=name)
        assert (snapshot.generation, read_contents(snapshot)) == (pin["generation"], pin["contents"])


def commit_tick(dataset, if_generation):
    with dataset.begin_transaction(if_generation=if_generation, durable=True) as transaction:
        transaction.put("tick", b"1")
    return transaction.generation


@pytest.mark.parametrize("release", RELEASES)
def test_datasets_open_whole_and_their_generations_only_grow(start_cluster, release):
    golden = json.loads((GOLDEN_DIRECTORY / release / "datasets.json").read_text())
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    client = cluster.connect(timeout=30)
    for key, value in golden["blobs"].items():
        client.put(key, bytes.fromhex(value), durable=True)
    long, short = client.open_dataset("long"), client.open_dataset("short")
    for dataset, name in [(long, "long"), (short, "short")]:
        check_dataset(dataset, golden["datasets"][name])
        dataset.collect_garbage()
        check_dataset(dataset, golden["datasets"][name])

    assert commit_tick(long, 70) == 71
    assert bytes(client.get("long/.dataset/head"))[:5] == b"CBDH\x01", "the library of 0.5.0 must still read it"

    client.delete_prefix("short/")
    assert [entry.key for entry in client.list("") if not entry.key.startswith("long/")] == []
    assert short.get_snapshot().generation == 0
    recreated_generation = commit_tick(short, 0)
    assert recreated_generation > 4
    assert commit_tick(short, recreated_generation) == recreated_generation + 1

    client.flush()
    kill_and_recover(cluster)
    wait_until(lambda: cluster.get_status()["is_ready"], "the recovery")
    # The disks cannot prove that there was no generation 72.
    recovered_generation = commit_tick(long, 71)
    assert recovered_generation > 72
    assert commit_tick(short, recreated_generation + 1) > recreated_generation + 2
    with pytest.raises(coblob.SnapshotExpiredError):
        long.get_snapshot(generation=72)
    expected = golden["datasets"]["long"]
    check_dataset(long, {"generations": {"70": expected["generations"]["70"]}, "pins": expected["pins"]})
    assert read_contents(long.wait_for_change(72)) == expected["generations"]["70"] | {"tick": "1"}
