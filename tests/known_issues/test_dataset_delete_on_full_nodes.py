"""A commit that only deletes entries enlarges the head, so full nodes refuse it."""

import itertools

import coblob
from support.known_issues import KnownIssueError, expect_known_issue


def fill_nodes(client):
    keys = (f"filler/{index}" for index in itertools.count())
    for size in [1 << 18, 1 << 13, 300, 1]:
        failure_count = 0
        while failure_count < 300:
            try:
                client.put(next(keys), bytes(size))
            except coblob.OutOfMemoryError:
                failure_count += 1


@expect_known_issue("the commit needs memory before a collection can free that of its entries")
def test_deleted_entries_free_memory_on_full_nodes(start_cluster):
    client = start_cluster(node_count=3, memory="64MiB").connect()
    dataset = client.open_dataset("market", retained_generation_count=1)
    keys = [f"curves/{index:032}" for index in range(16)]
    with dataset.begin_transaction() as transaction:
        for key in keys:
            transaction.put(key, bytes(1 << 20))
    fill_nodes(client)
    transaction = dataset.begin_transaction()
    for key in keys:
        transaction.delete(key)
    try:
        transaction.commit()
    except coblob.OutOfMemoryError as error:
        raise KnownIssueError(error) from error
    assert dataset.collect_garbage() >= len(keys)
