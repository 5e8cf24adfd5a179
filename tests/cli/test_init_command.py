import contextlib
import json
import os
import random
import subprocess
import tomllib

import pytest

from support.commands import BINARY_DIRECTORY, run_coblob, run_command
from support.polling import wait_until

HOST_OPTIONS = ["--etcd", "etcd.invalid", "--node", "a.invalid", "b.invalid"]


def read_config(directory, host):
    return tomllib.loads((directory / "nodes" / host / "coblobd.toml").read_text())


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def start_process(stack, command, **options):
    process = stack.enter_context(subprocess.Popen(command, **options))
    stack.callback(process.kill)


@pytest.mark.parametrize("etcd_host_format", ["{}", "::ffff:{}"])
def test_written_files_run_a_cluster(tmp_path, etcd_host_format):
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    port = random.randrange(10_000, 32_000)
    hosts = [f"{subnet}.{index}" for index in (1, 2, 3)]
    etcd_host = etcd_host_format.format(hosts[0])
    settings = ["--set=node.socket=s", "--set=node.state_directory=state", "--set=admin.listen=", "--memory=64MiB"]
    ports = [f"--peer-port={port}", f"--etcd-port={port + 1}"]
    result = run_coblob(
        "init", "--dir", tmp_path, "--node", *hosts, "--etcd", etcd_host, *ports, *settings, "--cache-config"
    )
    assert b"coblob create" in result.stdout

    etcd_directory = tmp_path / "etcd" / etcd_host
    lines = (etcd_directory / "etcd.env").read_text().replace("/etc/etcd", str(etcd_directory)).splitlines()
    environment = dict(line.split("=", 1) for line in lines)
    environment |= {"ETCD_DATA_DIR": str(etcd_directory / "data"), "PATH": os.environ["PATH"]}
    sockets = [tmp_path / "nodes" / host / "s" for host in hosts] + [tmp_path / "cache" / "s"]
    with contextlib.ExitStack() as stack:
        start_process(stack, ["etcd"], env=environment)
        for socket in sockets:
            start_process(stack, [BINARY_DIRECTORY / "coblobd", "--config", socket.with_name("coblobd.toml")])
        wait_until(lambda: all(socket.exists() for socket in sockets), "the sockets of the nodes", timeout=60)
        run_coblob("create", "--socket", sockets[1], "--timeout=60")
        run_coblob("put", "key", "-", "--socket", sockets[0], "--timeout=60", input=b"value")
        assert run_coblob("get", "key", "--socket", sockets[2]).stdout == b"value"
        assert run_coblob("get", "key", "--socket", sockets[3]).stdout == b"value"


def test_second_run_keeps_the_config_of_cache_only_nodes(tmp_path):
    run_coblob("init", "--dir", tmp_path, *HOST_OPTIONS, "d.invalid", "--cache-config")
    with (tmp_path / "cache" / "coblobd.toml").open("a") as file:
        file.write('[[access]]\nprefix = "curves/"\n')
    previous_files = read_files(tmp_path)
    run_coblob("init", "--dir", tmp_path, "--node", "c.invalid", "--cache-config")
    assert previous_files.items() < read_files(tmp_path).items()


def test_second_run_adds_nodes_and_changes_no_file(tmp_path):
    directory = tmp_path / "output"
    (tmp_path / "hosts").write_bytes(b"\xef\xbb\xbfc.invalid\r\n\r\n2001:db8::1\r\n")
    run_coblob("init", "--dir", directory, *HOST_OPTIONS, "--node-list", tmp_path / "hosts")
    assert read_config(directory, "2001:db8::1")["peer"]["listen"] == "[2001:db8::1]:7400"
    previous_files = read_files(directory)

    assert run_coblob("init", "--dir", directory, *HOST_OPTIONS, check=False).returncode == 1
    run_coblob("init", "--dir", directory, "--node", "c.invalid", "d.invalid")
    assert previous_files.items() < read_files(directory).items()
    config = read_config(directory, "d.invalid")
    assert config["cluster"]["expected_node_count"] == 4
    assert config["peer"] == {"listen": "0.0.0.0:7400", "advertise": "d.invalid:7400"}
    verify_options = ["-CAfile", directory / "ca.crt", "-verify_hostname", "d.invalid", "-x509_strict"]
    run_command("openssl", "verify", *verify_options, directory / "nodes" / "d.invalid" / "tls.crt")
    etcd_certificate = directory / "etcd" / "etcd.invalid" / "tls.crt"
    assert b"OU=etcd" in run_command("openssl", "x509", "-in", etcd_certificate, "-subject", "-nameopt=RFC2253").stdout
    assert {path.stat().st_mode & 0o777 for path in directory.rglob("*.key")} == {0o600}


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (HOST_OPTIONS, "at least 3 nodes"),
        ([*HOST_OPTIONS, "a.invalid"], "given twice"),
        ([*HOST_OPTIONS, "../c"], '"../c"'),
        ([*HOST_OPTIONS, "c.invalid:7400"], "not an IP address or a DNS name"),
        ([*HOST_OPTIONS, "c.invalid", "--set=memory"], "SECTION.KEY=VALUE"),
        ([*HOST_OPTIONS, "c.invalid", "--memory=8MiB"], "memory.total = 8388608: expected a size from"),
        ([*HOST_OPTIONS, "c.invalid", "--set=memory.totl=1"], "unknown key"),
        (["--node", "a", "b", "c"], "--etcd"),
    ],
)
def test_bad_input_writes_nothing(tmp_path, arguments, expected_text):
    result = run_coblob("init", "--dir", tmp_path, *arguments, check=False, text=True)
    assert result.returncode == 1
    assert expected_text in result.stderr
    assert not read_files(tmp_path)


