import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import coblob
from support.commands import BINARY_DIRECTORY, RELEASE_0_5_BINARY_DIRECTORY, require_previous_release, run_command
from support.known_issues import check_promise, expect_failure
from support.persistence import SETTINGS, accept_loss, get_log_directory, mount_tmpfs

MIB = 1 << 20
REPLICA_BYTES = 32 * MIB
INDICES = range(3)
WRITER_COUNT = 6


def fill_disks(cluster, client):
    """Overwrite six blobs until no disk has room for another value."""
    deadline = time.monotonic() + 60

    def overwrite_key(key):
        while any(shutil.disk_usage(get_log_directory(cluster, index)).free > MIB for index in INDICES):
            assert time.monotonic() < deadline, "release 0.5.0 has not filled its disks"
            with contextlib.suppress(coblob.Error):
                client.put(key, bytes(MIB), durable=True, timeout=1)

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(overwrite_key, [f"hot/{index}" for index in range(WRITER_COUNT)]))


@require_previous_release
@expect_failure("a compaction needs room for its copy of a segment, and release 0.5.0 leaves none")
def test_writes_resume_after_a_crash_with_logs_that_release_0_5_has_filled(start_cluster):
    settings = SETTINGS | {"memory.replicas": REPLICA_BYTES}
    cluster = start_cluster(RELEASE_0_5_BINARY_DIRECTORY, node_count=len(INDICES), memory="256MiB", settings=settings)
    cluster.terminate_nodes(*INDICES)
    with contextlib.ExitStack() as stack:
        for index in INDICES:
            stack.enter_context(mount_tmpfs(get_log_directory(cluster, index), 3 * REPLICA_BYTES + 8 * MIB))
        cluster.restart_nodes(*INDICES)
        client = cluster.connect(timeout=30)
        for index in range(120):
            client.put(f"base/{index}", bytes(64 << 10), durable=True)
        fill_disks(cluster, client)
        cluster.select_daemon(BINARY_DIRECTORY)
        cluster.binary_directory = BINARY_DIRECTORY
        cluster.kill_nodes(*INDICES)
        # Release 0.5.0 leaves a varying remainder below 256 KiB, which sometimes suffices.
        for index in INDICES:
            filler_path = get_log_directory(cluster, index) / "filler"
            run_command("dd", "if=/dev/zero", f"of={filler_path}", "bs=4k", check=False)
        cluster.restart_nodes(*INDICES)
        accept_loss(cluster)
        deadline = time.monotonic() + 8
        while True:
            try:
                client.put("key", b"value", durable=True, timeout=1)
                return
            except coblob.Error as error:
                is_expired = time.monotonic() > deadline
                if is_expired:
                    assert "No space left on device" in cluster.get_status()["persistence"]["failure"], error
                check_promise(not is_expired, error)
                time.sleep(0.2)
