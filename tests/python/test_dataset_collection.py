"""Garbage collections beside uploads, and the repair of a dataset whose head is full."""

import time

import pytest

import coblob
from support.polling import wait_until

COLLECTION_INTERVAL = 0.05


def commit_value(dataset, value=b"1"):
    with dataset.begin_transaction() as transaction:
        transaction.put("usd", value)


def begin_upload(dataset, key, value):
    transaction = dataset.begin_transaction()
    transaction.put(key, value)
    transaction.upload_values()
    return transaction


def has_part(client, name, value):
    return any(entry.size == len(value) for entry in client.list(name + "/") if not entry.key.endswith("/head"))


def test_overlapping_uploads_do_not_prevent_collections(client, key):
    dataset = client.open_dataset(key, collection_interval=10 * COLLECTION_INTERVAL)
    replaced_value = bytes(12345)
    transaction = begin_upload(dataset, "usd", replaced_value)
    deadline = time.monotonic() + 10
    while has_part(client, key, replaced_value):
        assert time.monotonic() < deadline, "no collection has deleted the replaced value"
        next_transaction = begin_upload(dataset, "usd", b"1")
        transaction.commit()
        transaction = next_transaction
        time.sleep(0.01)
    transaction.commit()
    client.flush()
    assert client.list(key + "/.dataset/lease/") == []


def test_upload_outlasts_the_commit_of_another_upload(client, key):
    dataset = client.open_dataset(key, collection_interval=COLLECTION_INTERVAL)
    transaction = begin_upload(dataset, "eur", b"first")
    begin_upload(dataset, "usd", b"second").commit()
    for _ in range(10):
        commit_value(dataset)
        client.flush()
        time.sleep(COLLECTION_INTERVAL)
    transaction.commit()
    assert dataset.get_snapshot().get("eur") == b"first"


def test_failed_commit_does_not_change_the_collection_interval(client, key):
    commit_value(client.open_dataset(key, collection_interval=COLLECTION_INTERVAL))
    client.flush()
    timer_key = key + "/.dataset/timer"
    wait_until(lambda: not client.list(timer_key), "the collection timer to expire")
    dataset = client.open_dataset(key, collection_interval=3600)
    with pytest.raises(coblob.VersionMismatchError):
        dataset.begin_transaction(if_generation=0).commit()
    client.flush()
    assert all(entry.ttl < 1 for entry in client.list(timer_key))
    dataset.collect_garbage()
    assert all(entry.ttl < 1 for entry in client.list(timer_key))


@pytest.mark.parametrize("entry_count", [1, 500], ids=["inline_change_list", "separate_change_list"])
def test_clear_repairs_a_full_head_without_a_manifest(client, key, entry_count):
    dataset = client.open_dataset(key)
    for _ in range(32):
        commit_value(dataset)
    client.flush()
    [manifest] = [entry for entry in client.list(key + "/") if entry.key.endswith("-0")]
    client.delete(manifest.key)

    def commit_until_failure(deleted_key):
        while True:
            with dataset.begin_transaction() as transaction:
                transaction.delete(deleted_key)

    dataset = client.open_dataset(key)
    for key_size in [900, 1024]:  # The second change list is a part, so its commit has the smallest size.
        with pytest.raises(coblob.DataLostError):
            commit_until_failure("k" * key_size)

    with dataset.begin_transaction() as transaction:
        transaction.clear()
        for index in range(entry_count):
            transaction.put(str(index), b"restored")
    commit_value(dataset)
    snapshot = client.open_dataset(key).get_snapshot()
    assert (len(snapshot.list()), snapshot.get("0")) == (entry_count + 1, b"restored")
