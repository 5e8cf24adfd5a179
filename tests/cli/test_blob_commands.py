import json
import os
import signal
import subprocess
import uuid

import pytest

from support.commands import BINARY_DIRECTORY, run_coblob
from support.placement import Placement
from support.polling import wait_until

USAGE_ERROR = 2
NOT_FOUND = 11
VERSION_MISMATCH = 12
UNAVAILABLE = 13
TIMEOUT = 14
INVALID_ARGUMENT = 18


class Commands:
    """Writes through node 0 and reads through node 1."""

    def __init__(self, cluster):
        self._cluster = cluster

    def put_value(self, key, value, *options):
        return int(self._cluster.run_cli(0, "put", *options, "--", key, "-", input=value).stdout)

    def get_output(self, *arguments):
        return self._cluster.run_cli(1, *arguments).stdout

    def get_error(self, expected_exit_code, *arguments):
        result = self._cluster.run_cli(1, *arguments, input="refused", check=False, text=True)
        assert (result.returncode, result.stdout) == (expected_exit_code, ""), result.stderr
        return result.stderr


@pytest.fixture
def commands(shared_cluster):
    return Commands(shared_cluster)


@pytest.fixture
def key():
    return f"cli/{uuid.uuid4()}"


@pytest.mark.parametrize("size", [0, 1, 65_536, 5_000_000])
def test_value_round_trip(commands, key, tmp_path, size):
    value = os.urandom(size)
    (tmp_path / "input").write_bytes(value)
    version = commands.get_output("put", key, tmp_path / "input")
    assert commands.get_output("get", key) == value
    assert commands.get_output("get", key, "--print-version", "--output", tmp_path / "output") == version
    assert (tmp_path / "output").read_bytes() == value


@pytest.mark.parametrize("unusual_key", [b"list", b"--help", b"[a,b]", b"a=b c", b"\xff\xfe\n", b"k" * 1024])
def test_unusual_key(commands, unusual_key):
    value = b"\xef\xbb\xbf\r\n\0"
    commands.put_value(unusual_key, value)
    assert commands.get_output("get", "--", unusual_key) == value
    assert unusual_key in commands.get_output("list", "--null", "--", unusual_key).split(b"\0")


def test_delete(commands, key):
    version = commands.put_value(key, b"value")
    assert str(version) in commands.get_error(VERSION_MISMATCH, "delete", key, "--if-version", version + 1)
    commands.get_output("delete", key, "--if-version", version)
    assert f'not_found: key "{key}"' in commands.get_error(NOT_FOUND, "get", key)
    commands.get_error(NOT_FOUND, "delete", key)


def test_failed_get_keeps_the_output_file(commands, key, tmp_path):
    (tmp_path / "output").write_text("previous")
    commands.get_error(NOT_FOUND, "get", key, "-o", tmp_path / "output")
    assert (tmp_path / "output").read_text() == "previous"


def test_conditional_put(commands, key):
    assert "absent" in commands.get_error(VERSION_MISMATCH, "put", key, "-", "--if-version=1")
    version = commands.put_value(key, b"first", "--if-absent")
    commands.get_error(VERSION_MISMATCH, "put", key, "-", "--if-absent")
    assert commands.put_value(key, b"second", f"--if-version={version}") > version
    commands.get_error(VERSION_MISMATCH, "put", key, "-", f"--if-version={version}")
    assert commands.get_output("get", key) == b"second"


def test_read_options(commands, key):
    version = commands.put_value(key, b"value")
    assert commands.get_output("get", key, "--linearizable") == b"value"
    assert commands.get_output("get", key, "--min-version", version) == b"value"
    commands.get_error(TIMEOUT, "get", key, "--min-version", version + (1 << 50), "--timeout=500ms")


def test_time_to_live(commands, key):
    commands.put_value(f"{key}/long", b"", "--ttl=1h")
    commands.put_value(f"{key}/short", b"", "--ttl=0.2")
    wait_until(lambda: commands.get_output("list", key).decode() == f"{key}/long\n", "the expiry of one key")


def test_list_and_delete_by_prefix(commands, key):
    first_version = commands.put_value(f"{key}/a\n\x1b[2J", b"12")
    second_version = commands.put_value(f"{key}/b", b"")
    commands.put_value(key, b"outside")
    assert commands.get_output("list", "--long", f"{key}/").decode().splitlines() == [
        f"{first_version}\t2\t{key}/a\\n\\x1b[2J",
        f"{second_version}\t0\t{key}/b",
    ]
    assert commands.get_output("delete", "--prefix", f"{key}/") == b"2\n"
    assert commands.get_output("list", key).decode() == f"{key}\n"


