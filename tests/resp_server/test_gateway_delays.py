"""Commands that wait for a paused daemon, and clients that are slow to read."""

import contextlib
import os
import signal
import socket
import threading
import time

import pytest
import redis

from support.gateway import encode_request
from support.polling import wait_until

MEBIBYTE = 1 << 20


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=3)


def run_during_pause(cluster, pause_seconds, requests_by_connection):
    """Return the last reply of each connection."""
    cluster.pause_nodes(0)
    for connection, requests in requests_by_connection.items():
        connection.socket.sendall(b"".join(encode_request(*request) for request in requests))
    time.sleep(pause_seconds)
    cluster.resume_nodes(0)
    return [[connection.read_reply() for _ in requests][-1] for connection, requests in requests_by_connection.items()]


def test_default_redis_py_gets_an_answer_before_it_resends(cluster, start_gateway):
    gateway = start_gateway(cluster.get_socket(0))
    with redis.Redis(port=gateway.port) as client:
        connection_id = client.client_id()
        cluster.pause_nodes(0)
        with pytest.raises(redis.ResponseError, match="OUTCOME_UNKNOWN"):
            client.set("key", "value")
        assert client.client_id() == connection_id


def test_gateway_receives_a_pipeline_while_its_commands_wait(cluster, start_gateway):
    """redis-py sends the whole pipeline again if a send times out."""
    gateway = start_gateway(cluster.get_socket(0), "--timeout=120s")
    value = os.urandom(MEBIBYTE)
    requests = [
        request for index in range(48) for request in (["INCR", "count"], ["SET", "key", value + b"%d" % index])
    ]
    with gateway.connect() as connection:
        cluster.pause_nodes(0)
        connection.socket.sendall(b"".join(encode_request(*request) for request in [*requests, ["GET", "key"]]))
        connection.socket.shutdown(socket.SHUT_WR)
        cluster.resume_nodes(0)
        assert [connection.read_reply() for _ in requests] == [
            reply for count in range(1, 49) for reply in (count, "OK")
        ]
        assert connection.read_reply() == value + b"47"


def test_waiting_pipelines_leave_request_memory_to_others(cluster, start_gateway):
    gateway = start_gateway(cluster.get_socket(0), "--timeout=120s", "--max-request-memory=128MiB")
    request = encode_request("SET", "key", bytes(1000))
    with gateway.connect(timeout=2) as first, gateway.connect() as second, gateway.connect() as third:
        cluster.pause_nodes(0)
        with pytest.raises(TimeoutError):
            first.socket.sendall(request * 200_000)
        second.socket.sendall(request * 15_000)
        value = bytes(40 * MEBIBYTE)
        assert third.run_request("ECHO", value) == value
        cluster.resume_nodes(0)


def test_time_to_live_does_not_end_within_a_transaction(cluster, start_gateway):
    gateway = start_gateway(cluster.get_socket(0), "--timeout=60s")
    with gateway.connect() as first, gateway.connect() as second:
        assert second.run_request("SET", "counter", 41) == "OK"
        requests = {
            first: [["MULTI"], ["SET", "limit", 0, "NX", "PX", 500], ["INCR", "limit"], ["EXEC"]],
            second: [["MULTI"], ["PEXPIRE", "counter", 500], ["INCR", "counter"], ["EXEC"]],
        }
        assert run_during_pause(cluster, 1, requests) == [["OK", 1], [1, 42]]
        wait_until(lambda: first.run_request("EXISTS", "limit", "counter") == 0, "both keys to expire")


