"""A daemon of the previous release cannot read the records of this one."""

from support.cli_blobs import put_blob
from support.commands import PREVIOUS_BINARY_DIRECTORY, require_previous_release
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until

pytestmark = require_previous_release


def test_daemon_that_was_paused_during_the_upgrade_reports_no_loss(start_cluster, start_daemon):
    settings = {"protocol.drain_timeout": "1s", "cluster.shard_count": 1, "protocol.rebalance_delay": "1s"}
    cluster = start_cluster(PREVIOUS_BINARY_DIRECTORY, node_count=5, settings=settings)
    member_indices = Placement(cluster.get_status()).shard_members[0]
    paused_index, spare_index = set(range(5)) - set(member_indices)
    put_blob(cluster, 0, "key", b"value")
    cluster.pause_nodes(paused_index)
    # Without etcd the spare stays a voter, so that the new daemons are four of five.
    Etcd(cluster).kill_member()
    cluster.terminate_nodes(*member_indices, spare_index)
    Etcd(cluster).restart_member()
    daemons = [start_daemon(cluster.get_node(index)["config"]) for index in [*member_indices, spare_index]]
    for daemon in daemons:
        daemon.wait_until_serving()
    wait_until(lambda: daemons[0].get_status()["under_replicated_shard_count"] == 0, "full replication")
    cluster.resume_nodes(paused_index)
    wait_until(lambda: cluster.get_status(paused_index)["record_problem"], "the daemon to read etcd")
    result = cluster.run_cli(paused_index, "get", "key", "--timeout=1", check=False)
    assert b"unavailable" in result.stderr, result
    assert cluster.get_status(paused_index)["lost_shard_count"] == 0