def test_stat(commands, key):
    commands.get_error(NOT_FOUND, "stat", key)
    version = commands.put_value(key, b"value")
    assert commands.get_output("stat", key).decode() == f"version\t{version}\nsize\t5\nttl\tnone\n"
    assert json.loads(commands.get_output("stat", key, "--json")) == {"version": version, "size": 5, "ttl": None}
    commands.put_value(key, b"", "--ttl=24h")
    assert 80_000 < json.loads(commands.get_output("stat", key, "--json"))["ttl"] <= 86_400
    assert 80_000 < float(commands.get_output("stat", key).split()[-1].removesuffix(b"s")) <= 86_400


def test_usage_by_prefix(commands, key):
    for suffix, size in [(b"/a", 1), (b"/b/1", 10), (b"/b/c/2", 20), (b"/c", 2), (b"/\xff\x1b/3", 2048), (b"x", 7)]:
        commands.put_value(key.encode() + suffix, bytes(size))

    def get_groups(*arguments):
        usage = json.loads(commands.get_output("du", "--json", *arguments))
        return [(row["prefix"].removeprefix(key), row["blob_count"], row["size"]) for row in [usage, *usage["groups"]]]

    assert get_groups(key) == [("", 6, 2088), ("/", 5, 2081), ("", 1, 7)]
    assert get_groups(f"{key}/") == [("/", 5, 2081), (r"/\xff\x1b/", 1, 2048), ("/b/", 2, 30), ("/", 2, 3)]
    assert get_groups(f"{key}/b", "--depth=2") == [("/b", 2, 30), ("/b/c/", 1, 20), ("/b/", 1, 10)]
    assert get_groups(f"{key}/absent") == [("/absent", 0, 0)]
    rows = [line.split() for line in commands.get_output("du", f"{key}/").decode("ascii").splitlines()]
    assert (rows[1], rows[-1]) == (["2.0", "KiB", "1", rf"{key}/\xff\x1b/"], ["2.0", "KiB", "5", "(total)"])


def test_list_of_several_pages(commands, shared_cluster, key):
    client = shared_cluster.connect(timeout=60)
    keys = [f"{key}/{index:05}" for index in range(10_050)]
    for write in [client.put_async(listed_key, b"") for listed_key in keys]:
        write.result()
    assert commands.get_output("list", key).decode().splitlines() == keys
    assert int(commands.get_output("delete", "--prefix", key)) == len(keys)


