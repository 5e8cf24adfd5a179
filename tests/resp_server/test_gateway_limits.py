"""Oversized requests, stalled clients, outages and stops."""

import contextlib
import itertools
import signal
import socket
from pathlib import Path

import pytest

from support.daemon import discard_cluster
from support.gateway import encode_request
from support.polling import wait_until

MEBIBYTE = 1 << 20


def test_oversized_value_is_refused_before_it_is_sent(connection, key):
    connection.socket.sendall(encode_request("SET", key, "")[:-5] + b"%d\r\n" % (256 * MEBIBYTE + 1))
    assert connection.read_reply() == "ERR an argument has 268435457 bytes, but the limit is 268435456"
    embedded_request = encode_request("SET", key, "embedded")
    for _ in range(256):
        connection.socket.sendall(embedded_request.ljust(MEBIBYTE, b"\n"))
    connection.socket.sendall(b"x\r\n")
    assert connection.run_request("GET", key) is None


def test_other_request_limits_keep_the_connection(connection, key):
    replies = connection.run_pipeline(["MGET", *[key] * 100_000], ["GET", "k" * 1025], ["SET", "", 1], ["PING"])
    assert replies == [
        "ERR the request has 100001 arguments, but the limit is 100000",
        "ERR the key has 1025 bytes, but must have 1 to 1024",
        "ERR the key has 0 bytes, but must have 1 to 1024",
        "PONG",
    ]
    assert connection.run_request("MGET", *[key] * 99_999) == [None] * 99_999
    connection.run_request("SET", key, bytes(MEBIBYTE))
    assert connection.run_request("MGET", *[key] * 513).startswith("RESOURCE_EXHAUSTED the reply exceeds")
    assert connection.run_request("DEL", key) == 1


@pytest.mark.parametrize(
    ("request_bytes", "expected_cause"),
    [
        (b"*-5\r\n", "digits and CRLF"),
        (b"*1\r\n$99999999999999999999\r\n", "digits and CRLF"),
        (b"*1\r\n:1\r\n", "expected '$'"),
        (b"*1\r\n$2\r\nPING\r\n", "not followed by CRLF"),
        (b"x" * 5000, "inline request exceeds"),
        (b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\n", "not HTTP"),
    ],
    ids=range(6),
)
def test_malformed_request_ends_the_connection(gateway, connection, key, request_bytes, expected_cause):
    connection.socket.sendall(b"PING\r\n" + request_bytes + encode_request("SET", key, bytes(MEBIBYTE)))
    assert connection.read_reply() == "PONG"
    assert expected_cause in connection.read_reply()
    assert connection.is_closed_by_server()
    assert gateway.run_redis_cli("EXISTS", key).stdout == "0\n"


def test_half_closed_connection_gets_all_replies(connection, key):
    connection.socket.sendall(encode_request("INCR", key) * 50 + encode_request("DEL", key)[:-1])
    connection.socket.shutdown(socket.SHUT_WR)
    assert [connection.read_reply() for _ in range(50)] == list(range(1, 51))
    assert connection.is_closed_by_server()


def test_request_memory_is_shared_and_returned(shared_cluster, start_gateway, key):
    gateway = start_gateway(shared_cluster.get_socket(0), "--max-request-memory=4MiB")
    with gateway.connect() as first, gateway.connect() as second:
        reply, next_reply = first.run_pipeline(["SET", key, bytes(8 * MEBIBYTE)], ["EXISTS", key])
        assert reply.startswith("RESOURCE_EXHAUSTED")
        assert "--max-request-memory" in reply
        assert next_reply == 0
        replies = first.run_pipeline(["MULTI"], *[["APPEND", key, bytes(10_000)]] * 500, ["EXEC"])
        assert any(reply.startswith("RESOURCE_EXHAUSTED") for reply in replies)
        assert replies[-1].startswith("EXECABORT")
        wait_until(lambda: second.run_request("SET", key, bytes(2 * MEBIBYTE)) == "OK", "the memory to be returned")


def test_connection_limit(shared_cluster, start_gateway):
    gateway = start_gateway(shared_cluster.get_socket(0), "--max-connections=2")
    with gateway.connect() as first, gateway.connect(), gateway.connect() as third:
        assert third.run_request("PING") == "ERR max number of clients reached"
        assert first.run_request("PING") == "PONG"
        first.close()
        wait_until(lambda: gateway.run_redis_cli("PING", check=False).stdout == "PONG\n", "a free connection")


def test_each_excess_connection_gets_the_error(shared_cluster, start_gateway):
    gateway = start_gateway(shared_cluster.get_socket(0), "--max-connections=1")
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(gateway.connect()) for _ in range(150)]
        assert {connection.read_reply() for connection in connections[1:]} == {"ERR max number of clients reached"}


def test_busy_connection_returns_the_memory_of_an_answered_request(shared_cluster, start_gateway, key):
    gateway = start_gateway(shared_cluster.get_socket(0), "--max-request-memory=4MiB")
    with gateway.connect() as first, gateway.connect() as second:
        assert first.run_request("SET", key, bytes(2 * MEBIBYTE)) == "OK"

        def try_write():
            assert first.run_request("PING") == "PONG"
            return second.run_request("SET", key, bytes(2 * MEBIBYTE)) == "OK"

        wait_until(try_write, "the memory of the first request", timeout=5, interval=0.01)


def test_idle_connections_keep_no_memory_of_long_requests(shared_cluster, start_gateway):
    gateway = start_gateway(shared_cluster.get_socket(0))
    request = encode_request("UNKNOWN", *[""] * 99_999)

    def read_private_bytes():
        return int(Path(f"/proc/{gateway.process.pid}/status").read_text().split("RssAnon:")[1].split()[0]) << 10

    with contextlib.ExitStack() as stack:
        for _ in range(60):
            connection = stack.enter_context(gateway.connect())
            connection.socket.sendall(request)
            assert connection.read_reply().startswith("ERR")
        wait_until(lambda: read_private_bytes() < 100 * MEBIBYTE, "the gateway to free its memory", timeout=5)


