"""A declared node recognizes a second rebuild from the same files, also if the first had a later wall-clock time."""

import os
import time

from support.etcd import Etcd
from support.polling import wait_until
from support.rebuild import export_all_records, run_record_command

# A node that refuses etcd checks it for a rebuild at least once a second.
REBUILD_CHECK_SECONDS = 2


def test_only_the_declared_node_exits_on_a_rebuild_with_an_earlier_time(start_cluster, preload_library):
    cluster = start_cluster(node_count=3, settings={"protocol.drain_timeout": "1s"})
    cluster.terminate_nodes(0, 1, 2)
    paths = export_all_records(cluster)
    Etcd(cluster).delete_keys()
    environment = os.environ | preload_library.make_wall_clock_environment(3600)
    run_record_command(cluster, 0, "--restore-records", *paths, env=environment)
    # For the other node, the second rebuild equals a restore of etcd to the data of an earlier one.
    declared_index, other_index = cluster.add_nodes(2)
    for index in (declared_index, other_index):
        wait_until(lambda index=index: cluster.get_status(index)["phase"] == "serving", f"node {index} to join")
    Etcd(cluster).delete_keys()
    run_record_command(cluster, 0, "--restore-records", *paths, "--destroyed", f"node{declared_index}")

    assert cluster.wait_for_exit_code(declared_index) == 1
    assert "etcd was rebuilt" in cluster.read_log(declared_index)
    wait_until(lambda: cluster.get_status(other_index)["record_problem"], f"node {other_index} to refuse etcd")
    time.sleep(REBUILD_CHECK_SECONDS)
    assert other_index in cluster.get_running_indices()
