"""A full, slow or failing disk gives a clear error, loses nothing in memory, and can recover."""

import os

import pytest

import coblob
from support.commands import run_command
from support.daemon import check_blobs, get_saved_file, remove_idle_spare_file, store_blobs
from support.etcd import Etcd
from support.persistence import SETTINGS, confirm_new_log, get_log_directory, kill_and_recover, wait_for_checkpoints
from support.polling import wait_until

INDICES = range(3)
# It exceeds the space that a segment has allocated in advance.
LARGE_VALUE = bytes(300_000)


def mount_volume(directory, add_finalizer):
    if run_command("mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", directory, check=False).returncode != 0:
        pytest.skip("mounting a tmpfs requires root")
    add_finalizer(lambda: run_command("umount", "--lazy", directory))


class FullDisks:
    cause = "No space left on device"

    def __init__(self, cluster, stack):
        self._paths = [get_log_directory(cluster, index) / "filler" for index in INDICES]
        for index, path in enumerate(self._paths):
            mount_volume(path.parent, stack)
            confirm_new_log(cluster, index)

    def make_environment(self, index):
        return {}

    def start_fault(self, index):
        run_command("dd", "if=/dev/zero", f"of={self._paths[index]}", "bs=4k", check=False)

    def end_fault(self, index):
        self._paths[index].unlink()


class FaultySyncs:
    def __init__(self, directory, preload_library, is_stalled):
        self.cause = "has not finished a write for" if is_stalled else "fdatasync: Input/output error"
        self._directory = directory
        self._preload_library = preload_library
        self._kind = "stall" if is_stalled else "failure"

    def make_environment(self, index):
        paths = [self._directory / f"{kind}{index}" for kind in ["stall", "failure"]]
        return self._preload_library.make_sync_fault_environment(*paths)

    def start_fault(self, index):
        (self._directory / f"{self._kind}{index}").touch()

    def end_fault(self, index):
        (self._directory / f"{self._kind}{index}").unlink()


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=len(INDICES), settings=SETTINGS | {"persistence.max_lag": "1s"})


@pytest.fixture(params=["full", "failing", "stalled"])
def disks(request, cluster, tmp_path, preload_library):
    cluster.terminate_nodes(*INDICES)
    if request.param == "full":
        disks = FullDisks(cluster, request.addfinalizer)
    else:
        disks = FaultySyncs(tmp_path, preload_library, request.param == "stalled")
    for index in INDICES:
        cluster.restart_nodes(index, environment=disks.make_environment(index))
    cluster.wait_until_ready()
    cluster.connect().put("first", b"", timeout=30)
    wait_for_checkpoints(cluster)
    return disks


def wait_for_failure(cluster, index, cause):
    wait_until(lambda: cause in cluster.get_status(index)["readiness_failure"], f"node {index} to report {cause!r}")
    assert "coblob_persistence_failing 1" in cluster.fetch_page(index, "/metrics")
    assert cause in cluster.run_cli(index, "status", text=True).stdout.partition("Disk log")[2]


def test_writes_need_one_working_disk_and_resume_with_it(cluster, disks):
    client = cluster.connect()
    blobs = store_blobs(client)
    for index in INDICES[:2]:
        disks.start_fault(index)
    for key in list(blobs)[:10]:
        blobs[key] = client.put(key, LARGE_VALUE, durable=True), LARGE_VALUE
    client.sync_writes()
    for index in INDICES[:2]:
        wait_for_failure(cluster, index, disks.cause)

    disks.start_fault(2)
    # A node that has already measured its free space refuses the write before the commit.
    refusals = (coblob.ResourceExhaustedError,) if isinstance(disks, FullDisks) else ()
    with pytest.raises((coblob.OutcomeUnknownError, *refusals)) as error:
        client.put("undecided", LARGE_VALUE, durable=True, timeout=1.5)
    wait_for_failure(cluster, 2, disks.cause)
    with pytest.raises(coblob.ResourceExhaustedError, match="the disks of all members"):
        client.put("undecided", b"refused", timeout=1)
    with pytest.raises(coblob.ResourceExhaustedError, match="the disks of all members"):
        client.sync_writes()
    check_blobs(client, blobs)

    for index in INDICES:
        disks.end_fault(index)
    wait_for_checkpoints(cluster)
    cluster.wait_until_ready()
    client.sync_writes()
    kill_and_recover(cluster)
    for key, (_, value) in blobs.items():
        assert bytes(client.get(key)) == value
    if error.type is coblob.OutcomeUnknownError:
        assert bytes(client.get("undecided")) == LARGE_VALUE
    else:
        assert client.get_many(["undecided"]) == [None]


