import contextlib
import re
import signal
from pathlib import Path

import coblob
from support.daemon import send_signal
from support.known_issues import check_promise, expect_failure
from support.polling import wait_until

VALUE_SIZE = 100_000


def get_parent_change_count(cluster, index):
    return cluster.get_status(index)["counters"]["parent_changes"]


@expect_failure("leases queue behind the uploaded bytes on the one stream to the parent")
def test_child_keeps_its_parent_while_a_put_fills_its_link(start_cluster):
    cluster = start_cluster(node_count=3, cache_node_count=1, namespaces=True)
    client = cluster.connect(3)
    client.put("small", b"")
    cluster.run_dev("limit-bandwidth", "--node=3", "--mbit-per-second=5", "--queue-ms=20")
    first_count = get_parent_change_count(cluster, 3)
    with contextlib.suppress(coblob.Error):
        client.put("table", bytes(3 << 20), timeout=8)
    change_count = get_parent_change_count(cluster, 3) - first_count
    check_promise(change_count == 0, f"the child changed its parent {change_count} times")


@expect_failure("the copies from the former parent keep their memory for 10 s, and the cache cannot evict them")
def test_full_child_caches_other_keys_after_a_parent_change(start_cluster):
    cluster = start_cluster(node_count=4, memory="256MiB", cache_node_count=1)
    cluster.terminate_nodes(4)
    config_path = Path(cluster.get_node(4)["config"])
    config_path.write_text(re.sub(r"(?m)^total = .*$", f"total = {64 << 20}", config_path.read_text()))
    cluster.restart_nodes(4)
    client = cluster.connect(4, timeout=60)
    old_keys, new_keys = [f"old/{index}" for index in range(700)], [f"new/{index}" for index in range(20)]
    for key in old_keys + new_keys:
        client.put(key, bytes(VALUE_SIZE))

    def count_misses(keys):
        first_count = client.miss_count
        for key in keys:
            client.get(key)
        return client.miss_count - first_count

    count_misses(old_keys)
    parent_index = cluster.get_parent_index(4)
    send_signal(cluster, parent_index, signal.SIGTERM)
    wait_until(lambda: cluster.get_parent_index(4) not in (None, parent_index), "another parent")
    miss_counts = [count_misses(new_keys) for _ in range(5)]
    check_promise(min(miss_counts) <= len(new_keys) // 2, f"passes over {len(new_keys)} keys had {miss_counts} misses")
