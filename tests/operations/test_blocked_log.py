"""A daemon serves and exits although its standard error is a full or closed pipe."""

import contextlib
import os
import subprocess

import pytest

import coblob
from support.commands import BINARY_DIRECTORY
from support.daemon_process import write_extra_config
from support.polling import wait_until


@contextlib.contextmanager
def start_daemon_with_blocked_log(config_path, pipe_state):
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb") as writer:
        if pipe_state == "closed":
            reader.close()
        else:
            os.set_blocking(write_descriptor, False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    os.write(write_descriptor, b"x")
            os.set_blocking(write_descriptor, True)
        with subprocess.Popen([BINARY_DIRECTORY / "coblobd", "--config", config_path], stderr=writer) as process:
            try:
                yield process
            finally:
                process.kill()


@pytest.mark.parametrize("pipe_state", ["full", "closed"])
def test_daemon_serves_and_exits_on_sigterm(start_cluster, pipe_state):
    cluster = start_cluster(node_count=3)
    config_path = write_extra_config(cluster, "extra")
    socket_path = config_path.parent / "worker.sock"
    with start_daemon_with_blocked_log(config_path, pipe_state) as process:
        wait_until(socket_path.exists, "the worker socket")
        with coblob.connect(str(socket_path), timeout=30) as client:
            client.put("key", b"value")
            assert client.get("key") == b"value"
        process.terminate()
        assert process.wait(timeout=25) == 0


def test_daemon_exits_after_a_failed_start(tmp_path):
    with start_daemon_with_blocked_log(tmp_path / "absent.toml", "full") as process:
        assert process.wait(timeout=25) == 1
