"""After a forced repair, the salvage does not prefer the replicas of nodes that ran on a restored etcd."""

from support.etcd import Etcd
from support.forked_cluster import attempt_fork, replace_etcd_data, restore_etcd_during_partition
from support.repair import accept_loss, force_repair


def test_salvage_prefers_the_current_replicas(start_cluster, tmp_path):
    cluster, cut_indices, other_indices = restore_etcd_during_partition(start_cluster, tmp_path)
    cluster.pause_nodes(*other_indices)
    attempt_fork(cluster, cut_indices)
    Etcd(cluster).kill_member()
    saved_indices, crashed_indices = other_indices[:2], other_indices[2:]
    cluster.kill_nodes(*crashed_indices)
    cluster.terminate_nodes(*cut_indices)
    cluster.terminate_nodes(*saved_indices)
    cluster.heal_network()

    (tmp_path / "empty").mkdir(mode=0o700)
    replace_etcd_data(cluster, tmp_path / "empty")
    cluster.restart_nodes(*saved_indices)
    force_repair(cluster, saved_indices[0], crashed_indices)
    cluster.restart_nodes(*cut_indices)
    cluster.restart_nodes(*crashed_indices)
    accept_loss(cluster, saved_indices[0], ["key"])
    for index in range(len(cut_indices + other_indices)):
        client = cluster.connect(index, timeout=60)
        assert client.get("key") == b"new"
        assert client.get_many(["forked_key"]) == [None]
