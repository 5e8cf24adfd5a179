"""Daemons in a memory cgroup of their own, as under a service manager."""

import contextlib
import os
import uuid
from pathlib import Path

import pytest

from support.daemon_process import DaemonProcess

MIB = 1 << 20
PROCESS_OVERHEAD_BYTES = 64 * MIB


def find_own_cgroup():
    """Return the directory of this process's memory cgroup, and the name of the file for a limit."""
    entries = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    paths = {controllers: path for _, controllers, path in entries}
    if "memory" in paths:
        return Path("/sys/fs/cgroup/memory" + paths["memory"]), "memory.limit_in_bytes"
    return Path("/sys/fs/cgroup" + paths.get("", "/")), "memory.max"


class MemoryCgroup:
    """A context manager for a cgroup of the documented size. It skips the test if this process cannot create one."""

    def __init__(self, total_bytes):
        self._total_bytes = total_bytes
        self._stack = contextlib.ExitStack()

    def __enter__(self):
        parent, limit_file = find_own_cgroup()
        self._directory = parent / f"coblob-test-{uuid.uuid4().hex}"
        try:
            self._directory.mkdir()
            self._stack.callback(self._directory.rmdir)
            (self._directory / limit_file).write_text(str(self._total_bytes + PROCESS_OVERHEAD_BYTES))
        except OSError as error:
            self._stack.close()
            pytest.skip(f"requires a memory cgroup: {error}")
        return self

    def __exit__(self, *_):
        self._stack.close()

    def read_used_bytes(self):
        """Return the anonymous and shared memory that is charged to this cgroup."""
        counters = dict(line.split() for line in (self._directory / "memory.stat").read_text().splitlines())
        return sum(int(counters.get(name, 0)) for name in ("rss", "anon", "shmem"))

    def start_daemon(self, config_path):
        """Return a DaemonProcess in this cgroup, which is killed on exit."""

        def enter_cgroup():
            (self._directory / "cgroup.procs").write_text(str(os.getpid()))

        return self._stack.enter_context(DaemonProcess(config_path, preexec_fn=enter_cgroup))
