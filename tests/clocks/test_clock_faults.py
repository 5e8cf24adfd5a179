"""A slewed clock, a suspend and a freeze that VMClock signals cause no stale read."""

import contextlib
import signal
import subprocess
import time
from pathlib import Path

import pytest

import coblob
from support.cluster import pause_process
from support.commands import BINARY_DIRECTORY
from support.daemon import check_blobs, get_saved_file, store_blobs, wait_for_log
from support.placement import Placement
from support.polling import wait_until

WRITER_INDEX = 0
READER_INDEX = 1
# Long leases leave time for a stale read, also on a busy machine.
SETTINGS = {"cluster.cache_lease": "3s", "cluster.ownership_lease": "3s"}
MAX_NAMESPACE_SECONDS = 2**63 // 10**9 // 2  # The highest clock reading that Linux permits.
READ_ERRORS = ("TimeoutError", "UnavailableError")

for_each_role = pytest.mark.parametrize("is_owner", [False, True], ids=["sharer", "owner"])


def cache_old_value(cluster, worker, is_owner):
    """Return a key of which the reader's node is the owner, or no member."""
    [key] = Placement(cluster.get_status()).find_keys(
        1, lambda members: members[0] == READER_INDEX if is_owner else READER_INDEX not in members
    )
    cluster.connect(WRITER_INDEX).put(key, b"old")
    wait_for_hit(worker, key, "old")
    return key


def wait_for_hit(worker, key, value):
    wait_until(lambda: worker.read_key(key) == (value, True), f"a cached read of {value!r}")


def write_new_value(cluster, key):
    cluster.connect(WRITER_INDEX).put(key, b"new", timeout=60)


def try_to_connect(socket_path):
    with contextlib.suppress(coblob.UnavailableError):
        return coblob.connect(socket_path)


@contextlib.contextmanager
def pause_machine(cluster, worker, add_paused_time):
    """Pause the reader's daemon and worker, and resume only the worker."""
    cluster.pause_nodes(READER_INDEX)
    pause_process(worker.process.pid)
    start_time = time.monotonic_ns()
    yield
    add_paused_time(time.monotonic_ns() - start_time)
    worker.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize(("owner_percent", "other_percent"), [(-10, 0), (0, 10), (10, -10)])
def test_ownership_lease_holds_under_slew(clocks, start_cluster, start_worker, owner_percent, other_percent):
    for index, clock in enumerate(clocks):
        clock.set_slew(owner_percent if index == READER_INDEX else other_percent)
    cluster = start_cluster(settings={"cluster.ownership_lease": "10s"}, namespaces=True)
    worker = start_worker(cluster.get_socket(READER_INDEX))
    key = cache_old_value(cluster, worker, is_owner=True)
    cluster.isolate_nodes(READER_INDEX)
    write_new_value(cluster, key)
    assert worker.read_key(key)[0] in READ_ERRORS
    cluster.heal_network()
    wait_for_hit(worker, key, "new")


@pytest.mark.parametrize("percent", [-10, 10])
def test_cache_lease_ends_in_time_under_slew(clocks, start_worker, tmp_path, percent):
    # Unlike a cluster, the fake daemon grants leases without slack: each ends lease_seconds after it is published.
    lease_seconds = 4
    clocks[READER_INDEX].set_slew(percent)
    socket_path = str(tmp_path / f"node{READER_INDEX}.sock")
    with subprocess.Popen([BINARY_DIRECTORY / "coblob_fake_daemon", socket_path, "600", ""]) as daemon:
        try:
            with wait_until(lambda: try_to_connect(socket_path), "the daemon to listen") as client:
                client.put("key", b"old")
                client.run_admin_command(f"set_lease_ms {lease_seconds * 1000}")
            worker = start_worker(socket_path)
            wait_for_hit(worker, "key", "old")
            pause_process(daemon.pid)
            time.sleep(lease_seconds * 1.01)
            assert worker.read_key("key") == ("TimeoutError", False)
        finally:
            daemon.kill()


