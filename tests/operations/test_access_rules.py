"""The [[access]] rules restrict writes by Unix group."""

import asyncio
import contextlib
import ctypes
import os
import shutil
import signal

import pytest

import coblob
import coblob.asyncio
from support.commands import BINARY_DIRECTORY, require_root, run_command
from support.daemon_process import write_extra_config
from support.polling import wait_until

pytestmark = require_root

COBLOB_PERMISSION_DENIED = 9
CURVE_GROUP_ID = 61001
RISK_GROUP_ID = 61002
RULES = f"""
[[access]]
group = "{CURVE_GROUP_ID}"
write_prefixes = ["curves/", "fixings/"]

[[access]]
group = "{RISK_GROUP_ID}"
write_prefixes = ["risk/"]
"""


class RestrictedNode:
    def __init__(self, cluster, start_daemon):
        cluster.directory.chmod(0o755)
        self.cluster = cluster
        self.config_path = write_extra_config(cluster, "restricted", {"node.socket_mode": "0666"})
        self.config_path.parent.chmod(0o755)
        self.settings = self.config_path.read_text()
        self.config_path.write_text(self.settings + RULES)
        self.daemon = start_daemon(self.config_path)
        self.daemon.wait_until_serving()

    def connect(self, *group_ids):
        with set_supplementary_groups(group_ids):
            return coblob.connect(self.daemon.socket, timeout=30)

    def reload_config(self, text, expected_log_text):
        log_size = len(self.daemon.read_log())
        self.config_path.write_text(text)
        self.daemon.process.send_signal(signal.SIGHUP)
        wait_until(lambda: expected_log_text in self.daemon.read_log()[log_size:], repr(expected_log_text))


@contextlib.contextmanager
def set_supplementary_groups(group_ids):
    previous_ids = os.getgroups()
    os.setgroups(group_ids)
    try:
        yield
    finally:
        os.setgroups(previous_ids)


@pytest.fixture
def node(start_cluster, start_daemon):
    return RestrictedNode(start_cluster(node_count=3), start_daemon)


def test_other_writes_are_denied_and_change_nothing(node):
    with node.connect(*range(50_000, 50_300), CURVE_GROUP_ID) as publisher, node.connect(RISK_GROUP_ID) as client:
        version = publisher.put("curves/usd", b"curve")
        publisher.put("fixings/usd", b"fixing")
        client.put("risk/var", b"result")
        for write in [
            lambda: client.put("curves/usd", b"other"),
            lambda: client.put("curves/usd", bytes(1 << 20), if_version=version),
            lambda: client.put("curves/new", b"other", if_absent=True, ttl=1),
            lambda: client.put_async("curves/usd", b"other") and client.flush(),
            lambda: client.delete("curves/usd"),
            lambda: client.delete_prefix("curves/"),
        ]:
            with pytest.raises(coblob.PermissionDeniedError, match=f"curves/.*only to the group '{CURVE_GROUP_ID}'"):
                write()
        with pytest.raises(coblob.PermissionDeniedError, match="to no group"):
            client.delete_prefix("risk")
        assert client.get("curves/usd").version == version
        assert client.get_many(["curves/new", "risk/var"]) == [None, b"result"]
    assert node.daemon.get_status()["worker_server"]["denied_writes"] == 7


