import pytest

import coblob


@pytest.mark.xfail(raises=coblob.ResourceExhaustedError, reason="a hit knows only the pins of its own worker")
def test_views_of_several_workers_fail_no_write(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB", settings={"memory.replicas": "200MiB"})
    workers = [cluster.connect(0, timeout=60) for _ in range(5)]
    keys = [f"key/{index}" for index in range(45)]
    for key in keys:
        workers[0].put(key, bytes(4 << 20))
    for key in keys * 2:
        workers[0].get(key)
    views = [worker.get_many(keys[index::5]) for index, worker in enumerate(workers)]
    assert len(views) == 5
    for key in keys:
        workers[0].put(key, bytes(4 << 20), timeout=3)