def test_empty_volume_that_is_mounted_over_an_idle_log_gets_all_checkpoints(cluster, request):
    client = cluster.connect()
    blobs = store_blobs(client)
    wait_for_checkpoints(cluster)
    client.sync_writes()
    for index in INDICES:
        mount_volume(get_log_directory(cluster, index), request.addfinalizer)
    message = "an empty directory or volume has replaced the log"
    wait_until(lambda: all(message in cluster.read_log(index) for index in INDICES), "the detection of the volumes")
    wait_for_checkpoints(cluster)
    kill_and_recover(cluster)
    for key, (_, value) in blobs.items():
        assert bytes(client.get(key)) == value


def test_segments_below_a_late_mount_are_not_loaded_again(cluster, request):
    cluster.connect().put("key", b"old", durable=True)
    directory = os.open(get_log_directory(cluster, 0), os.O_RDONLY)
    request.addfinalizer(lambda: os.close(directory))

    def list_hidden_segments():
        return [name for name in os.listdir(directory) if name.endswith(".log")]

    assert list_hidden_segments()
    mount_volume(get_log_directory(cluster, 0), request.addfinalizer)
    wait_until(lambda: not list_hidden_segments(), "the hidden segments to be renamed", timeout=30)
    assert any(get_log_directory(cluster, 0).glob("*.log"))


def test_node_with_a_full_state_directory_votes_for_a_failover_and_a_restart(start_cluster, request):
    cluster = start_cluster(node_count=4)
    blobs = store_blobs(cluster.connect(1))
    directory = get_saved_file(cluster, 0).parent
    cluster.terminate_nodes(0)
    mount_volume(directory, request.addfinalizer)
    cluster.restart_nodes(0)
    cluster.wait_until_replicated()
    cluster.wait_for_voter_count(4)
    run_command("dd", "if=/dev/zero", f"of={directory / 'filler'}", "bs=4k", check=False)
    assert os.statvfs(directory).f_bavail == 0

    cluster.kill_nodes(3)
    client = cluster.connect(1)
    for key in blobs:
        blobs[key] = client.put(key, b"new", timeout=20), b"new"
    cluster.restart_nodes(3)
    cluster.wait_until_ready()
    check_blobs(cluster.connect(3), blobs)


def test_idle_node_with_a_stalled_state_directory_reports_it_and_still_votes(start_cluster):
    cluster = start_cluster(node_count=4)
    etcd = Etcd(cluster)
    record = etcd.read_record("nodes/node0")
    path = remove_idle_spare_file(cluster, 0)
    os.mkfifo(path)  # Opening it for writing blocks until it has a reader.
    cause = "last-record.bin: the disk has not finished a write"
    wait_until(lambda: cause in (cluster.get_status(0)["readiness_failure"] or ""), "node 0 to report the stall")
    assert cause in cluster.read_log(0)
    wait_until(lambda: etcd.read_record("nodes/node0") != record, "node 0 to mark its record")
    marked_index = etcd.read_items("log_head")["log_head"].version
    wait_until(lambda: cluster.get_status(0)["quorum"]["effective_index"] >= marked_index, "the mark to take effect")
    wait_until(lambda: cluster.get_status(3)["is_safe_to_stop"], "node 0 to count as a voter")
    cluster.kill_nodes(3)
    store_blobs(cluster.connect(1, timeout=20))
    cluster.restart_nodes(3)

    with open(path, "r+b", buffering=0) as pipe:
        os.set_blocking(pipe.fileno(), False)
        path.unlink()

        def has_stall_ended():
            pipe.read()  # A retry that has opened the pipe before the unlink blocks once the pipe is full.
            return "can be written again" in cluster.read_log(0)

        wait_until(has_stall_ended, "the end of the stall")
    cluster.wait_until_ready()
