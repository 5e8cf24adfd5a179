"""A running node recognizes a second rebuild from the same files only by its later wall-clock time."""

import os
import time

from support.etcd import Etcd
from support.known_issues import KnownIssueError, expect_known_issue
from support.polling import wait_until
from support.rebuild import export_all_records, run_record_command

# A node that refuses etcd checks it for a rebuild at least once a second.
EXIT_TIMEOUT_SECONDS = 4


@expect_known_issue("the second rebuild has the earlier time, like an older state of etcd")
def test_declared_node_exits_after_the_second_rebuild(start_cluster, preload_library):
    cluster = start_cluster(node_count=3, settings={"protocol.drain_timeout": "1s"})
    cluster.terminate_nodes(0, 1, 2)
    paths = export_all_records(cluster)
    Etcd(cluster).delete_keys()
    environment = os.environ | preload_library.make_wall_clock_environment(3600)
    run_record_command(cluster, 0, "--restore-records", *paths, env=environment)
    [index] = cluster.add_nodes()
    wait_until(lambda: cluster.get_status(index)["phase"] == "serving", "the node to join")
    Etcd(cluster).delete_keys()
    run_record_command(cluster, 0, "--restore-records", *paths, "--destroyed", f"node{index}")

    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    wait_until(lambda: index not in cluster.get_running_indices() or time.monotonic() > deadline, "the deadline")
    if index in cluster.get_running_indices():
        raise KnownIssueError(f"the declared node {index} still runs")
    assert "etcd was rebuilt" in cluster.read_log(index)
