"""Peers without credentials, users without permission and malformed input are refused without disturbing others."""

import contextlib
import os
import random
import shutil
import socket
import ssl
import struct
from pathlib import Path

import pytest

from support.commands import BINARY_DIRECTORY, run_coblob, run_command
from support.daemon import wait_for_log
from support.load import CheckedLoad
from support.polling import wait_until

WIRE_VERSION = 6
CONTROL_CHANNEL = 0
PROBE_CHANNEL = 3
UNUSED_NODE_ID = 1000
WORKER_GROUP_ID = 54321
UNPRIVILEGED_ID = 65534


def prefix_with_size(data):
    return struct.pack("<I", len(data)) + data


def encode_hello(cluster, greeting=b"", wire_version=WIRE_VERSION, channel=CONTROL_CHANNEL):
    """Return the handshake of a connection to node 0, as in src/transport/hello.h."""
    sender = struct.pack("<I", UNUSED_NODE_ID) + prefix_with_size(cluster.get_node(1)["peer_address"].encode())
    receiver = struct.pack("<IB", cluster.get_status()["id"], channel)
    hello = prefix_with_size(b"default") + sender + receiver + prefix_with_size(greeting)
    return b"CBLB" + struct.pack("<I", wire_version) + prefix_with_size(hello)


def fetch_greeting(cluster):
    """Return a greeting that node 0 accepts: its own."""
    with connect_as_peer(cluster) as connection, connection.makefile("rb") as stream:
        connection.sendall(encode_hello(cluster, channel=PROBE_CHANNEL))
        _, _, fields = stream.read().partition(cluster.get_node(0)["peer_address"].encode())
    return fields[struct.calcsize("<IBI") :]


def connect_as_peer(cluster, tls_context=None):
    connection = socket.create_connection(tuple(cluster.get_node(0)["peer_address"].split(":")), timeout=30)
    return tls_context.wrap_socket(connection) if tls_context else connection


def check_rejection(cluster, data, tls_context=None):
    """Send data to node 0, check that it counts and closes the connection, and return its response."""

    def get_rejection_count():
        return cluster.get_status()["transport"]["rejected_connection_count"]

    previous_count = get_rejection_count()
    response = b""
    with contextlib.suppress(ConnectionError, ssl.SSLError), connect_as_peer(cluster, tls_context) as connection:
        connection.sendall(data)
        while chunk := connection.recv(4096):
            response += chunk
    wait_until(lambda: get_rejection_count() > previous_count, "node 0 to count the rejection")
    return response


def make_tls_context(credentials_directory=None, maximum_version=ssl.TLSVersion.TLSv1_3):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.maximum_version = maximum_version
    if credentials_directory:
        context.load_cert_chain(credentials_directory / "tls.crt", credentials_directory / "tls.key")
    return context


def test_peer_without_valid_credentials_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, tls=True)
    valid_credentials = Path(cluster.get_node(1)["config"]).parent
    run_coblob("init", f"--dir={tmp_path}", "--node", "a.test", "b.test", "c.test", "--etcd", "d.test")
    hello = encode_hello(cluster)
    with CheckedLoad([cluster.connect(0), cluster.connect(1)]) as load:
        with connect_as_peer(cluster, make_tls_context(valid_credentials)) as connection:
            connection.sendall(hello)
            assert connection.recv(4) == b"CBLB"
        for tls_context in (
            None,
            make_tls_context(),
            make_tls_context(tmp_path / "nodes" / "a.test"),
            make_tls_context(valid_credentials, ssl.TLSVersion.TLSv1_2),
        ):
            assert b"CBLB" not in check_rejection(cluster, hello, tls_context)
        load.wait_for_writes()


def test_malformed_peer_input_disturbs_no_call(cluster):
    generator = random.Random(1)
    hello = encode_hello(cluster, fetch_greeting(cluster))
    with CheckedLoad([cluster.connect(0), cluster.connect(1)]) as load, connect_as_peer(cluster) as stalled_connection:
        stalled_connection.sendall(hello[:-1])
        check_rejection(cluster, hello + b"\xff\xff\xff\xff")
        for size in (16, 1000, 1 << 20):
            check_rejection(cluster, generator.randbytes(size))
            check_rejection(cluster, hello + prefix_with_size(generator.randbytes(size)))
        load.wait_for_writes()
    assert cluster.get_status()["responsive_node_count"] == 5


def test_wire_version_mismatch_names_both_versions(cluster):
    check_rejection(cluster, encode_hello(cluster, wire_version=99))
    wait_for_log(cluster, 0, "version 99")
    [line] = [line for line in cluster.read_log(0).splitlines() if "version 99" in line]
    assert f"version {WIRE_VERSION}" in line


@pytest.mark.skipif(os.geteuid() != 0, reason="running as another user requires root")
def test_only_members_of_the_socket_group_are_admitted(start_cluster):
    cluster = start_cluster(node_count=3, settings={"node.socket_group": str(WORKER_GROUP_ID)})
    cluster.directory.chmod(0o755)
    executable = shutil.copy(BINARY_DIRECTORY / "coblob", cluster.directory)
    shutil.copy(BINARY_DIRECTORY.parent / "lib/libcoblob.so.0", cluster.directory)
    cluster.connect().put("key", b"value")

    def run_get(group_id):
        environment = cluster.make_environment(0) | {"LD_LIBRARY_PATH": cluster.directory}
        identity = {"user": UNPRIVILEGED_ID, "group": group_id, "extra_groups": []}
        return run_command(executable, "get", "key", env=environment, check=False, text=True, **identity)

    assert run_get(WORKER_GROUP_ID).stdout == "value"
    refused = run_get(UNPRIVILEGED_ID)
    assert refused.stdout == ""
    assert "permission_denied" in refused.stderr
