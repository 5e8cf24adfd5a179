"""Splits a cluster into two groups that use different branches of a restored etcd."""

import shutil
import time

import pytest

import coblob
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until
from support.repair import check_unavailable, wait_for_readiness_failure

# Twice the mean poll interval of six nodes. A shorter interval between two reads is no outage.
MIN_OUTAGE_SECONDS = 3


def replace_etcd_data(cluster, source_directory):
    """Restart the killed etcd with the data in source_directory."""
    [data_directory] = cluster.directory.glob("data-*/etcd0")
    shutil.rmtree(data_directory)
    shutil.copytree(source_directory, data_directory)
    cluster.restart_etcd()


def restore_etcd_during_partition(start_cluster, backup_directory, is_restore_observed=True, before_partition=None):
    """Return the cluster, the nodes for which "key" is b"old", and those for which it is b"new".

    etcd has the snapshot from before that write. Its current data is in backup_directory / "current". The first nodes
    are paused. The others refuse etcd if is_restore_observed, and have otherwise been paused since before the restore.
    before_partition is called with the cluster and both groups.
    """
    cluster = start_cluster(node_count=6, settings={"cluster.shard_count": 1}, namespaces=True)
    cluster.connect().put("key", b"old", timeout=60)
    # Half of the voters are a majority only with the first name, so node 0 is never cut off.
    member_indices = sorted(Placement(cluster.get_status()).shard_members[0], key=lambda index: index != 0)
    spare_indices = sorted(set(range(6)) - set(member_indices), key=lambda index: (index == 0, index))
    cut_indices = [member_indices[2], *spare_indices[:2]]
    other_indices = [*member_indices[:2], spare_indices[2]]
    if before_partition:
        before_partition(cluster, cut_indices, other_indices)
    etcd = Etcd(cluster)
    etcd.kill_member()
    [data_directory] = cluster.directory.glob("data-*/etcd0")
    shutil.copytree(data_directory, backup_directory / "snapshot")
    # An isolation from etcd can end only together with the partition, which would let queued messages pass.
    cluster.pause_nodes(*cut_indices)
    cluster.partition_nodes(cut_indices, other_indices)
    resume_time = time.monotonic() + MIN_OUTAGE_SECONDS
    cluster.restart_etcd()
    cluster.connect(other_indices[0]).put("key", b"new", timeout=60)
    cluster.wait_until_replicated(other_indices[0])
    cluster.wait_for_voter_count(len(other_indices), other_indices[0])

    if not is_restore_observed:
        cluster.pause_nodes(*other_indices)
    etcd.kill_member()
    shutil.copytree(data_directory, backup_directory / "current")
    replace_etcd_data(cluster, backup_directory / "snapshot")
    time.sleep(max(0, resume_time - time.monotonic()))
    for index in other_indices if is_restore_observed else []:
        wait_until(lambda index=index: cluster.get_status(index)["record_problem"], f"node {index} to refuse etcd")
    return cluster, cut_indices, other_indices


def attempt_fork(cluster, cut_indices, environment=None):
    """Let the paused nodes, of which one restarts, append to the restored etcd. They must serve nothing."""
    cluster.resume_nodes(*cut_indices)
    cluster.terminate_nodes(cut_indices[-1])
    cluster.restart_nodes(cut_indices[-1], environment=environment)
    wait_for_readiness_failure(cluster, cut_indices[-1], "voters")
    client = cluster.connect(cut_indices[0])
    with pytest.raises((coblob.UnavailableError, coblob.OutcomeUnknownError)):
        client.put("forked_key", b"value", timeout=8)
    check_unavailable(client, "key", timeout=1)


def restore_etcd_after_full_stop(start_cluster, backup_directory):
    """Like restore_etcd_during_partition, but all nodes are stopped, the first two since the snapshot."""
    # The other seven are over three quarters of the voters.
    cluster = start_cluster(node_count=9, settings={"cluster.shard_count": 1, "protocol.drain_timeout": "1s"})
    etcd = Etcd(cluster)
    cluster.connect().put("key", b"old", timeout=60)
    late_indices = Placement(cluster.get_status()).shard_members[0][:2]
    other_indices = sorted(set(range(9)) - set(late_indices))
    etcd.kill_member()
    cluster.terminate_nodes(*range(9))
    etcd.restart_member()
    etcd.back_up_data(backup_directory / "snapshot")
    cluster.restart_nodes(*other_indices)
    cluster.connect(other_indices[0]).put("key", b"new", timeout=60)
    cluster.terminate_nodes(*other_indices)
    etcd.back_up_data(backup_directory / "current")
    etcd.restore_data(backup_directory / "snapshot")
    return cluster, late_indices, other_indices
