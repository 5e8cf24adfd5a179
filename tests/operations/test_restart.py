"""A restart keeps the replicas of a node, which serves its workers while it saves and loads them."""

import json
import signal

import pytest

from support.daemon import check_blobs, get_saved_file, send_signal, store_blobs, wait_for_exit, wait_for_log
from support.failure_domains import DOMAIN_COUNT, start_cluster_in_domains
from support.load import CheckedLoad
from support.persistence import SETTINGS, kill_and_recover, wait_for_checkpoints
from support.polling import wait_until

NODE_COUNT = 6


def get_domain_status(cluster, index, name):
    return json.loads(cluster.run_cli(index, "status", "--json", "--failure-domain", name).stdout)


def stop_for_restart(cluster, *indices):
    for index in indices:
        send_signal(cluster, index, signal.SIGUSR2)
    for index in indices:
        wait_for_exit(cluster, index)


def count_copied_bytes(cluster):
    return sum(cluster.get_status(index)["counters"]["backfill_bytes"] for index in cluster.get_running_indices())


def store_large_blobs(client):
    blobs = store_blobs(client, blob_count=1000)
    return blobs, sum(len(value) for _, value in blobs.values())


def wait_until_loading(cluster, index):
    wait_until(lambda: cluster.get_status(index)["leased_shard_count"] > 0, "a cache lease")
    assert "loading its replicas" in cluster.get_status(index)["readiness_failure"]


def test_domains_restart_without_a_failed_call_or_a_copy(start_cluster):
    cluster = start_cluster_in_domains(start_cluster, NODE_COUNT, memory="128MiB")
    blobs, byte_count = store_large_blobs(cluster.connect())
    with CheckedLoad([cluster.connect(index) for index in range(NODE_COUNT)], keys_per_client=4) as load:
        for domain in range(DOMAIN_COUNT):
            indices, other_index, name = [domain, domain + DOMAIN_COUNT], (domain + 1) % DOMAIN_COUNT, f"rack{domain}"
            wait_until(lambda: get_domain_status(cluster, other_index, name)["is_safe_to_stop"], "Safe to stop")  # noqa: B023
            stop_for_restart(cluster, *indices)
            assert all(get_saved_file(cluster, index).exists() for index in indices)
            assert not get_domain_status(cluster, other_index, f"rack{other_index}")["is_safe_to_stop"]
            previous_bytes = count_copied_bytes(cluster)
            cluster.restart_nodes(*indices)
            cluster.wait_until_ready()
            cluster.wait_until_replicated(other_index)
            assert count_copied_bytes(cluster) - previous_bytes < byte_count / 20
            load.wait_for_writes()
    check_blobs(cluster.connect(), blobs)
    assert "Safe to stop  yes" in cluster.run_cli(0, "status", "--failure-domain", "rack1", text=True).stdout
    result = cluster.run_cli(0, "status", "--failure-domain", "rack9", text=True, check=False)
    assert result.returncode != 0 and 'no node has the failure domain "rack9"; expected one of "rack0"' in result.stderr


def test_node_serves_while_it_saves_and_loads(start_cluster, preload_library, tmp_path):
    cluster = start_cluster(node_count=4)
    stall_file = tmp_path / "stall"
    environment = preload_library.make_file_stall_environment(stall_file)
    stop_for_restart(cluster, 0)
    cluster.restart_nodes(0, environment=environment)
    cluster.wait_until_ready()
    client = cluster.connect()
    blobs = store_blobs(client) | {f"large/{index}": (0, bytes(200_000)) for index in range(30)}
    blobs = {key: (client.put(key, value), value) for key, (_, value) in blobs.items()}
    wait_until(lambda: cluster.get_status()["replica_blob_count"] > 100, "replicas on node 0")
    cluster.wait_until_replicated()

    stall_file.touch()
    send_signal(cluster, 0, signal.SIGUSR2)
    wait_until(get_saved_file(cluster, 0).with_name("replicas.tmp").exists, "the start of the save")
    blobs |= store_blobs(client, seed=1, blob_count=50)
    check_blobs(client, blobs)
    assert not get_saved_file(cluster, 0).exists()
    stall_file.unlink()
    wait_for_exit(cluster, 0)

    stall_file.touch()
    cluster.restart_nodes(0, environment=environment)
    wait_until_loading(cluster, 0)
    blobs |= store_blobs(client, seed=2, blob_count=20)
    check_blobs(client, blobs)
    stall_file.unlink()
    cluster.wait_until_ready()
    cluster.wait_until_replicated()
    check_blobs(client, blobs)