def test_denial_reaches_asyncio_c_and_the_command_line(node):
    async def delete_prefix():
        async with await coblob.asyncio.connect(node.daemon.socket) as client:
            await client.delete_prefix("curves/")

    with pytest.raises(coblob.PermissionDeniedError, match="user 0 may not"):
        asyncio.run(delete_prefix())

    library = ctypes.CDLL(BINARY_DIRECTORY.parent / "lib" / "libcoblob.so")
    library.coblob_get_last_error_message.restype = ctypes.c_char_p
    handle = ctypes.c_void_p()
    assert library.coblob_connect(bytes(node.daemon.socket), ctypes.byref(handle)) == 0
    status = library.coblob_put(handle, b"key", ctypes.c_size_t(3), b"", ctypes.c_size_t(0), None, None)
    assert status == COBLOB_PERMISSION_DENIED
    assert b'may not write or delete "key"' in library.coblob_get_last_error_message()
    library.coblob_close(handle)

    executable = shutil.copy(BINARY_DIRECTORY / "coblob", node.cluster.directory)
    command = [executable, "put", f"--socket={node.daemon.socket}", "curves/usd", "-"]
    run_command(*command, input=b"curve", user=61000, group=CURVE_GROUP_ID, extra_groups=[])
    result = run_command(*command, input=b"other", user=61000, group=RISK_GROUP_ID, extra_groups=[], check=False)
    assert result.returncode == 19
    assert b'user 61000 may not write or delete "curves/usd"' in result.stderr


def test_each_prefix_deletion_is_logged_once(node):
    with node.connect(RISK_GROUP_ID) as client:
        for index in range(5000):
            client.put_async(f"risk/{index}", b"")
        client.flush()
        assert client.delete_prefix("risk/") == 5000
        assert client.delete_prefix("risk/\n\x1b") == 0
    line = f'user 0 (root), process {os.getpid()} deletes the prefix "risk/'
    wait_until(lambda: line + r'\n\x1b"' in node.daemon.read_log(), "the second deletion in the log")
    assert node.daemon.read_log().count(line) == 2


def test_reload_applies_only_a_valid_file(node):
    root_rule = '[[access]]\ngroup = "root"\nwrite_prefixes = ["curves/"]\n'
    with node.connect(RISK_GROUP_ID) as client:
        for text, cause in [
            ("", "has no [[access]] rule"),
            (node.settings + root_rule[:-3], "invalid TOML"),
            (node.settings + root_rule.replace("prefixes", "prefix"), "unknown key"),
            (node.settings + root_rule + root_rule.replace("root", "no-such-group"), "'no-such-group' does not exist"),
        ]:
            node.reload_config(text, cause)
            client.put("risk/var", b"")
            with pytest.raises(coblob.PermissionDeniedError):
                client.put("curves/usd", b"")
        check = run_command(BINARY_DIRECTORY / "coblobd", "--config", node.config_path, "--check", check=False)
        assert check.returncode == 1
        assert b"access[1].group" in check.stderr

        node.reload_config(node.settings + root_rule, "reloaded 1 access rules")
        client.put("curves/usd", b"")
        with pytest.raises(coblob.PermissionDeniedError):
            client.put("risk/var", b"")


def test_reload_of_a_truncated_file_keeps_the_rules(node):
    with node.connect(RISK_GROUP_ID) as client:
        for text in ["\n", "# A comment.\n", "\ufeff", node.settings]:
            node.reload_config(text, "access rules")
            client.put("risk/var", b"")
            with pytest.raises(coblob.PermissionDeniedError):
                client.put("curves/usd", b"")


def test_other_user_can_list_but_not_change_policies(node):
    node.cluster.connect().set_policy("risk/", quota=1 << 20)
    executable = shutil.copy(BINARY_DIRECTORY / "coblob", node.cluster.directory)
    shutil.copytree(
        BINARY_DIRECTORY.parent / "lib", node.cluster.directory / "lib", ignore=shutil.ignore_patterns("*.a")
    )
    environment = {"COBLOB_SOCKET": str(node.daemon.socket), "LD_LIBRARY_PATH": str(node.cluster.directory / "lib")}
    options = {"env": environment, "user": 65534, "extra_groups": [RISK_GROUP_ID], "check": False, "text": True}
    for arguments in [("set", "risk/"), ("delete", "risk/")]:
        assert "only root and the daemon's user" in run_command(executable, "policy", *arguments, **options).stderr
    assert "1.0 MiB" in run_command(executable, "policy", "list", **options).stdout
