import os
import re
import shutil
import signal
import time

import pytest

import coblob
from support.commands import BINARY_DIRECTORY, SOURCE_DIRECTORY, run_command
from support.daemon import check_blobs, store_blobs
from support.polling import wait_until

ALERTS_PATH = SOURCE_DIRECTORY / "deploy" / "alerts.yml"
ALERT_TESTS_PATH = SOURCE_DIRECTORY / "tests" / "operations" / "alerts_test.yml"
requires_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")


def fetch_metrics(cluster, index=0):
    lines = cluster.fetch_page(index, "/metrics").splitlines()
    return {line.split()[0]: float(line.split()[1]) for line in lines if not line.startswith("#")}


def is_page_available(cluster, path):
    return cluster.run_dev("fetch", "--node=0", path, check=False).returncode == 0


@requires_promtool
def test_metrics_pass_promtool(shared_cluster):
    run_command("promtool", "check", "metrics", input=shared_cluster.fetch_page(0, "/metrics"), text=True)


@requires_promtool
def test_alert_rules_pass_promtool():
    run_command("promtool", "check", "rules", ALERTS_PATH)
    run_command("promtool", "test", "rules", ALERT_TESTS_PATH)


def test_each_alert_has_a_rule_test():
    tested_names = set(re.findall(r'alertname="(\w+)"', ALERT_TESTS_PATH.read_text()))
    assert tested_names == set(re.findall(r"- alert: (\w+)", ALERTS_PATH.read_text()))


def test_alerts_and_manual_use_existing_metrics(shared_cluster):
    text = ALERTS_PATH.read_text() + (SOURCE_DIRECTORY / "docs" / "operations.md").read_text()
    exported_names = set(re.findall(r"coblob_\w+", shared_cluster.fetch_page(0, "/metrics")))
    assert set(re.findall(r"coblob_[a-z]\w+", text)) <= exported_names


def test_metrics_count_hits_misses_and_writes(start_cluster):
    cluster = start_cluster(settings={"cluster.cache_lease": "3s"})
    client = cluster.connect()
    client.put("key", b"value")
    for _ in range(100):
        client.get("key")
    metrics = fetch_metrics(cluster)
    assert metrics["coblob_cache_misses_total"] == 1
    assert metrics["coblob_cache_hits_total"] == 99
    assert metrics['coblob_writes_total{status="ok"}'] == metrics["coblob_write_duration_seconds_count"] == 1
    assert metrics["coblob_workers"] == 1


def test_metrics_and_status_give_read_waits_by_cause_and_owner(start_cluster):
    cluster = start_cluster(settings={"cluster.shard_count": 1})
    status = cluster.get_status()
    owner = next(node["name"] for node in status["nodes"] if node["id"] == status["shards"][0]["members"][0])
    reader_index = 1 if owner == "node0" else 0
    client = cluster.connect(reader_index)
    for key, size in (("small", 1), ("large", 1 << 20)):
        client.put(key, bytes(size))
        client.get(key)

    waits = cluster.get_status(reader_index)["read_waits"]
    metrics = fetch_metrics(cluster, reader_index)
    text = run_command(
        BINARY_DIRECTORY / "coblob", "status", "--socket", cluster.get_socket(reader_index), text=True
    ).stdout
    for cause in ("new_key", "large_value"):
        assert metrics[f'coblob_read_waits_total{{cause="{cause}"}}'] == waits["by_cause"][cause]["read_count"] == 1
        seconds = metrics[f'coblob_read_wait_seconds_total{{cause="{cause}"}}']
        assert 0 < seconds == pytest.approx(waits["by_cause"][cause]["seconds"])
        assert re.search(rf"^{cause} +1 +\d", text, re.MULTILINE)
    assert [entry["name"] for entry in waits["by_owner"]] == [owner]
    assert metrics[f'coblob_owner_read_wait_seconds_total{{owner="{owner}"}}'] > 0
    assert re.search(rf"FOR OWNER\n[\d.]+ +{owner}\n", text)


