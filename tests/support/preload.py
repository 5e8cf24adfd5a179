from pathlib import Path

from support.commands import run_command


class PreloadLibrary:
    """Builds preload.c. The methods return the environment variables that inject a fault into a process."""

    def __init__(self, output_directory):
        path = output_directory / "preload.so"
        run_command("cc", "-shared", "-fPIC", "-Wall", "-Werror", "-o", path, Path(__file__).with_suffix(".c"))
        self._environment = {"LD_PRELOAD": str(path), "ASAN_OPTIONS": "verify_asan_link_order=0"}

    def make_wall_clock_environment(self, offset_seconds):
        """Add offset_seconds to the wall clock. The other clocks stay correct."""
        return self._environment | {"COBLOB_TEST_WALL_CLOCK_OFFSET": str(round(offset_seconds))}

    def make_thread_failure_environment(self, failure_file):
        """While failure_file exists, pthread_create appends the process ID to it and fails with EAGAIN."""
        return self._environment | {"COBLOB_TEST_THREAD_FAILURE_FILE": str(failure_file)}

    def make_sync_fault_environment(self, stall_file, failure_file):
        """fdatasync blocks while stall_file exists, and fails with EIO while failure_file exists."""
        return self._environment | {
            "COBLOB_TEST_SYNC_STALL_FILE": str(stall_file),
            "COBLOB_TEST_SYNC_FAILURE_FILE": str(failure_file),
        }

    def make_file_stall_environment(self, stall_file):
        """While stall_file exists, the threads that save large values or load a saved file block."""
        return self._environment | {"COBLOB_TEST_FILE_STALL_FILE": str(stall_file)}

    def make_no_tcp_timeout_environment(self):
        """Connections outlast a partition: TCP_USER_TIMEOUT and SO_KEEPALIVE are ignored, and TCP_INFO hides stalls."""
        return self._environment | {"COBLOB_TEST_NO_TCP_TIMEOUT": "1"}

    def make_slow_resolver_environment(self, host, address):
        """getaddrinfo resolves host to address after 5 s, as glibc does when the first name server is silent."""
        return self._environment | {"COBLOB_TEST_SLOW_HOST": host, "COBLOB_TEST_SLOW_HOST_ADDRESS": address}

    def make_unresponsive_resolver_environment(self, host):
        """getaddrinfo never returns for host."""
        return self._environment | {"COBLOB_TEST_UNRESOLVED_HOST": host}