def run_with_host_list(directory, content):
    (directory / "hosts").write_bytes(content)
    arguments = ["--dir", directory / "output", "--etcd=etcd.invalid", "--node-list", directory / "hosts"]
    return run_coblob("init", *arguments, check=False, text=True)


@pytest.mark.parametrize("newline", [b"\n", b"\r\n", b"\r"])
def test_host_list_with_comments_gives_valid_configs(tmp_path, newline):
    lines = [b"\xef\xbb\xbf# rack 1", b"fd00::1", b"", b"\t[fd00::2]  # spare", b"A.invalid.", b"192.0.2.1"]
    assert run_with_host_list(tmp_path, newline.join(lines)).returncode == 0
    run_coblob("init", "--dir", tmp_path / "output", "--node", "a.INVALID", "FD00:0::1", "::ffff:192.0.2.1")
    hosts = sorted(path.name for path in (tmp_path / "output" / "nodes").iterdir())
    assert hosts == ["192.0.2.1", "A.invalid", "fd00::1", "fd00::2"]
    for host in hosts:
        run_command(BINARY_DIRECTORY / "coblobd", "--check", "--config", tmp_path / f"output/nodes/{host}/coblobd.toml")


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [
        (b"192.0.2.9 c", "several fields"),
        (b"c,d", "several fields"),
        (b"A.INVALID.", "given twice, first as a.invalid at"),
        (b"fd00:0:0::0001", "given twice, first as fd00::1 at"),
        (b"::ffff:192.0.2.1", "given twice"),
        (b"0.0.0.0", "not the address of one machine"),
        (b"ff02::1", "not the address of one machine"),
        ("c".encode("utf-16"), "UTF-16"),
        *[
            (host, "not an IP address or a DNS name")
            for host in [b"10.0.0.300", b"10.1", b"010.0.0.1", b"0x7f", b"c..d", b"c-.d", b"c" * 64, b"c[1-4]", b"c/24"]
        ],
    ],
)
def test_bad_host_is_refused_with_its_line(tmp_path, line, expected_text):
    result = run_with_host_list(tmp_path, b"a.invalid\r\nfd00::1\n\n192.0.2.1\n" + line)
    assert result.returncode == 1
    assert f"{tmp_path}/hosts:5: " in result.stderr
    assert expected_text in result.stderr
    assert not (tmp_path / "output").exists()


def test_metrics_stay_on_loopback_with_a_hint(tmp_path):
    assert b"--expose-metrics" in run_coblob("init", "--dir", tmp_path, *HOST_OPTIONS, "c.invalid").stdout
    assert "admin" not in read_config(tmp_path, "c.invalid")


def test_exposed_metrics_have_a_target_for_each_node(tmp_path):
    run_coblob("init", "--dir", tmp_path, *HOST_OPTIONS, "192.0.2.1", "--expose-metrics")
    run_coblob("init", "--dir", tmp_path, "--node", "fd00::1")
    for host, listen_address, target in [
        ("a.invalid", "0.0.0.0:7401", "a.invalid:7401"),
        ("192.0.2.1", "192.0.2.1:7401", "192.0.2.1:7401"),
        ("fd00::1", "[fd00::1]:7401", "[fd00::1]:7401"),
    ]:
        assert read_config(tmp_path, host)["admin"]["listen"] == listen_address
        assert json.loads((tmp_path / "prometheus" / f"{host}.json").read_text()) == [{"targets": [target]}]


def test_existing_key_is_not_overwritten(tmp_path):
    (tmp_path / "ca.key").write_text("unrelated")
    result = run_coblob("init", "--dir", tmp_path, *HOST_OPTIONS, "c.invalid", check=False, text=True)
    assert "not empty" in result.stderr
    assert read_files(tmp_path) == {tmp_path / "ca.key": b"unrelated"}
