"""Checked reads and writes for tests that control the order of each step."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import coblob
from support.load import KeyHistory
from support.polling import wait_until

RETRYABLE_READ_ERRORS = (coblob.UnavailableError, coblob.TimeoutError)


class BlobSet:
    """Every read fails the test on a stale, regressed, corrupt or lost value."""

    def __init__(self, keys, value_size=600):
        self.histories = [KeyHistory(key, value_size) for key in keys]
        self._last_read_versions = {}

    def write_all(self, client):
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda history: history.write(client), self.histories))

    def read_all(self, client):
        for history in self.histories:
            self._read_blob(client, history)

    def read_available(self, client, timeout=0.001):
        """Like read_all, but permit retryable errors, and return the number of reads that gave a value."""
        value_count = 0
        for history in self.histories:
            with contextlib.suppress(*RETRYABLE_READ_ERRORS):
                self._read_blob(client, history, timeout)
                value_count += 1
        return value_count

    def fill_cache(self, client):
        def are_all_cached():
            miss_count = client.miss_count
            self.read_all(client)
            return client.miss_count == miss_count

        wait_until(are_all_cached, "a pass over the blobs without a miss")

    @contextlib.contextmanager
    def read_continuously(self, client):
        """Repeat read_available on another thread until the block ends."""
        stop_event = threading.Event()

        def run_reader():
            while not stop_event.wait(0.001):
                self.read_available(client)

        with ThreadPoolExecutor(1) as executor:
            reader = executor.submit(run_reader)
            try:
                yield
            finally:
                stop_event.set()
                reader.result()

    def _read_blob(self, client, history, timeout=None):
        slot = (id(client), history.key)
        self._last_read_versions[slot] = history.read(client, self._last_read_versions.get(slot, 0), timeout)
