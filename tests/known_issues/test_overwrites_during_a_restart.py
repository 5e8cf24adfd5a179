import contextlib
import re
import signal

import coblob
from support.daemon import send_signal, wait_for_exit
from support.known_issues import KnownIssueError, expect_known_issue
from support.policies import fill_until_refused

VALUE_SIZE = 60_000


def get_replica_utilization(cluster, index):
    page = cluster.fetch_page(index, "/metrics")
    used_bytes, limit_bytes = (
        float(re.search(rf'^coblob_memory_{name}_bytes{{budget="replicas"}} (\S+)$', page, re.MULTILINE)[1])
        for name in ("used", "limit")
    )
    return used_bytes / limit_bytes


@expect_known_issue("an owner charges an overwrite only its growth, although a substitute lacks the old value")
def test_substitutes_exceed_their_replica_memory_by_at_most_an_eighth(start_cluster):
    cluster = start_cluster(node_count=4, memory="64MiB")
    client = cluster.connect(0, timeout=60)
    keys = fill_until_refused(client, "blobs/", VALUE_SIZE, coblob.OutOfMemoryError)
    send_signal(cluster, 3, signal.SIGUSR2)
    wait_for_exit(cluster, 3)
    for key in keys:
        with contextlib.suppress(coblob.OutOfMemoryError):
            client.put(key, bytes(VALUE_SIZE))
    utilization = max(get_replica_utilization(cluster, index) for index in range(3))
    if utilization > 9 / 8:
        raise KnownIssueError(f"a node uses {utilization:.0%} of memory.replicas")
