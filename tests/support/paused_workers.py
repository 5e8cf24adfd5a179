"""Workers that stop reading their sockets while the daemon sends them private copies."""

import contextlib
import ctypes
import os
import re
import signal
import socket
import subprocess
import sys
from pathlib import Path

from support.cluster import get_process_state, pause_process
from support.polling import wait_until

# One open view of 8 MiB exceeds the limit on views, so the daemon answers further misses with files.
SMALL_VIEW_LIMIT_SETTINGS = {"memory.pins": "1MiB", "memory.cache": "4MiB", "protocol.suspicion_timeout": "1900ms"}
SYS_PIDFD_GETFD = 438
WORKER_SCRIPT = """
import sys
import coblob
client = coblob.connect(sys.argv[1], timeout=60)
print(flush=True)
sys.stdin.readline()
print(flush=True)
assert all(view is not None for view in client.get_many(sys.argv[2:]))
"""


def count_unread_files(worker):
    descriptions = "".join(path.read_text() for path in Path(f"/proc/{worker.pid}/fdinfo").iterdir())
    return sum(map(int, re.findall(r"scm_fds:\s*(\d+)", descriptions)))


def get_unread_file_size(worker):
    """Return the memory of the first file reply in the sockets of a paused worker, and leave it there."""
    if not count_unread_files(worker):
        return 0
    [path] = [
        path
        for path in Path(f"/proc/{worker.pid}/fdinfo").iterdir()
        if re.search(r"scm_fds:\s*[1-9]", path.read_text())
    ]
    with contextlib.ExitStack() as stack:
        process_descriptor = os.pidfd_open(worker.pid)
        stack.callback(os.close, process_descriptor)
        descriptor = ctypes.CDLL(None, use_errno=True).syscall(SYS_PIDFD_GETFD, process_descriptor, int(path.name), 0)
        assert descriptor >= 0, f"pidfd_getfd failed: {os.strerror(ctypes.get_errno())}"
        worker_socket = stack.enter_context(socket.socket(fileno=descriptor))
        _, [(_, _, data)], _, _ = worker_socket.recvmsg(1 << 20, socket.CMSG_LEN(4), socket.MSG_PEEK)
        file_descriptor = int.from_bytes(data, sys.byteorder)
        stack.callback(os.close, file_descriptor)
        return os.fstat(file_descriptor).st_blocks * 512


def is_sleeping(worker):
    """Check the main thread first, because it can wake another thread before it sleeps."""
    paths = [f"/proc/{worker.pid}/stat", *Path(f"/proc/{worker.pid}/task").glob("*/stat")]
    return all(get_process_state(path) == "S" for path in paths)


@contextlib.contextmanager
def pause_reading_workers(cluster, keys, worker_count, file_count=None):
    """Yield stopped workers of node 0 that read keys, once file_count of them, by default all, have an unread file
    reply. Their reads must succeed later."""
    command = [sys.executable, "-c", WORKER_SCRIPT, str(cluster.get_socket(0)), *keys]
    with contextlib.ExitStack() as stack:
        workers = []
        for _ in range(worker_count):
            workers.append(
                stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
            )
            stack.callback(workers[-1].kill)
        for worker in workers:
            worker.stdout.readline()
        cluster.pause_nodes(0)
        try:
            for worker in workers:
                worker.stdin.write(b"\n")
            for worker in workers:
                worker.stdout.readline()
            wait_until(lambda: all(map(is_sleeping, workers)), "the workers to wait for their replies")
            for worker in workers:
                pause_process(worker.pid)
        finally:
            cluster.resume_nodes(0)
        wait_until(
            lambda: sum(count_unread_files(worker) > 0 for worker in workers) >= (file_count or worker_count),
            "the file replies",
        )
        yield workers
        for worker in workers:
            worker.send_signal(signal.SIGCONT)
        assert [worker.wait(60) for worker in workers] == [0] * worker_count
