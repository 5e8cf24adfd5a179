"""Another process uses up threads or connections that a daemon needs."""

import contextlib
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor

VALUE = bytes(4 << 20)


def test_large_write_needs_no_new_thread(start_cluster, preload_library, tmp_path):
    cluster = start_cluster(node_count=3)
    failure_file = tmp_path / "failures"
    cluster.kill_nodes(0)
    cluster.restart_nodes(0, environment=preload_library.make_thread_failure_environment(failure_file))
    cluster.wait_until_ready()
    cluster.wait_until_replicated()
    client = cluster.connect(0, timeout=30)
    failure_file.touch()
    client.put("key", VALUE)
    assert client.get("key") == VALUE
    assert cluster.get_running_indices() == [0, 1, 2]


def test_unfinished_handshakes_do_not_block_peers(start_cluster):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(node_count=3, tls=True)
    host, port = cluster.get_node(0)["peer_address"].split(":")
    client = cluster.connect(0, timeout=20)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection((host, int(port)))) for _ in range(1100)]
        for connection in connections:
            connection.send(b"\x16\x03\x01\x40\x00")  # The header of a TLS record of 16 KiB.
        write = stack.enter_context(ThreadPoolExecutor()).submit(client.put, "key", VALUE)
        while not write.done():
            time.sleep(0.5)
            for connection in connections:
                with contextlib.suppress(OSError):
                    connection.send(b"\0")
    assert write.result() > 0
