"""The assessment of a failure domain's restart considers the disk logs of the other members."""

from support.daemon_process import copy_config
from support.persistence import SETTINGS, wait_for_checkpoints
from support.polling import wait_until


def get_domain_status(cluster, name):
    return next(domain for domain in cluster.get_status(0)["failure_domains"] if domain["name"] == name)


def test_domain_with_the_only_working_disk_log_is_not_safe_to_stop(start_cluster, preload_library, tmp_path):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    failure_file = tmp_path / "failure"
    environment = preload_library.make_sync_fault_environment(tmp_path / "stall", failure_file)
    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0)
    cluster.restart_nodes(1, 2, environment=environment)
    client = cluster.connect(0, timeout=30)
    client.put("key", b"old", durable=True)
    wait_for_checkpoints(cluster)
    wait_until(lambda: get_domain_status(cluster, "node0")["is_safe_to_stop"], "a safe restart of node0")

    failure_file.touch()
    client.put("key", b"new", durable=True)
    wait_until(lambda: "working disk log" in cluster.get_status(0)["stop_consequence"], "the failure of both disks")
    domain = get_domain_status(cluster, "node0")
    assert not domain["is_safe_to_stop"]
    assert "working disk log" in domain["stop_consequence"]
    assert get_domain_status(cluster, "node1")["is_safe_to_stop"]

    failure_file.unlink()
    wait_until(lambda: get_domain_status(cluster, "node0")["is_safe_to_stop"], "the recovery of the disks")


def test_last_domain_with_persistence_is_safe_to_stop(start_cluster, start_daemon):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0)
    for index in (1, 2):
        start_daemon(copy_config(cluster, index, {"persistence.enabled": False}))
    wait_until(lambda: "working disk log" in cluster.get_status(0)["stop_consequence"], "the reports of both nodes")
    assert get_domain_status(cluster, "node0")["is_safe_to_stop"]
