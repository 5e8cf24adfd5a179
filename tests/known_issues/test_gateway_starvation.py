"""Commands that the gateway repeats until no other client has written their keys within a round trip."""

import contextlib
import os
import select
import socket
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.gateway import ErrorReply, Gateway
from support.known_issues import check_promise, expect_failure

KEYS = ["first", "second"]
MAX_DESCRIPTOR_COUNT = 8


class WorkerProxy:
    """Forwards the connections of workers from path to node_socket, and calls before_forwarding for each chunk."""

    def __init__(self, path, node_socket, before_forwarding):
        self._node_socket = node_socket
        self._before_forwarding = before_forwarding
        self._listener = socket.create_server(str(path), family=socket.AF_UNIX)
        self._peers = {}
        self._is_stopped = False
        self._forwarding = ThreadPoolExecutor(1).submit(self._forward_connections)

    def close(self):
        self._is_stopped = True
        self._forwarding.result()

    def _forward_connections(self):
        try:
            while not self._is_stopped:
                for source in select.select([self._listener, *self._peers], [], [], 0.05)[0]:
                    if source is self._listener:
                        daemon = socket.socket(socket.AF_UNIX)
                        daemon.connect(self._node_socket)
                        self._add_peers(source.accept()[0], daemon)
                    elif source in self._peers and not self._forward_chunk(source):
                        destination = self._peers.pop(source)
                        self._peers.pop(destination).close()
                        destination.close()
        finally:
            for endpoint in [self._listener, *self._peers]:
                endpoint.close()

    def _add_peers(self, worker, daemon):
        self._peers |= {worker: daemon, daemon: worker}

    def _forward_chunk(self, source):
        """Return False if the connection has ended."""
        with contextlib.suppress(ConnectionError), contextlib.ExitStack() as stack:
            data, descriptors, _, _ = socket.recv_fds(source, 1 << 16, MAX_DESCRIPTOR_COUNT)
            descriptors = [self._intercept_socket(descriptor) for descriptor in descriptors]
            for descriptor in descriptors:
                stack.callback(os.close, descriptor)
            if data:
                self._before_forwarding()
                socket.send_fds(self._peers[source], [data], descriptors)
                return True
        return False

    def _intercept_socket(self, descriptor):
        """The daemon passes a second socket for the blocking calls. Return the descriptor to send in its place."""
        if not stat.S_ISSOCK(os.fstat(descriptor).st_mode):
            return descriptor
        worker_end, proxy_end = socket.socketpair()
        worker_end.setblocking(os.get_blocking(descriptor))
        os.set_blocking(descriptor, True)
        self._add_peers(proxy_end, socket.socket(fileno=descriptor))
        return worker_end.detach()


@pytest.mark.parametrize(
    "command",
    [["INCR", KEYS[0]], ["SET", KEYS[0], "2", "XX"], ["MGET", *KEYS], ["EXISTS", *KEYS]],
    ids=lambda command: command[0],
)
@expect_failure("the gateway needs two requests between which no other client writes the keys")
def test_command_succeeds_beside_a_faster_writer(start_cluster, tmp_path, command):
    cluster = start_cluster(node_count=3, settings={"protocol.refill": False})
    writer = cluster.connect(1, timeout=60)
    overwritten_keys = []

    def overwrite_keys():
        for key in overwritten_keys:
            writer.put(key, b"1")

    proxy_path = cluster.directory / "proxy.sock"
    with (
        contextlib.closing(WorkerProxy(proxy_path, cluster.get_socket(0), overwrite_keys)),
        Gateway(proxy_path, tmp_path / "gateway.log", "--timeout=3") as gateway,
        gateway.connect() as connection,
    ):
        overwritten_keys += KEYS
        reply = connection.run_request(*command)
    check_promise(not str(reply).startswith("TIMEOUT"), reply)
    assert not isinstance(reply, ErrorReply), reply