def test_watch(commands, shared_cluster, key):
    command = [BINARY_DIRECTORY / "coblob", "--socket", shared_cluster.get_socket(2), "watch", key, "--count=4"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watcher:
        try:
            assert watcher.stdout.readline() == "absent\n"
            for value, expected in [(b"a\n", "2\ta\\n"), (b"x" * 1000, "1000\t" + "x" * 256)]:
                version = commands.put_value(key, value)
                assert watcher.stdout.readline() == f"{version}\t{expected}\n"
            commands.get_output("delete", key)
            assert watcher.stdout.readline() == "absent\n"
            assert watcher.wait(30) == 0
        finally:
            watcher.kill()


def test_snapshot(commands, key, tmp_path):
    arguments = ["snapshot", "--get", key, tmp_path / "first", "--get", f"[{key}]", tmp_path / "second"]
    first_version = commands.put_value(key, b"1")
    assert f"[{key}]" in commands.get_error(NOT_FOUND, *arguments)
    assert not list(tmp_path.iterdir())
    second_version = commands.put_value(f"[{key}]", b"22")
    assert commands.get_output(*arguments).decode() == f"{first_version}\t1\t{key}\n{second_version}\t2\t[{key}]\n"
    assert [(tmp_path / name).read_bytes() for name in ("first", "second")] == [b"1", b"22"]


def test_status(cluster):
    commands = Commands(cluster)
    commands.put_value("pinned", bytes(1 << 20))
    view = cluster.connect(1).get("pinned")
    status = json.loads(commands.get_output("status", "--json"))
    assert (status["name"], status["lost_shard_count"]) == ("node1", 0)
    rows = [line.split() for line in commands.get_output("status").decode().splitlines()]
    assert [str(os.getpid()), "1", f"{len(view) / (1 << 20):.1f}", "MiB"] in [row[:4] for row in rows]
    assert ["node4", cluster.get_node(4)["peer_address"]] in [row[:2] for row in rows]
    assert commands.get_output("accept-data-loss") == b"No shard is lost.\n"


@pytest.mark.parametrize("options", [[], ["--yes"]])
def test_acceptance_does_not_deny_a_loss_that_is_undecided(start_cluster, options):
    """Without etcd, no node takes over the shards of the crashed one, or finds out whether they are lost."""
    cluster = start_cluster(node_count=7)
    cluster.signal_etcd(signal.SIGSTOP)
    cluster.kill_nodes(6)
    wait_until(lambda: (status := cluster.get_status())["leased_shard_count"] < status["shard_count"], "a lease to end")
    result = cluster.run_cli(0, "accept-data-loss", *options, "--timeout=3", check=False, text=True)
    cluster.signal_etcd(signal.SIGCONT)
    assert result.returncode != 0 and "No shard is lost" not in result.stdout


@pytest.mark.parametrize(
    ("exit_code", "arguments", "expected_text"),
    [
        (USAGE_ERROR, [], "subcommand"),
        (USAGE_ERROR, ["putt", "KEY", "-"], "putt"),
        (USAGE_ERROR, ["put", "KEY"], "FILE"),
        (USAGE_ERROR, ["put", "--", "KEY"], "FILE"),
        (USAGE_ERROR, ["put", "KEY", "-", "--if-absnet"], "--if-absnet"),
        (USAGE_ERROR, ["put", "KEY", "-", "--if-absent", "--if-version=1"], "excludes"),
        (USAGE_ERROR, ["put", "KEY", "-", "--if-version", ""], "--if-version"),
        (USAGE_ERROR, ["put", "KEY", "-", "--if-version=-1"], "'-1'"),
        (USAGE_ERROR, ["put", "KEY", "-", f"--if-version={1 << 64}"], "64-bit"),
        (USAGE_ERROR, ["put", "KEY", "-", "--ttl=0"], "positive duration"),
        (USAGE_ERROR, ["put", "KEY", "-", "--ttl=nan"], "positive duration"),
        (USAGE_ERROR, ["get", "KEY", "--timeout=-1s"], "positive duration"),
        (USAGE_ERROR, ["delete", "KEY", "surplus"], "surplus"),
        (USAGE_ERROR, ["delete", "KEY", "--prefix", "--if-version=1"], "excludes"),
        (INVALID_ARGUMENT, ["put", "", "-"], "key"),
        (INVALID_ARGUMENT, ["get", "k" * 1025], "1025"),
        (INVALID_ARGUMENT, ["delete", "--prefix", ""], "prefix"),
        (INVALID_ARGUMENT, ["put", "KEY", "/dev/zero"], "256 MiB"),
        (1, ["put", "KEY", "/nonexistent/file"], "/nonexistent/file: No such file"),
        (1, ["put", "KEY", "."], "Is a directory"),
        (1, ["get", "KEY", "-o", "/dev/full"], "No space left"),
        (UNAVAILABLE, ["get", "KEY", "--socket=/nonexistent/socket"], "/nonexistent/socket"),
    ],
)
def test_bad_input_names_its_cause_and_changes_nothing(commands, key, exit_code, arguments, expected_text):
    commands.put_value(key, b"value")
    assert expected_text in commands.get_error(exit_code, *[key if word == "KEY" else word for word in arguments])
    assert commands.get_output("get", key) == b"value"


def test_missing_socket_names_the_variable():
    result = run_coblob("get", "key", env={}, check=False, text=True)
    assert result.returncode == INVALID_ARGUMENT
    assert "COBLOB_SOCKET" in result.stderr


def test_locate_names_the_nodes_of_a_key_without_contacting_them(cluster):
    key = "a key\né"
    commands = Commands(cluster)
    commands.put_value(key, b"value")
    location = json.loads(commands.get_output("locate", "--json", key))
    status = cluster.get_status(1)
    assert location["shard"] == Placement(status).get_shard(key)
    names = [location["owner"], *location["backups"]]
    assert len(set(names)) == 3 and set(names) < {node["name"] for node in status["nodes"]}
    assert commands.get_output("locate", key).endswith(b"cached\tno\n")

    def matches_status_after_read():
        commands.get_output("get", key)
        status = cluster.get_status(1)
        names_by_id = {node["id"]: node["name"] for node in status["nodes"]}
        names = [names_by_id[member] for member in status["shards"][location["shard"]]["members"]]
        expected = "shard\t{}\nowner\t{}\nbackups\t{}\t{}\ncached\tyes\n".format(location["shard"], *names)
        return commands.get_output("locate", key).decode() == expected

    wait_until(matches_status_after_read, "a cached copy and the members of the status document")
    cluster.pause_nodes(0, 2, 3, 4)
    assert b"owner\tnode" in commands.get_output("locate", key)
    assert "key size" in commands.get_error(INVALID_ARGUMENT, "locate", "")