def test_metrics_give_the_stage_of_a_waiting_write_and_the_message_types(start_cluster):
    cluster = start_cluster(node_count=3, settings={"cluster.shard_count": 1})
    status = cluster.get_status()
    indices = {node["id"]: int(node["name"].removeprefix("node")) for node in status["nodes"]}
    owner_index, backup_index, _ = (indices[member] for member in status["shards"][0]["members"])
    client = cluster.connect(owner_index)
    name = 'coblob_waiting_writes{stage="replication"}'
    client.put("key", b"1")
    assert fetch_metrics(cluster, owner_index)[name] == 0

    cluster.pause_nodes(backup_index)
    with pytest.raises(coblob.Error):
        client.put("key", b"2", timeout=0.2)

    metrics = fetch_metrics(cluster, owner_index)
    assert metrics[name] == 1
    assert metrics['coblob_sent_messages_by_type_total{type="Append"}'] >= 4


def test_polling_with_a_zero_timeout_counts_no_failed_read(start_cluster):
    cluster = start_cluster()
    client = cluster.connect(0)

    def count_failed_reads(prefix):
        initial_count = fetch_metrics(cluster)["coblob_failed_reads_total"]
        for index in range(300):
            with pytest.raises(coblob.TimeoutError):
                client.wait_for_any({f"{prefix}{index}": 0}, 0)
            time.sleep(0.001)  # A request that is cancelled in the client's queue never reaches the daemon.
        return fetch_metrics(cluster)["coblob_failed_reads_total"] - initial_count

    # A daemon that is descheduled for 100 ms does fail a fetch, so one of three batches suffices.
    assert min(map(count_failed_reads, "abc")) == 0


def test_node_of_a_degraded_cluster_is_healthy_but_not_ready_or_safe_to_stop(start_cluster):
    cluster = start_cluster(node_count=3)
    wait_until(lambda: cluster.get_status()["is_safe_to_stop"], "node 0 to be safe to stop")
    assert "writes fail until it returns" in cluster.get_status()["stop_consequence"]
    cluster.signal_etcd(signal.SIGSTOP)
    cluster.pause_nodes(1)
    wait_until(lambda: not cluster.get_status()["is_safe_to_stop"], "node 0 to be unsafe to stop")
    wait_until(lambda: not is_page_available(cluster, "/ready"), "/ready to fail")
    assert is_page_available(cluster, "/health")
    cluster.signal_etcd(signal.SIGCONT)
    cluster.resume_nodes(1)
    wait_until(lambda: is_page_available(cluster, "/ready"), "/ready to succeed")


def test_status_names_the_node_that_delays_writes(start_cluster):
    cluster = start_cluster(settings={"cluster.shard_count": 1})
    index_by_id = {cluster.get_status(index)["id"]: index for index in range(5)}
    member_indices = [index_by_id.pop(node_id) for node_id in cluster.get_status()["shards"][0]["members"]]
    _, slow_index = index_by_id.popitem()
    client = cluster.connect(member_indices[0])
    check_blobs(cluster.connect(slow_index), store_blobs(client, blob_count=10))
    cluster.pause_nodes(slow_index)
    store_blobs(client, blob_count=10)
    slowest = max(cluster.get_status(member_indices[0])["nodes"], key=lambda node: node["write_delay_ms"])
    assert slowest["name"] == f"node{slow_index}"
    assert slowest["write_delay_ms"] > 0


def test_status_names_the_hottest_key(cluster):
    client = cluster.connect()
    check_blobs(client, store_blobs(client, blob_count=20))

    def is_reported_as_hottest():
        for _ in range(20):
            client.put(b"hot\xff", b"value")
            for _ in range(500):
                client.get(b"hot\xff")
        statuses = [cluster.get_status(index) for index in range(5)]
        return all(
            r"hot\xff" in [entry["key"] for status in statuses for entry in status[field][:1]]
            for field in ("most_read_keys", "most_invalidated_keys")
        )

    wait_until(is_reported_as_hottest, "the hot key to be listed first")


def test_status_names_the_process_that_pins_memory(cluster):
    client = cluster.connect()
    client.put("key", bytes(1 << 20))
    view = client.get("key")
    client.delete("key")
    wait_until(lambda: cluster.get_status()["workers"][0]["retained_bytes"] >= len(view), "the pin to be reported")
    assert cluster.get_status()["workers"][0]["pid"] == os.getpid()