def test_unix_expiry_time_holds_however_long_the_write_waits(cluster, start_gateway):
    gateway = start_gateway(cluster.get_socket(0), "--timeout=60s")
    with gateway.connect() as first, gateway.connect() as second, gateway.connect() as third:
        assert second.run_request("SET", "existing", 1) == "OK"
        expiry_time = int(time.time()) + 1000
        requests = {
            first: [["SET", "new", 1, "EXAT", expiry_time]],
            second: [["EXPIREAT", "existing", expiry_time]],
            third: [["COBLOB.SET", "versioned", 1, "EXAT", expiry_time]],
        }
        run_during_pause(cluster, 3, requests)
        for key in ("new", "existing", "versioned"):
            request_time = time.time()
            assert 900 < first.run_request("PTTL", key) / 1000 < expiry_time - request_time + 1.5, key


def test_wait_does_not_confirm_a_write_with_an_unknown_outcome(cluster, start_gateway):
    with start_gateway(cluster.get_socket(0), "--timeout=1s").connect() as connection:
        assert connection.run_request("WAIT", 2, 0) == 2
        cluster.pause_nodes(0)
        assert connection.run_request("SET", "key", 1).startswith("OUTCOME_UNKNOWN")
        assert connection.run_pipeline(["WAIT", 2, 0], ["WAIT", 2, 0]) == [0, 0]
        cluster.resume_nodes(0)

        def write_and_wait():
            write_reply, replica_count = connection.run_pipeline(["SET", "key", 2], ["WAIT", 2, 0])
            assert write_reply != "OK" or replica_count == 2
            return write_reply == "OK"

        wait_until(write_and_wait, "a successful write")


def test_client_that_still_sends_its_pipeline_stays_connected(cluster, start_gateway):
    gateway = start_gateway(cluster.get_socket(0), "--stall-timeout=2s")
    with gateway.connect() as connection:
        assert connection.run_request("SET", "large", bytes(8 * MEBIBYTE)) == "OK"
        connection.socket.sendall(encode_request("GET", "large") * 2)
        for _ in range(40):
            connection.socket.sendall(encode_request("INCR", "counter"))
            time.sleep(0.1)
        assert [connection.read_reply() for _ in range(42)][2:] == list(range(1, 41))


def test_sigterm_delivers_the_last_reply_to_a_slow_client_that_keeps_sending(cluster, start_gateway):
    """The replies of some of the sizes fit in the gateway's socket, but not in the client's."""
    gateway = start_gateway(cluster.get_socket(0))
    writer = cluster.connect()
    with contextlib.ExitStack() as stack:
        clients = {size: stack.enter_context(socket.socket()) for size in range(3000, 30_000, 1500)}
        for size, client in clients.items():
            writer.put(str(size), bytes(size))
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.settimeout(30)
            client.connect(("127.0.0.1", gateway.port))
            client.sendall(encode_request("GETDEL", size))
            client.recv(1, socket.MSG_PEEK)
        gateway.process.send_signal(signal.SIGTERM)
        time.sleep(3)
        for size, client in clients.items():
            client.sendall(encode_request("PING"))
            reply = b""
            with contextlib.suppress(ConnectionResetError):
                while part := client.recv(MEBIBYTE):
                    reply += part
            assert len(reply) == len(b"$%d\r\n\r\n" % size) + size
    assert gateway.process.wait(30) == 0


def test_watched_absent_key_conflicts_with_a_concurrent_creation_and_deletion(cluster, start_gateway):
    """The other client's creation and deletion take less time than the upload of the transaction's value."""
    other_client = cluster.connect(1)
    with start_gateway(cluster.get_socket(0), "--timeout=60s").connect() as connection:
        for index in range(20):
            key = f"key-{index}"
            assert connection.run_pipeline(["WATCH", key], ["MULTI"], ["SET", key, bytes(4 * MEBIBYTE)])[0] == "OK"
            sender = threading.Timer(index * 0.0001, connection.socket.sendall, [encode_request("EXEC")])
            sender.start()
            other_client.delete(key, if_version=other_client.put(key, b"other"))
            sender.join()
            # A transaction that succeeds precedes the creation, so its value has been replaced.
            connection.read_reply()
            assert connection.run_request("EXISTS", key) == 0
