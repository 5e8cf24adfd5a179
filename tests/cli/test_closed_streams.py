"""Programs that start with closed standard streams."""

import os
import uuid
from pathlib import Path

from support.daemon_process import write_extra_config
from support.polling import wait_until


def run_without_streams(cluster, descriptors, *arguments):
    return cluster.run_cli(0, *arguments, check=False, preexec_fn=lambda: [os.close(number) for number in descriptors])


def test_commands_fail_on_a_closed_input_or_output(shared_cluster):
    key = uuid.uuid4().hex
    shared_cluster.run_cli(0, "put", key, "-", input=b"value")
    for descriptor, arguments in [(1, ["get", key]), (1, ["export", key, "-o", "-"]), (0, ["put", key, "-"])]:
        result = run_without_streams(shared_cluster, [descriptor], *arguments)
        assert result.returncode == 1 and b"Bad file descriptor" in result.stderr, (arguments, result.stderr)
    assert shared_cluster.run_cli(0, "get", key).stdout == b"value"


def test_closed_standard_error_does_not_change_the_exit_code(shared_cluster):
    arguments = ["get", uuid.uuid4().hex]
    expected_code = shared_cluster.run_cli(0, *arguments, check=False).returncode
    assert run_without_streams(shared_cluster, [2], *arguments).returncode == expected_code


def test_daemon_uses_no_standard_descriptor(start_cluster, start_daemon):
    config_path = write_extra_config(start_cluster(node_count=3), "extra")
    daemon = start_daemon(config_path, preexec_fn=lambda: os.closerange(0, 3))
    wait_until(daemon.socket.exists, "the worker socket")
    targets = [str(Path(f"/proc/{daemon.process.pid}/fd/{number}").readlink()) for number in range(3)]
    assert targets == ["/", "/", "/dev/null"]
