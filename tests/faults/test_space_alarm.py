"""Under etcd's NOSPACE alarm no record can change. The nodes name the alarm, serve what they can, and recover."""

import http.server
import json
import struct
import threading
import urllib.error
import urllib.request

import pytest

import coblob
from support.daemon import check_blobs, store_blobs, wait_for_log
from support.daemon_process import write_extra_config
from support.etcd import Etcd
from support.placement import Placement
from support.polling import wait_until

NOSPACE_REPLY = json.dumps({"code": 8, "message": "etcdserver: mvcc: database space exceeded"}).encode()
NODE_COUNT = 5
KILLED_INDEX = 4
RETAINED_ENTRY_COUNT = 4096
EMPTY_ENTRY_KIND = 0
# The version, the position, the kind, the proposer and its two positions. Each position is an index and an ID.
ENTRY_HEADER = struct.Struct("<B2QBI4Q")


def has_put(transaction):
    operations = transaction.get("success", []) + transaction.get("failure", [])
    return any("request_put" in operation or has_put(operation.get("request_txn", {})) for operation in operations)


class QuotaHandler(http.server.BaseHTTPRequestHandler):
    """Models an etcd whose quota also counts the puts of nested transactions, which etcd 3.4 omits."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        status, reply = 429, NOSPACE_REPLY
        if not (self.server.has_alarm and has_put(json.loads(body))):
            status, reply = self._forward_request(body)
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    def _forward_request(self, body):
        url = self.server.get_etcd_url() + self.path
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body, timeout=60) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def log_message(self, *_):
        pass


@pytest.fixture
def proxy():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), QuotaHandler) as server:
        server.has_alarm = False
        server.handle_error = lambda *_: None  # A killed node resets its connections.
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def wait_for_alarm(cluster, index):
    wait_until(lambda: cluster.get_status(index)["has_etcd_space_alarm"], f"node {index} to report the alarm")
    assert "NOSPACE" in cluster.run_dev("fetch", f"--node={index}", "/ready", check=False).stderr
    assert "NOSPACE" in cluster.run_cli(index, "status", text=True).stdout.splitlines()[0]
    assert "coblob_etcd_space_alarm 1" in cluster.fetch_page(index, "/metrics")
    wait_for_log(cluster, index, "etcdctl alarm disarm")


@pytest.mark.parametrize("counts_nested_puts", [False, True])
def test_failover_waits_for_the_end_of_the_alarm_while_other_shards_serve(start_cluster, proxy, counts_nested_puts):
    def connect_proxy(cluster):
        proxy.get_etcd_url = lambda: cluster.read_description()["etcd"][0]["url"]

    settings = {"etcd.endpoints": [f"http://127.0.0.1:{proxy.server_port}"]} if counts_nested_puts else {}
    cluster = start_cluster(before_start=connect_proxy, node_count=NODE_COUNT, settings=settings)
    etcd = Etcd(cluster)
    placement = Placement(cluster.get_status())
    affected_keys = placement.find_keys(20, lambda members: KILLED_INDEX in members)
    other_keys = placement.find_keys(20, lambda members: KILLED_INDEX not in members)
    client = cluster.connect(timeout=60)
    blobs = {key: (client.put(key, b"old"), b"old") for key in affected_keys}

    etcd.set_space_alarm(True)
    proxy.has_alarm = True
    items = etcd.read_items()
    cluster.kill_nodes(KILLED_INDEX)
    for index in range(KILLED_INDEX):
        wait_for_alarm(cluster, index)
    with pytest.raises((coblob.UnavailableError, coblob.OutcomeUnknownError)):
        client.put(affected_keys[0], b"pending", timeout=8)
    del blobs[affected_keys[0]]
    other_blobs = {key: (client.put(key, b"new"), b"new") for key in other_keys}
    check_blobs(cluster.connect(1), other_blobs)
    assert set(etcd.read_items()) <= set(items)

    proxy.has_alarm = False
    etcd.set_space_alarm(False)
    cluster.wait_until_ready()
    check_blobs(client, blobs | other_blobs)
    for key in affected_keys:
        client.put(key, b"new", timeout=20)
    cluster.wait_until_replicated()


def test_status_reports_that_the_alarm_prevents_a_restart(start_cluster, start_daemon):
    cluster = start_cluster(node_count=4)
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect(), blob_count=10)

    def is_stop_without_consequence():
        status = cluster.get_status()
        return status["is_safe_to_stop"] and not status["stop_consequence"]

    wait_until(is_stop_without_consequence, "node 0 to be safe to stop")
    etcd.set_space_alarm(True)
    wait_until(lambda: "NOSPACE" in cluster.get_status()["stop_consequence"], "the alarm in the status", timeout=3)
    assert "Safe to stop  only for the data" in cluster.run_cli(0, "status", text=True).stdout
    daemon = start_daemon(write_extra_config(cluster, "extra"))
    wait_until(lambda: "etcdctl alarm disarm" in daemon.read_log(), "the starting daemon to name the alarm")

    etcd.set_space_alarm(False)
    daemon.wait_until_serving()
    wait_until(is_stop_without_consequence, "node 0 to be safe to stop")
    with coblob.connect(daemon.socket, timeout=60) as client:
        check_blobs(client, blobs)


def read_last_entry(etcd):
    return max(etcd.read_items("log/").values(), key=lambda item: item.revision).value


def append_empty_entries(etcd, count):
    """Append copies of the last entry, which must be empty. Each names the one before it as effective."""
    last_entry, last_index = read_last_entry(etcd), etcd.read_items("log_head")["log_head"].version
    version, _, entry_id, kind, proposer, *_ = ENTRY_HEADER.unpack_from(last_entry)
    for index in range(last_index, last_index + count):
        base, entry_id = (index, entry_id), entry_id + 1
        header = ENTRY_HEADER.pack(version, 0, entry_id, kind, proposer, *base, *base)
        etcd.put_values(
            {
                f"log/{index:016x}/{entry_id:016x}": header + last_entry[ENTRY_HEADER.size :],
                "log_head": struct.pack("<Q", entry_id),
            }
        )


def test_log_is_trimmed_under_the_alarm(start_cluster):
    cluster = start_cluster(node_count=3)
    etcd = Etcd(cluster)
    blobs = store_blobs(cluster.connect(), blob_count=10)
    wait_until(lambda: ENTRY_HEADER.unpack_from(read_last_entry(etcd))[3] == EMPTY_ENTRY_KIND, "an empty entry")
    cluster.pause_nodes(0, 1, 2)
    append_empty_entries(etcd, RETAINED_ENTRY_COUNT + 200)
    etcd.set_space_alarm(True)
    assert len(etcd.read_items("log/")) > RETAINED_ENTRY_COUNT + 200
    cluster.resume_nodes(0, 1, 2)

    wait_for_alarm(cluster, 0)
    wait_until(lambda: len(etcd.read_items("log/")) <= RETAINED_ENTRY_COUNT + 1, "the trimming of the log")
    assert len(etcd.read_items("log/")) >= RETAINED_ENTRY_COUNT
    with pytest.raises(urllib.error.HTTPError):
        etcd.put_value("unrelated", b"")

    # A starting node checks the whole log.
    etcd.set_space_alarm(False)
    cluster.kill_nodes(0)
    cluster.restart_nodes(0)
    check_blobs(cluster.connect(0, timeout=30), blobs)