def test_stop_during_the_load_of_all_nodes_loses_nothing(start_cluster, preload_library, tmp_path):
    indices = range(3)
    cluster = start_cluster(node_count=len(indices))
    blobs = store_blobs(cluster.connect())
    stop_for_restart(cluster, *indices)
    stall_file = tmp_path / "stall"
    stall_file.touch()
    cluster.restart_nodes(*indices, environment=preload_library.make_file_stall_environment(stall_file))
    wait_until(lambda: cluster.get_status()["phase"] == "serving", "the registration")
    for index in indices:
        send_signal(cluster, index, signal.SIGTERM)
    stall_file.unlink()
    for index in indices:
        wait_for_exit(cluster, index)
    cluster.restart_nodes(*indices)
    cluster.wait_until_ready()
    check_blobs(cluster.connect(), blobs)


def test_damage_that_the_load_finds_ends_only_the_incarnation(start_cluster):
    cluster = start_cluster(node_count=4)
    blobs = store_blobs(cluster.connect())
    stop_for_restart(cluster, 0)
    path = get_saved_file(cluster, 0)
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)
    cluster.restart_nodes(0)
    wait_for_log(cluster, 0, "replicas.bin is damaged")
    cluster.wait_until_ready()
    cluster.wait_until_replicated(timeout=20)
    check_blobs(cluster.connect(), blobs)


@pytest.mark.parametrize("is_crash", [True, False])
def test_node_with_a_disk_log_copies_only_the_changes(start_cluster, is_crash):
    cluster = start_cluster(node_count=4, settings=SETTINGS | {"protocol.backfill_delay_min_bytes": 1})
    client = cluster.connect(1)
    blobs, byte_count = store_large_blobs(client)
    wait_for_checkpoints(cluster)
    client.sync_writes()
    cluster.kill_nodes(0) if is_crash else stop_for_restart(cluster, 0)
    previous_bytes = count_copied_bytes(cluster)
    for key in list(blobs)[10:30]:
        blobs[key] = (client.put(key, b"changed"), b"changed")
    client.delete(blobs.popitem()[0])
    cluster.restart_nodes(0)
    cluster.wait_until_ready()
    wait_for_checkpoints(cluster)
    assert count_copied_bytes(cluster) - previous_bytes < byte_count / 20
    assert sum(cluster.get_status(index)["replica_blob_count"] for index in range(4)) == 3 * len(blobs)
    check_blobs(cluster.connect(0), blobs)


@pytest.mark.parametrize("size", [100, 300_000])
def test_evictable_flags_and_changed_ttls_survive_the_disk_log_and_the_saved_file(start_cluster, size):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    wait_for_checkpoints(cluster)
    client = cluster.connect()
    value = b"v" * size
    for key, ttl, new_ttl in [("longer", 500, 5000), ("limited", None, 1000), ("unlimited", 500, None)]:
        client.put(key, value, ttl=ttl, evictable=key != "limited")
        client.set_ttl(key, new_ttl)
    client.sync_writes()

    def check_metadata():
        infos = {key: client.stat(key) for key in ("longer", "limited", "unlimited")}
        assert [info.is_evictable for info in infos.values()] == [True, False, True]
        assert 4800 < infos["longer"].ttl < 5000 and 800 < infos["limited"].ttl < 1000
        assert infos["unlimited"].ttl is None
        assert all(client.get(key) == value for key in infos)

    # The first log has the changes as entries, and the second in its checkpoints.
    for _ in range(2):
        kill_and_recover(cluster)
        wait_for_checkpoints(cluster)
        check_metadata()
    cluster.terminate_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1, 2)
    cluster.wait_until_ready()
    check_metadata()
