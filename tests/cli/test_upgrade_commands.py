"""`coblob upgrade` on nodes of one release. tests/promises/test_rolling_upgrade.py mixes two."""

from support.etcd import Etcd


def test_cluster_of_one_release_needs_no_finalization(start_cluster):
    cluster = start_cluster(node_count=3, cache_node_count=1)
    status = cluster.get_status()
    version = status["cluster_version"]
    assert [node["max_cluster_version"] for node in status["nodes"]] == [status["max_cluster_version"]] * 3
    assert cluster.run_cli(0, "upgrade", "status", text=True).stdout.splitlines() == [
        f"Cluster version  {version}",
        f"Up to version {version}  3 nodes: node0 node1 node2",
        "Can finalize     not needed",
    ]
    records = Etcd(cluster).read_items("metadata/cluster_version")
    assert f"The cluster version is {version}," in cluster.run_cli(0, "upgrade", "finalize", text=True).stdout
    assert Etcd(cluster).read_items("metadata/cluster_version") == records
    for command in ("status", "finalize"):
        result = cluster.run_cli(3, "upgrade", command, text=True, check=False)
        assert result.returncode != 0 and "on a storage node" in result.stderr
