"""A small background load whose results are checked against the guarantees."""

import itertools
import struct
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor

import coblob
from support.polling import wait_until

VALUE_PATTERN = struct.Struct("<IQ")  # CRC-32 of the key, sequence number of the write.


class KeyHistory:
    """The writes to one key. One thread writes; any thread reads."""

    def __init__(self, key, value_size):
        self.key = key
        self._pattern_count = max(1, value_size // VALUE_PATTERN.size)
        self._sequence = 0
        self._acknowledged_version = 0
        self._sequence_by_version = {}
        self._refused_sequences = set()
        self._observed_sequences = set()

    def write(self, client):
        self._sequence += 1
        try:
            version = client.put(self.key, self._make_value(self._sequence))
        except coblob.OutcomeUnknownError:
            raise
        except coblob.Error:
            self._refused_sequences.add(self._sequence)
            self._check_not_refused_and_observed(self._sequence)
            raise
        assert version > self._acknowledged_version, f"{self.key}: write returned the old version {version}"
        self._sequence_by_version[version] = self._sequence
        self._acknowledged_version = version

    def read(self, client, previous_version=0, timeout=None):
        """Read and check the value, and return its version. previous_version is what client read last."""
        min_version = self._acknowledged_version
        try:
            view = client.get(self.key, timeout=timeout)
        except (coblob.NotFoundError, coblob.DataLostError) as error:
            raise AssertionError(f"{self.key}: lost version {min_version}: {error!r}") from None
        version, value = view.version, bytes(view)
        assert version >= min_version, f"{self.key}: stale version {version} after {min_version} was acknowledged"
        assert version >= previous_version, f"{self.key}: version regressed from {previous_version} to {version}"
        sequence = self._sequence_by_version.get(version) or VALUE_PATTERN.unpack_from(value)[1]
        assert value == self._make_value(sequence), f"{self.key}: corrupt bytes in version {version}"
        self._observed_sequences.add(sequence)
        self._check_not_refused_and_observed(sequence)
        return version

    def _make_value(self, sequence):
        return VALUE_PATTERN.pack(zlib.crc32(self.key.encode()), sequence) * self._pattern_count

    def _check_not_refused_and_observed(self, sequence):
        is_violation = sequence in self._refused_sequences and sequence in self._observed_sequences
        assert not is_violation, f"{self.key}: refused write {sequence} took effect"


class CheckedLoad:
    """A context manager that runs one writer thread and one reader thread per client.

    On exit it reads every key through clients[0], whose node must then be healthy. It fails the test on a stale,
    regressed, corrupt or lost value and, unless allow_errors is set, on any call that raised coblob.Error.
    """

    def __init__(self, clients, keys_per_client=16, value_sizes=(24, 600, 5000), allow_errors=False, interval=0.002):
        self.errors = []
        self.write_counts = [0] * len(clients)
        self._clients = clients
        self._allow_errors = allow_errors
        self._interval = interval
        self._histories = [
            KeyHistory(f"load/{index}", value_sizes[index % len(value_sizes)])
            for index in range(keys_per_client * len(clients))
        ]
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(2 * len(clients))
        self._futures = []

    def __enter__(self):
        for history in self._histories:
            history.write(self._clients[0])
        for index, client in enumerate(self._clients):
            self._futures.append(self._executor.submit(self._run_writer, index))
            self._futures.append(self._executor.submit(self._run_reader, client))
        return self

    def __exit__(self, exception_type, *_):
        self._stop_event.set()
        self._executor.shutdown()
        self._raise_violation()
        if exception_type is None:
            for history in self._histories:
                history.read(self._clients[0])
            assert self._allow_errors or not self.errors, f"{len(self.errors)} calls failed: {self.errors[:5]}"

    def wait_for_writes(self, write_count=32, client_indices=None, timeout=60.0):
        """Wait until each of the clients (default: all) has completed write_count more writes."""
        indices = range(len(self._clients)) if client_indices is None else client_indices
        expected_counts = {index: self.write_counts[index] + write_count for index in indices}

        def has_completed_writes():
            self._raise_violation()
            return all(self.write_counts[index] >= count for index, count in expected_counts.items())

        wait_until(has_completed_writes, f"the write counts {expected_counts}", timeout)

    def _raise_violation(self):
        for future in self._futures:
            if future.done():
                future.result()

    def _cycle_until_stopped(self, histories):
        return itertools.takewhile(lambda _: not self._stop_event.wait(self._interval), itertools.cycle(histories))

    def _run_writer(self, index):
        for history in self._cycle_until_stopped(self._histories[index :: len(self._clients)]):
            try:
                history.write(self._clients[index])
                self.write_counts[index] += 1
            except coblob.Error as error:
                self.errors.append(error)

    def _run_reader(self, client):
        versions = {}
        for history in self._cycle_until_stopped(self._histories):
            try:
                versions[history.key] = history.read(client, versions.get(history.key, 0))
            except coblob.Error as error:
                self.errors.append(error)
