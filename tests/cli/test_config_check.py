"""coblobd --check agrees with a start, and both report the state of the certificates."""

import contextlib
import datetime
import os
import re
import socket
import stat
import tempfile
from pathlib import Path

import pytest

from support.commands import BINARY_DIRECTORY, require_root, run_command
from support.daemon import run_failing_daemon
from support.daemon_process import DaemonProcess, write_extra_config
from support.polling import wait_until

TLS_SETTINGS = {"tls.ca_file": "ca.crt", "tls.certificate_file": "tls.crt", "tls.key_file": "tls.key"}
AUTHORITY_CONFIG = """
[ca]
default_ca = authority
[authority]
database = index.txt
new_certs_dir = .
rand_serial = yes
default_md = sha256
policy = policy
copy_extensions = copy
[policy]
commonName = supplied
organizationalUnitName = optional
"""


def check_config(path, *launcher):
    return run_command(*launcher, BINARY_DIRECTORY / "coblobd", "--check", "--config", path, check=False, text=True)


def issue_certificate(path, authority=None, start_days=-100, end_days=100, subject="/CN=node", extension=None):
    """Write path.crt and path.key, valid between two times relative to now. Without authority, it is an authority."""
    now = datetime.datetime.now(datetime.UTC)
    start_time, end_time = (now + datetime.timedelta(days=days) for days in (start_days, end_days))
    key_options = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", f"{path}.key"]
    extension = extension or f"basicConstraints=CA:{'FALSE' if authority else 'TRUE'}"
    subject = subject if authority else "/CN=authority"
    request = run_command("openssl", "req", "-new", *key_options, f"-subj={subject}", f"-addext={extension}").stdout
    signer = ["-cert", f"{authority}.crt"] if authority else ["-selfsign"]
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "index.txt").touch()
        Path(directory, "config").write_text(AUTHORITY_CONFIG)
        Path(directory, "request").write_bytes(request)
        options = ["-batch", "-config=config", "-in=request", f"-keyfile={authority or path}.key", f"-out={path}.crt"]
        dates = [f"-startdate={start_time:%y%m%d%H%M%SZ}", f"-enddate={end_time:%y%m%d%H%M%SZ}"]
        run_command("openssl", "ca", *options, *signer, *dates, cwd=directory)
    return int(end_time.timestamp())


@pytest.mark.parametrize(
    ("settings", "expected_text"),
    [
        ({"memory.total": "8MiB"}, "memory.total"),
        ({"memory.total": "2TiB"}, "bytes are available"),
        ({"node.socket_group": "no-such-group"}, "no-such-group"),
        ({"node.socket": "coblobd.toml"}, "node.socket"),
        ({"node.socket": "directory/"}, "node.socket"),
        ({"node.socket": "state"}, "node.socket"),
        ({"node.socket": "coblobd.toml/socket"}, "Not a directory"),
        ({"node.state_directory": "coblobd.toml"}, "Not a directory"),
        ({"node.state_directory": "/proc/coblob"}, "node.state_directory"),
        ({"node.state_directory": "x" * 300}, "File name too long"),
        ({"admin.listen": "192.0.2.1:7401"}, "Cannot assign requested address"),
        ({"peer.listen": "127.83.9.1:7400", "admin.listen": "127.83.9.1:7400"}, "both use port 7400"),
        (TLS_SETTINGS, "ca.crt': No such file"),
    ],
)
def test_config_that_cannot_start_fails_the_check(shared_cluster, settings, expected_text):
    path = write_extra_config(shared_cluster, "extra", settings)
    result = check_config(path)
    assert result.returncode == 1
    assert expected_text in result.stderr
    assert list(path.parent.iterdir()) == [path]
    run_failing_daemon(path)


def test_extreme_configs_that_pass_the_check_start(start_cluster, start_daemon):
    cluster = start_cluster(node_count=3)
    budgets = ["memory.replicas", "memory.cache", "memory.staging", "memory.pins"]
    for index, settings in enumerate(
        [
            {"memory.total": "16MiB"},
            {"memory.total": "16MiB"} | dict.fromkeys(budgets, 1),
            {
                "memory.total": "17MB",
                "memory.cache": "16MB",
                "node.socket_group": str(os.getgid()),
                "node.socket": "a/b/c",
            },
        ]
    ):
        path = write_extra_config(cluster, f"extra{index}", settings)
        result = check_config(path)
        assert result.returncode == 0
        if settings.get("memory.cache") == "16MB":
            [warning] = result.stderr.splitlines()
            assert "warning: memory.replicas and memory.cache sum to" in warning
        else:
            assert result.stderr == ""
        start_daemon(path).wait_until_serving()


def test_config_of_a_running_node_passes_the_check(shared_cluster):
    result = check_config(shared_cluster.get_node(0)["config"])
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize(
    "addresses",
    [{"peer.listen": "192.0.2.1:7400"}, {"peer.listen": "0.0.0.0:0", "peer.advertise": "other.invalid:7400"}],
)
def test_config_of_another_machine_passes_with_warnings(shared_cluster, addresses):
    settings = addresses | {"peer.allow_plain_tcp": True, "memory.total": "2TiB"}
    result = check_config(write_extra_config(shared_cluster, "extra", settings))
    assert result.returncode == 0
    assert re.search("warning: .*another machine.*memory.total", result.stderr)


