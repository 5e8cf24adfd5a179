"""A Cluster in which node N is in the failure domain rack{N % 3}."""

import json
from pathlib import Path

from support.daemon_process import read_settings
from support.polling import wait_until

DOMAIN_COUNT = 3


def list_shard_domains(status):
    domains = {node["id"]: node["failure_domain"] for node in status["nodes"]}
    return [{domains[member] for member in shard["members"] if member in domains} for shard in status["shards"]]


def wait_until_separated(cluster):
    def is_separated():
        status = cluster.get_status()
        has_all_domains = all(len(domains) == DOMAIN_COUNT for domains in list_shard_domains(status))
        return has_all_domains and status["under_replicated_shard_count"] == 0

    wait_until(is_separated, "each shard to have a member in each domain", timeout=120)


def start_cluster_in_domains(start_cluster, node_count, settings=None, memory="64MiB", **options):
    """`coblob dev` gives each node its own domain, so the cluster restarts with other configs."""
    settings = {"cluster.shard_count": 3 * node_count} | (settings or {})
    cluster = start_cluster(node_count=node_count, memory=memory, settings=settings, **options)
    cluster.terminate_nodes(*range(node_count))
    for index in range(node_count):
        path = Path(cluster.get_node(index)["config"])
        settings = read_settings(path) | {"node.failure_domain": f"rack{index % DOMAIN_COUNT}"}
        path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    cluster.restart_nodes(*range(node_count))
    cluster.wait_until_ready()
    wait_until_separated(cluster)
    return cluster
