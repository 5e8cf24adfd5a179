"""Splits a cluster into two groups that use different branches of a restored etcd."""

import shutil
import time

from support.etcd import Etcd
from support.placement import Placement

# Twice the mean poll interval of six nodes. A shorter interval between two reads is no outage.
MIN_OUTAGE_SECONDS = 3


def replace_etcd_data(cluster, source_directory):
    """Restart the killed etcd with the data in source_directory."""
    [data_directory] = cluster.directory.glob("data-*/etcd0")
    shutil.rmtree(data_directory)
    shutil.copytree(source_directory, data_directory)
    cluster.restart_etcd()


def start_forked_cluster(start_cluster, backup_directory):
    """Return the cluster, the nodes for which "key" is b"old", and those for which it is b"new".

    etcd has the snapshot from before that write. Its current data is in backup_directory / "current".
    """
    cluster = start_cluster(node_count=6, settings={"cluster.shard_count": 1}, namespaces=True)
    cluster.connect().put("key", b"old", timeout=60)
    member_indices = Placement(cluster.get_status()).shard_members[0]
    spare_indices = sorted(set(range(6)) - set(member_indices))
    cut_indices = [member_indices[2], *spare_indices[:2]]
    other_indices = [*member_indices[:2], spare_indices[2]]
    etcd = Etcd(cluster)
    etcd.kill_member()
    [data_directory] = cluster.directory.glob("data-*/etcd0")
    shutil.copytree(data_directory, backup_directory / "snapshot")
    cluster.partition_nodes(cut_indices, other_indices)
    # An isolation from etcd can end only together with the partition, which would let queued messages pass.
    cluster.pause_nodes(*cut_indices)
    resume_time = time.monotonic() + MIN_OUTAGE_SECONDS
    cluster.restart_etcd()
    cluster.connect(other_indices[0]).put("key", b"new", timeout=60)
    cluster.wait_until_replicated(other_indices[0])

    etcd.kill_member()
    shutil.copytree(data_directory, backup_directory / "current")
    replace_etcd_data(cluster, backup_directory / "snapshot")
    time.sleep(max(0, resume_time - time.monotonic()))
    cluster.resume_nodes(*cut_indices)
    return cluster, cut_indices, other_indices
