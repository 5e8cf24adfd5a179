"""Pushes and snapshots work while the owners' directories are full."""

import concurrent.futures


def count_misses(client, keys):
    previous_count = client.miss_count
    client.get_many(keys)
    return client.miss_count - previous_count


def write_blobs(client, keys):
    for key in keys:
        client.put_async(key, b"value")
    client.flush()


def test_unread_pushes_do_not_evict_pushes_that_were_read(start_cluster):
    cluster = start_cluster(
        node_count=3,
        settings={
            "cluster.shard_count": 1,
            "protocol.max_directory_entries": 400,
            "protocol.suspicion_timeout": "1900ms",
        },
    )
    writer, reader = cluster.connect(0), cluster.connect(1)
    keys = [f"run/read/{index}" for index in range(20)]
    with reader.subscribe("run/"):
        write_blobs(writer, keys)
        assert count_misses(reader, keys) == 0
        cluster.get_status(1)  # It makes the daemon collect the reads of its workers.
        for batch_index in range(60):
            write_blobs(writer, [f"run/unread/{batch_index}/{index}" for index in range(20)])
        assert count_misses(reader, keys) == 0
        assert count_misses(reader, ["run/unread/0/0"]) == 1


def test_snapshot_of_untracked_absent_keys_ignores_other_writes(start_cluster):
    cluster = start_cluster(node_count=3, settings={"cluster.shard_count": 1, "protocol.max_directory_entries": 4})
    writer, reader = cluster.connect(0), cluster.connect(1)
    keys = [f"absent/{index}" for index in range(5000)]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        snapshot = executor.submit(reader.get_snapshot, keys, timeout=20)
        while not snapshot.done():
            writer.put("other", b"")
    assert snapshot.result() == [None] * len(keys)