@pytest.mark.parametrize(("boot_seconds", "raw_lag_seconds"), [(0, 3600), (MAX_NAMESPACE_SECONDS, -3600)])
def test_lease_ends_for_any_clock_origin(clocks, start_cluster, start_worker, boot_seconds, raw_lag_seconds):
    clocks[READER_INDEX].set_origin(boot_seconds, raw_lag_seconds)
    cluster = start_cluster()
    worker = start_worker(cluster.get_socket(READER_INDEX))
    key = cache_old_value(cluster, worker, is_owner=False)
    cluster.pause_nodes(READER_INDEX)
    write_new_value(cluster, key)
    assert worker.read_key(key) == ("TimeoutError", False)
    cluster.resume_nodes(READER_INDEX)
    wait_for_hit(worker, key, "new")


def test_suspend_counts_against_the_lease(clocks, start_cluster, start_worker):
    cluster = start_cluster(settings=SETTINGS)
    worker = start_worker(cluster.get_socket(READER_INDEX))
    key = cache_old_value(cluster, worker, is_owner=False)
    with pause_machine(cluster, worker, clocks[READER_INDEX].add_suspended_time):
        write_new_value(cluster, key)
    assert worker.read_key(key) == ("TimeoutError", False)
    cluster.resume_nodes(READER_INDEX)
    wait_for_hit(worker, key, "new")


@for_each_role
def test_worker_notices_a_freeze_without_its_daemon(clocks, start_cluster, start_worker, is_owner):
    clock = clocks[READER_INDEX]
    clock.create_vm_clock()
    cluster = start_cluster(settings=SETTINGS)
    worker = start_worker(cluster.get_socket(READER_INDEX))
    key = cache_old_value(cluster, worker, is_owner)
    with pause_machine(cluster, worker, clock.add_frozen_time):
        write_new_value(cluster, key)
        clock.signal_disruption()
    assert worker.read_key(key) == ("TimeoutError", False)
    cluster.resume_nodes(READER_INDEX)
    wait_for_hit(worker, key, "new")
    wait_for_log(cluster, READER_INDEX, "signals a clock disruption")


@for_each_role
def test_daemon_cancels_its_leases_after_a_freeze(clocks, start_cluster, start_worker, is_owner):
    clock = clocks[READER_INDEX]
    clock.create_vm_clock()
    cluster = start_cluster(settings=SETTINGS, namespaces=True)
    worker = start_worker(cluster.get_socket(READER_INDEX))
    key = cache_old_value(cluster, worker, is_owner)
    with pause_machine(cluster, worker, clock.add_frozen_time):
        # The daemon finds the lease messages of this interval in its sockets, but not the write.
        time.sleep(0.2)
        cluster.isolate_nodes(READER_INDEX)
        write_new_value(cluster, key)
        clock.signal_disruption()
    cluster.resume_nodes(READER_INDEX)
    for _ in range(5):
        assert worker.read_key(key)[0] in READ_ERRORS
    cluster.heal_network()
    wait_for_hit(worker, key, "new")


def test_unusable_vm_clock_is_logged(clocks, start_cluster, start_worker):
    clocks[READER_INDEX].vm_clock_path.write_bytes(b"")
    cluster = start_cluster()
    wait_for_log(cluster, READER_INDEX, "cannot use /dev/vmclock0")
    cache_old_value(cluster, start_worker(cluster.get_socket(READER_INDEX)), is_owner=False)


@pytest.mark.skipif("hypervisor" not in Path("/proc/cpuinfo").read_text().split(), reason="not a virtual machine")
def test_virtual_machine_without_vm_clock_is_logged(clocks, start_cluster):
    wait_for_log(start_cluster(node_count=3), READER_INDEX, "warning: cannot use /dev/vmclock0")


