import contextlib

import coblob
from support.known_issues import check_promise, expect_failure
from support.policies import MIB


@expect_failure("the writer's node must hold the value first, and counts its evictable replicas as permanent")
def test_large_put_evicts_blobs_for_its_staged_value(start_cluster):
    cluster = start_cluster(node_count=3, memory="128MiB", settings={"memory.replicas": "100MiB"})
    client = cluster.connect(timeout=60)
    client.set_policy("scratch/", evictable=True)
    for index in range(84):
        client.put(f"scratch/{index}", bytes(MIB))
    with contextlib.suppress(coblob.OutOfMemoryError):
        client.put("result", bytes(90 * MIB))
    check_promise(client.list("result"), f"out_of_memory beside {len(client.list('scratch/'))} evictable blobs")
