import re
import resource
import sys
from pathlib import Path

import pytest

import coblob
from support.commands import BINARY_DIRECTORY, run_command
from support.daemon_process import copy_config, write_extra_config
from support.gateway import Gateway
from support.memory_cgroup import MIB, MemoryCgroup
from support.paused_workers import SMALL_VIEW_LIMIT_SETTINGS

LOCKING_WORKER_SCRIPT = """
import ctypes, sys, coblob
MCL_FUTURE = 2
if ctypes.CDLL(None).mlockall(MCL_FUTURE) != 0: sys.exit()
client = coblob.connect(sys.argv[1], prefault=False)
print(open("/proc/self/status").read())
"""


def parse_mebibytes(process_status):
    return {name: int(value) / 1024 for name, value in re.findall(r"(\w+):\s+(\d+) kB", process_status)}


@pytest.fixture
def raised_descriptor_limit():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_daemon_counts_the_memory_of_idle_workers(start_cluster, raised_descriptor_limit):
    worker_count = 1000
    cluster = start_cluster(node_count=3)
    with MemoryCgroup(128 * MIB) as cgroup:
        daemon = cgroup.start_daemon(write_extra_config(cluster, "extra"))
        daemon.wait_until_serving()

        def get_uncounted_bytes():
            status = daemon.get_status()
            counted_bytes = status["memory"]["total"]["used_bytes"] + status["mirror"].get("private_bytes", 0)
            return cgroup.read_used_bytes() - counted_bytes

        start_bytes = get_uncounted_bytes()
        clients = []
        try:
            for _ in range(worker_count):
                clients.append(coblob.connect(daemon.socket, prefault=False, timeout=60))
            bytes_per_worker = (get_uncounted_bytes() - start_bytes) // worker_count
        finally:
            for client in clients:
                client.close()
    assert bytes_per_worker < 16 << 10


def test_worker_with_mlockall_maps_only_what_it_reads(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")
    process_status = run_command(sys.executable, "-c", LOCKING_WORKER_SCRIPT, cluster.get_socket(0), text=True).stdout
    if not process_status:
        pytest.skip("requires mlockall")
    resident_mebibytes = parse_mebibytes(process_status)["RssShmem"]
    assert resident_mebibytes <= 160


def test_reads_of_many_keys_keep_few_values_in_the_gateway(start_cluster, tmp_path):
    keys = [f"weights/{index}" for index in range(24)]
    cluster = start_cluster(node_count=3, memory="256MiB", settings=SMALL_VIEW_LIMIT_SETTINGS)
    client = cluster.connect(timeout=60)
    for key in keys:
        client.put(key, key.encode().ljust(4 * MIB))
    with (
        Gateway(cluster.get_socket(0), tmp_path / "gateway.log", "--timeout=60s") as gateway,
        gateway.connect(timeout=90) as connection,
    ):
        assert connection.run_request("EXISTS", *keys) == len(keys)
        connection.run_request("MULTI")
        for key in keys:
            connection.run_request("STRLEN", key)
            connection.run_request("GETRANGE", key, 0, len(key) - 1)
        assert connection.run_request("EXEC") == [reply for key in keys for reply in (4 * MIB, key.encode())]
        sizes = parse_mebibytes(Path(f"/proc/{gateway.process.pid}/status").read_text())
        values = connection.run_request("MGET", *keys, "absent")
        assert [value and value.rstrip() for value in values] == [*map(str.encode, keys), None]
    peak_mebibytes = sizes["VmHWM"] - sizes["RssShmem"] - sizes["RssFile"]
    assert peak_mebibytes < 48


def test_check_reports_budgets_that_exceed_the_arena(shared_cluster):
    sizes = {"total": 256, "replicas": 170, "cache": 84, "staging": 1, "pins": 1}
    config_path = copy_config(shared_cluster, 0, {f"memory.{name}": f"{size}MiB" for name, size in sizes.items()})
    result = run_command(BINARY_DIRECTORY / "coblobd", "--config", config_path, "--check", check=False, text=True)
    assert result.returncode == 0
    assert re.search(r"memory.replicas and memory.cache sum to .* the cache gets \d+ bytes", result.stderr)