@pytest.mark.parametrize("has_generation_counter", [False, True])
def test_possible_rollback_starts_a_new_incarnation(clocks, start_cluster, start_worker, has_generation_counter):
    clock = clocks[READER_INDEX]
    clock.create_vm_clock(has_generation_counter)
    cluster = start_cluster()
    worker = start_worker(cluster.get_socket(READER_INDEX))
    key = cache_old_value(cluster, worker, is_owner=True)
    blobs = store_blobs(cluster.connect(WRITER_INDEX))
    old_id = cluster.get_status(READER_INDEX)["id"]
    clock.signal_disruption(generation_increment=int(has_generation_counter))
    wait_until(lambda: cluster.read_log(READER_INDEX).count("started with ID") == 2, "a new incarnation")

    status = cluster.get_status(READER_INDEX)
    assert status["id"] > old_id
    assert status["mirror"]["entry_count"] == 0
    assert "info: loaded" not in cluster.read_log(READER_INDEX)
    write_new_value(cluster, key)
    wait_for_hit(worker, key, "new")
    check_blobs(cluster.connect(READER_INDEX, timeout=60), blobs)


def test_rollback_without_a_signal_starts_a_new_incarnation(clocks, start_cluster):
    cluster = start_cluster()
    blobs = store_blobs(cluster.connect(WRITER_INDEX))
    clocks[READER_INDEX].add_frozen_time(60 * 10**9)
    wait_for_log(cluster, READER_INDEX, "has received a heartbeat from a later state of this node")
    wait_until(lambda: cluster.read_log(READER_INDEX).count("started with ID") == 2, "a new incarnation")
    assert list(get_saved_file(cluster, READER_INDEX).parent.glob("replicas.bin.rolled-back-*"))
    check_blobs(cluster.connect(WRITER_INDEX, timeout=60), blobs)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hit cannot detect a freeze that nothing signals")
def test_freeze_without_a_signal_causes_no_stale_read(clocks, start_cluster, start_worker):
    cluster = start_cluster()
    worker = start_worker(cluster.get_socket(READER_INDEX))
    key = cache_old_value(cluster, worker, is_owner=False)
    # The further minute keeps the lease valid however late the worker runs.
    with pause_machine(cluster, worker, lambda duration: clocks[READER_INDEX].add_frozen_time(duration + 60 * 10**9)):
        write_new_value(cluster, key)
    assert worker.read_key(key)[0] != "old"


def test_live_migration_keeps_the_incarnation(clocks, start_cluster):
    clocks[READER_INDEX].create_vm_clock()
    cluster = start_cluster(node_count=3)
    old_id = cluster.get_status(READER_INDEX)["id"]
    clocks[READER_INDEX].signal_disruption()
    wait_for_log(cluster, READER_INDEX, "signals a clock disruption")
    assert cluster.get_status(READER_INDEX)["id"] == old_id


def test_last_replica_survives_a_possible_rollback_but_needs_an_operator(clocks, start_cluster):
    clocks[0].create_vm_clock(has_generation_counter=False)
    cluster = start_cluster(node_count=3)
    client = cluster.connect(0, timeout=60)
    blobs = store_blobs(client)
    cluster.kill_nodes(1, 2)
    clocks[0].signal_disruption()
    wait_until(lambda: cluster.read_log(0).count("started with ID") == 2, "a new incarnation")
    with pytest.raises((coblob.DataLostError, coblob.UnavailableError)):
        client.get(next(iter(blobs)), timeout=1)

    cluster.kill_nodes(0)
    saved_file = get_saved_file(cluster, 0)
    [kept_file] = saved_file.parent.glob("replicas.bin.rolled-back-*")
    kept_file.rename(saved_file)
    cluster.restart_nodes(0, 1, 2)
    wait_until(lambda: cluster.get_status()["responsive_node_count"] == 3, "three responsive nodes")
    shard_count = cluster.get_status()["shard_count"]
    wait_until(lambda: cluster.get_status()["lost_shard_count"] == shard_count, f"{shard_count} lost shards")
    cluster.run_cli(0, "accept-data-loss", "--yes")
    cluster.wait_until_ready()
    cluster.wait_until_replicated()
    for key, (version, value) in blobs.items():
        view = client.get(key)
        assert view.version > version, key
        assert bytes(view) == value, key
