import contextlib
import re
import socket
import subprocess

from support.commands import BINARY_DIRECTORY, run_command
from support.polling import wait_until


class ErrorReply(str):
    """The text of an error reply."""


def encode_request(*arguments):
    parts = [argument if isinstance(argument, bytes) else str(argument).encode() for argument in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(part), part) for part in parts)


class RespConnection:
    """A client without a handshake, retries or conversions. A status is a str, and a bulk string is bytes."""

    def __init__(self, address, timeout=30):
        family = socket.AF_INET if isinstance(address, tuple) else socket.AF_UNIX
        with contextlib.ExitStack() as stack:
            self.socket = stack.enter_context(socket.socket(family))
            self.socket.settimeout(timeout)
            self.socket.connect(address)
            stack.pop_all()
        self.file = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self.file.close()
        self.socket.close()

    def run_request(self, *arguments):
        self.socket.sendall(encode_request(*arguments))
        return self.read_reply()

    def run_pipeline(self, *requests):
        self.socket.sendall(b"".join(encode_request(*request) for request in requests))
        return [self.read_reply() for _ in requests]

    def read_reply(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the server closed the connection")
        kind, text = chr(line[0]), line[1:-2].decode()
        if kind in "+-":
            return text if kind == "+" else ErrorReply(text)
        if kind == ":":
            return int(text)
        if kind == "_" or text == "-1":
            return None
        if kind == "$":
            value = self.file.read(int(text) + 2)
            if len(value) < int(text) + 2:
                raise ConnectionError("the server closed the connection within a value")
            return value[:-2]
        if kind == "%":
            return {self.read_reply(): self.read_reply() for _ in range(int(text))}
        assert kind == "*", line
        return [self.read_reply() for _ in range(int(text))]

    def is_closed_by_server(self):
        return self.file.read(1) == b""


class Gateway:
    """A coblob-gateway process on a free loopback port."""

    def __init__(self, node_socket, log_path, *options, program=BINARY_DIRECTORY / "coblob-gateway", **process_options):
        self.command = [program, f"--socket={node_socket}", "--threads=2", *options]
        self.process_options = process_options
        self.log_path = log_path
        self.port = 0
        self.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.process.returncode is None:
            self.process.terminate()
            try:
                assert self.process.wait(30) == 0, self.read_log()
            finally:
                self.process.kill()

    def start(self):
        """A restart keeps the port."""
        with self.log_path.open("w") as log:
            command = [*self.command, f"--listen=127.0.0.1:{self.port}"]
            self.process = subprocess.Popen(command, stderr=log, **self.process_options)

        def find_port():
            assert self.process.poll() is None, self.read_log()
            return re.search(r"listening on 127.0.0.1:(\d+)\n", self.read_log())

        self.port = int(wait_until(find_port, "the gateway to listen", interval=0.01)[1])

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def connect(self, **options):
        return RespConnection(("127.0.0.1", self.port), **options)

    def run_redis_cli(self, *arguments, **options):
        return run_command("redis-cli", "-h", "127.0.0.1", "-p", self.port, *arguments, text=True, **options)