@require_root
@pytest.mark.parametrize("name", ["worker.sock.lock", "state/lock", "worker.sock"])
def test_file_of_another_user_gives_a_warning(shared_cluster, name):
    path = write_extra_config(shared_cluster, "extra")
    foreign_path = path.parent / name
    foreign_path.parent.mkdir(exist_ok=True)
    os.mknod(foreign_path, 0o600 | (stat.S_IFSOCK if name == "worker.sock" else stat.S_IFREG))
    os.chown(foreign_path, 61001, 61001)
    result = check_config(path, "setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override")
    assert f"cannot open {foreign_path}: Permission denied" in result.stderr


@pytest.mark.parametrize("resource", ["as", "fsize"])
def test_resource_limit_below_the_memory_fails_the_check(shared_cluster, resource):
    path = write_extra_config(shared_cluster, "extra", {"memory.total": "2GiB"})
    result = check_config(path, "prlimit", f"--{resource}={1 << 30}")
    assert result.returncode == 1
    assert f"RLIMIT_{resource.upper()}" in result.stderr


def test_intermediate_authority_is_trusted_without_its_root(start_cluster):
    cluster = start_cluster(node_count=3)
    issue_certificate(cluster.directory / "root")
    authority = cluster.directory / "intermediate"
    issue_certificate(authority, cluster.directory / "root", subject="/CN=issuer", extension="basicConstraints=CA:TRUE")
    settings = TLS_SETTINGS | {"tls.ca_file": f"{authority}.crt", "cluster.name": "intermediate"}
    with contextlib.ExitStack() as stack:
        daemons = []
        for index in range(3):
            path = write_extra_config(cluster, f"extra{index}", settings)
            issue_certificate(path.with_name("tls"), authority)
            assert check_config(path).stderr == ""
            daemons.append(stack.enter_context(DaemonProcess(path)))
        daemons[0].run_cli("create", "--timeout=60")
        for daemon in daemons:
            daemon.wait_until_serving()
        wait_until(lambda: daemons[0].get_status()["is_ready"], "cache leases from all peers")


def test_port_in_use_gives_a_warning(shared_cluster):
    with socket.create_server(("127.0.0.1", 0)) as server:
        settings = {"admin.listen": f"127.0.0.1:{server.getsockname()[1]}"}
        result = check_config(write_extra_config(shared_cluster, "extra", settings))
    assert re.search("warning: admin.listen.*Address already in use", result.stderr)


@pytest.mark.parametrize(
    ("authority_options", "node_options", "expected_pattern"),
    [
        ({}, {"end_days": -1}, r"/CN=node in tls.certificate_file '.*tls.crt' expired at 2"),
        ({}, {"start_days": 1}, r"tls.crt' is not valid before 2"),
        ({"end_days": -1}, {}, r"/CN=authority in tls.ca_file '.*ca.crt' expired at 2"),
        ({}, {"extension": "extendedKeyUsage=serverAuth"}, "must permit both serverAuth and clientAuth"),
        ({}, {"subject": "/CN=node/OU=etcd"}, "must not have OU=etcd"),
        ({}, {"authority": None}, "is not trusted by tls.ca_file"),
    ],
)
def test_unusable_certificate_is_named(shared_cluster, authority_options, node_options, expected_pattern):
    path = write_extra_config(shared_cluster, "extra", TLS_SETTINGS)
    issue_certificate(path.with_name("ca"), **authority_options)
    issue_certificate(path.with_name("tls"), **{"authority": path.with_name("ca")} | node_options)
    result = check_config(path)
    assert result.returncode == 1
    assert re.search(expected_pattern, result.stderr)
    assert re.search(expected_pattern, run_failing_daemon(path))


def test_only_the_authority_that_signs_the_node_counts(shared_cluster):
    path = write_extra_config(shared_cluster, "extra", TLS_SETTINGS)
    issue_certificate(path.with_name("old"), end_days=-1)
    for end_days, expected_pattern in [(100, "^$"), (10, "warning: .* in tls.ca_file .* expires at 2")]:
        issue_certificate(path.with_name("new"), end_days=end_days)
        issue_certificate(path.with_name("tls"), path.with_name("new"))
        path.with_name("ca.crt").write_text(
            "".join(path.with_name(name).read_text() for name in ("old.crt", "new.crt"))
        )
        result = check_config(path)
        assert result.returncode == 0
        assert re.search(expected_pattern, result.stderr)


def test_certificate_that_expires_soon_is_in_the_log_and_the_metrics(start_cluster):
    cluster = start_cluster(node_count=3, tls=True)
    directory = Path(cluster.get_node(0)["config"]).parent
    [authority_key] = cluster.directory.rglob("ca.key")
    cluster.kill_nodes(0)
    expiry_time = issue_certificate(directory / "tls", authority_key.with_suffix(""), end_days=10)
    cluster.restart_nodes(0)
    assert f"coblob_certificate_expiry_timestamp_seconds {expiry_time}\n" in cluster.fetch_page(0, "/metrics")
    wait_until(lambda: re.search("warning: .*tls.crt' expires at", cluster.read_log(0)), "the warning")
    assert "expires" not in cluster.read_log(1)


def test_expired_certificate_of_etcd_is_logged(start_cluster):
    cluster = start_cluster(node_count=3, tls=True)
    [authority_key] = cluster.directory.rglob("ca.key")
    directory = Path(cluster.read_description()["etcd"][0]["log"]).parent
    assert (directory / "tls.crt").exists()
    # etcd reads its certificate for each new connection.
    issue_certificate(directory / "tls", authority_key.with_suffix(""), end_days=-1)
    cluster.kill_nodes(0)
    with DaemonProcess(cluster.get_node(0)["config"]) as daemon:
        wait_until(lambda: re.search("etcd failed.*certificate has expired", daemon.read_log()), "the cause")