def test_stalled_clients_are_disconnected_but_idle_ones_are_not(shared_cluster, start_gateway, tmp_path, key):
    (tmp_path / "password").write_text("secret")
    gateway = start_gateway(shared_cluster.get_socket(0), "--stall-timeout=1s", f"--password-file={tmp_path}/password")
    with gateway.connect() as idle, gateway.connect() as non_reading:
        assert idle.run_pipeline(["AUTH", "secret"], ["SET", key, bytes(MEBIBYTE)]) == ["OK", "OK"]
        non_reading.socket.sendall(encode_request("AUTH", "secret") + encode_request("GET", key) * 1000)
        wait_until(lambda: "has read no reply for --stall-timeout" in gateway.read_log(), "the reply timeout")
        with gateway.connect() as anonymous, gateway.connect() as incomplete:
            incomplete.socket.sendall(encode_request("AUTH", "secret") + encode_request("DEL", key)[:-1])
            assert anonymous.read_reply().startswith("NOAUTH the client has not authenticated")
            assert incomplete.read_reply() == "OK"
            assert incomplete.read_reply().startswith("ERR the request has been incomplete")
            assert anonymous.is_closed_by_server()
            assert incomplete.is_closed_by_server()
        assert idle.run_request("DEL", key) == 1


def test_unsent_values_survive_an_overwrite(start_cluster, start_gateway, key):
    cluster = start_cluster(node_count=3, memory="512MiB", settings={"mirror.poison_freed_values": True})
    gateway = start_gateway(cluster.get_socket(0))
    size = 20 * MEBIBYTE
    with gateway.connect() as reader, gateway.connect() as writer:
        assert writer.run_request("SET", key, b"a" * size) == "OK"
        reader.socket.sendall(encode_request("GET", key))
        reader.file.peek(1)
        for byte in (b"b", b"c"):
            assert writer.run_pipeline(["SET", key, byte * size], ["GETRANGE", key, 0, 0]) == ["OK", byte]
        assert reader.read_reply() == b"a" * size


def test_outage_gives_errors_and_keeps_the_connection(start_cluster, start_gateway, key):
    cluster = start_cluster()
    gateway = start_gateway(cluster.get_socket(0), "--timeout=1s")
    with gateway.connect() as connection, gateway.connect() as other_connection:
        wait_until(lambda: connection.run_request("SET", key, 1) == "OK", "the first write")
        cluster.pause_nodes(0)
        assert connection.run_request("SET", f"{key}/other", 1).startswith("OUTCOME_UNKNOWN")
        cluster.kill_nodes(0)
        connection.socket.sendall(encode_request("GET", key))
        assert other_connection.run_request("PING") == "PONG"
        replies = [connection.read_reply(), *connection.run_pipeline(["MGET", key, key], ["SET", key, 2])]
        assert [reply.split()[0] for reply in replies] == ["UNAVAILABLE"] * 3
        cluster.restart_nodes(0)
        wait_until(lambda: connection.run_request("GET", key) == b"1", "the gateway to reconnect")


def test_abandoned_pipeline_stops(shared_cluster, start_gateway, connection, key):
    gateway = start_gateway(shared_cluster.get_socket(0))
    with gateway.connect() as abandoned:
        abandoned.socket.sendall(encode_request("INCR", key) * 1500)
        assert abandoned.read_reply() == 1
    wait_until(lambda: "connected_clients:1\n" in gateway.run_redis_cli("INFO").stdout, "the connection to end")
    assert int(connection.run_request("GET", key)) < 1500


def test_sigterm_answers_every_executed_command(shared_cluster, start_gateway, connection, key):
    gateway = start_gateway(shared_cluster.get_socket(0))
    with gateway.connect() as writer, gateway.connect():
        writer.socket.sendall(encode_request("INCR", key) * 1500)
        assert writer.read_reply() == 1
        gateway.process.send_signal(signal.SIGTERM)
        reply_count = 1 + len(writer.file.readlines())
        assert gateway.process.wait(30) == 0
    assert int(connection.run_request("GET", key)) == reply_count


def test_gateway_exits_when_its_node_joins_a_new_cluster(start_cluster, start_gateway):
    cluster = start_cluster(node_count=3)
    gateway = start_gateway(cluster.get_socket(0))
    discard_cluster(cluster)
    cluster.restart_nodes(0, 1, 2)
    cluster.create_cluster(1)
    wait_until(lambda: gateway.process.poll() is not None, "the gateway to exit")
    assert gateway.process.returncode == 1
    assert "another cluster" in gateway.read_log()


def test_quota_refuses_growth_but_not_expiry_or_deletion(start_cluster, start_gateway):
    cluster = start_cluster(node_count=3)
    cluster.run_cli(0, "policy", "set", "limited/", "--quota=1MiB")
    with start_gateway(cluster.get_socket(0)).connect() as connection:
        assert connection.run_request("SET", "limited/first", "value") == "OK"
        keys = (f"limited/{index}" for index in itertools.count())
        wait_until(lambda: connection.run_request("SET", next(keys), bytes(300_000)) != "OK", "the quota")
        assert connection.run_request("APPEND", "limited/first", bytes(MEBIBYTE)).startswith("QUOTA_EXCEEDED")
        requests = [["EXPIRE", "limited/first", 100], ["PERSIST", "limited/first"], ["GETDEL", "limited/first"]]
        assert connection.run_pipeline(*requests) == [1, 1, b"value"]
