"""Two errors of a cache-only node do not name their cause."""

import pytest

import coblob
from support.daemon_process import copy_config
from support.known_issues import KnownIssueError, expect_known_issue
from support.polling import wait_until

STORAGE_NODE_COUNT = 3
CHILD = STORAGE_NODE_COUNT


@expect_known_issue("the error blames the owner of the shard")
def test_call_without_a_parent_names_the_cause(start_cluster):
    cluster = start_cluster(node_count=STORAGE_NODE_COUNT, cache_node_count=1)
    client = cluster.connect(CHILD, timeout=0.3)
    cluster.kill_nodes(*range(STORAGE_NODE_COUNT))
    wait_until(lambda: cluster.get_parent_index(CHILD) is None, "the loss of the parent")
    with pytest.raises(coblob.UnavailableError) as failure:
        client.get("key")
    if "parent" not in str(failure.value):
        raise KnownIssueError(str(failure.value))


@expect_known_issue("the seed closes the connection without an answer")
def test_child_without_tls_names_the_cause(start_cluster, start_daemon):
    seed_address = start_cluster(node_count=STORAGE_NODE_COUNT, tls=True).get_node(0)["peer_address"]
    cluster = start_cluster(node_count=STORAGE_NODE_COUNT, cache_node_count=1)
    settings = {"node.socket": "worker.sock", "node.state_directory": "state", "admin.listen": ""}
    daemon = start_daemon(copy_config(cluster, CHILD, settings | {"cache.seed_addresses": [seed_address]}))
    wait_until(lambda: f"{seed_address}: " in daemon.read_log(), "a failed connection")
    if "TLS" not in daemon.read_log().rpartition(f"{seed_address}: ")[2]:
        raise KnownIssueError(daemon.read_log())
