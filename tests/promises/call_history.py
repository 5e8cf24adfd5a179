"""Loads the files of record_calls.py and indexes them by key. Times are microseconds since the Unix epoch."""

import bisect
import collections
import contextlib
import gzip
import itertools
import json
import math
from dataclasses import dataclass, field
from typing import NamedTuple

SECOND = 1_000_000
NODE_LEASE = 0.75 * SECOND  # Without its three round trips.
OWNERSHIP_LEASE = 2 * SECOND
CACHE_LEASE = 4 * SECOND
CLOCK_RATE_MARGIN = 0.98
MAX_EXPIRY_DELAY = 2.1 * SECOND  # Caches stop serving a value 2 s after its expiry.
MAX_WAKE_UP_DELAY = 1.5 * SECOND


class State(NamedTuple):
    """A value, or an absence if size is None. Version 0 and None mean that the call did not reveal the field."""

    key: str
    version: int
    size: int | None = None
    write_id: int | None = None
    checksum: int | None = None

    @property
    def is_present(self):
        return self.size is not None


UNKNOWN_SIZE = -1
DELAYED_READS = ("recheck_view", "wait_for_event")  # They return a state from before their start.
SETTLED_READS = ("get_snapshot", "list", "stat", "wait_for_event")


class Call(NamedTuple):
    node: int
    client: tuple
    operation: str
    key: str
    start: int
    end: int
    options: dict
    status: str
    version: int
    states: list  # The results of a read, or the argument of a put.

    @property
    def is_write(self):
        return self.operation in ("put", "delete", "set_ttl")

    @property
    def is_settled(self):
        """Whether no node may return an older state once this call has ended."""
        return self.is_write or self.operation in SETTLED_READS or "linearizable" in self.options

    def get_revealed_states(self):
        if self.status == "version_mismatch":
            return [State(self.key, self.version, UNKNOWN_SIZE if self.version else None)]
        if self.status == "not_found" or (self.status, self.operation) == ("ok", "delete"):
            return [State(self.key, self.version)]
        if self.status != "ok" or self.operation == "export":  # An archive has no versions.
            return []
        if self.operation == "set_ttl":
            return [State(self.key, self.version, UNKNOWN_SIZE)]
        return [self.states[0]._replace(version=self.version)] if self.operation == "put" else self.states


class Fault(NamedTuple):
    kind: str
    nodes: list
    start: int
    end: int
    delay: int = 0  # What a delay_node fault adds to the round trip, if that is known.

    @property
    def is_slowdown(self):
        return self.kind.startswith(("limit", "drop", "delay"))


class Observation(NamedTuple):
    call: Call
    state: State
    rank: int | None  # See KeyHistory.get_rank.


class Timeline:
    """The highest-ranked observation among those that had ended, as a function of time."""

    def __init__(self, observations):
        ordered = sorted((item for item in observations if item.rank is not None), key=lambda item: item.call.end)
        self.ends = [item.call.end for item in ordered]
        self.maxima = list(itertools.accumulate(ordered, lambda best, item: item if item.rank > best.rank else best))

    def find_newest_before(self, time):
        index = bisect.bisect_left(self.ends, time)
        return self.maxima[index - 1] if index else None

    def find_replacement_time(self, rank):
        index = bisect.bisect_right(self.maxima, rank, key=lambda item: item.rank)
        return self.ends[index] if index < len(self.ends) else math.inf


def group_by(items, get_group):
    groups = collections.defaultdict(list)
    for item in items:
        groups[get_group(item)].append(item)
    return groups


def find_predecessor(sorted_versions, version):
    """Return the highest of sorted_versions below version, or 0."""
    index = bisect.bisect_left(sorted_versions, version)
    return sorted_versions[index - 1] if index else 0


class KeyHistory:
    def __init__(self, key, writes, revealed):
        self.key = key
        self.puts = {call.states[0].write_id: call for call in writes if call.operation == "put"}
        self.deletes = [call for call in writes if call.operation == "delete"]
        self.value_versions = sorted({state.version for _, state in revealed if state.is_present})
        self.all_observations = [Observation(call, state, self.get_rank(state)) for call, state in revealed]
        self.observations = [item for item in self.all_observations if item.call.operation not in DELAYED_READS]
        self.settled = Timeline(item for item in self.all_observations if item.call.is_settled)
        ttl_changes = [call for call in writes if call.operation == "set_ttl"]
        self.ttl_change_versions = {call.version for call in ttl_changes if call.status == "ok"}
        self.undecided_ttl_changes = [call for call in ttl_changes if call.status == "outcome_unknown"]
        # By version, the writes that were acknowledged or whose bytes were read.
        self.applied = {
            state.version: self.puts[state.write_id]
            for call, state in revealed
            if state.write_id in self.puts and not self.can_be_ttl_change(call, state)
        }
        self.versions_by_write_id = {call.states[0].write_id: version for version, call in self.applied.items()}
        self.applied |= {call.version: call for call in self.deletes + ttl_changes if call.status == "ok"}
        self.change_versions = sorted({*self.value_versions, *self.applied})
        self.undecided_deletes = [call for call in self.deletes if call.status == "outcome_unknown"]
        # A set_ttl is a put of the preceding value.
        self.undecided_puts = self.undecided_ttl_changes + [
            call
            for write_id, call in self.puts.items()
            if call.status == "outcome_unknown" and write_id not in self.versions_by_write_id
        ]

    def can_be_ttl_change(self, call, state):
        """Whether a set_ttl, and not the put of its bytes, can have created the version of state."""
        if state.version in self.ttl_change_versions:
            return call.operation != "put"
        put = self.puts.get(state.write_id)
        return bool(self.undecided_ttl_changes) and not (put and put.status == "ok" and put.version == state.version)

    def get_rank(self, state):
        """Order the states: 2v for the value with version v, and 2v + 1 for every absence that follows it."""
        if state.is_present:
            return 2 * state.version
        return 2 * find_predecessor(self.value_versions, state.version + 1) + 1 if state.version else None


@dataclass
class History:
    calls: list = field(default_factory=list)
    faults: list | None = None  # None if the faults are unknown.
    clock_error: float = 0  # The largest difference between the clocks of two nodes.
    is_complete: bool = True  # Whether calls has every write to the keys.
    max_round_trip: float | None = None  # None disables the checks of timing_checks.py.
    has_refills: bool = True
    executed_call_count: int = 0

    def load_record(self, path):
        """Add the calls in the file. Return False if it is truncated."""
        with gzip.open(path, "rt") as file, contextlib.suppress(EOFError, StopIteration):
            lines = (json.loads(line) for line in file if line.endswith("\n"))
            header = next(lines)
            for line in lines:
                if isinstance(line, dict):
                    self.executed_call_count += line["call_count"]
                    return True
                index, operation, key, offset, duration, *outcome, states = line
                start = header["origin_us"] + offset
                identity = (header["node"], (header["recorder_id"], index), operation, key)
                self.calls.append(Call(*identity, start, start + duration, *outcome, [State(*s) for s in states]))
        return False

    def index_keys(self):
        writes = group_by((call for call in self.calls if call.is_write), lambda call: call.key)
        pairs = ((call, state) for call in self.calls for state in call.get_revealed_states())
        revealed = group_by(pairs, lambda pair: pair[1].key)
        return {key: KeyHistory(key, writes[key], revealed[key]) for key in {*revealed, *writes}}

    def find_faults(self, start, end):
        return [fault for fault in self.faults or [] if fault.start <= end and start <= fault.end]

    def find_faults_during(self, call):
        return self.find_faults(call.start, call.end)

    def is_fault_free(self, start, end):
        return self.faults is not None and not self.find_faults(start, end)


def get_earliest_expiry(put):
    """An eviction counts as an expiry."""
    if put.options.get("is_evictable"):
        return put.start
    return put.start + put.options.get("ttl", math.inf) * SECOND * CLOCK_RATE_MARGIN


def has_unrecorded_deletes(history, key):
    return not history.is_complete and key.key.startswith(
        ("deletable/", "replaced/", "renewed/", "limited/", "evictable/")
    )


def can_be_deleted(history, key, version, time):
    """Whether the value with this version, or a later one, can have been deleted by time."""
    first_index = bisect.bisect_left(key.change_versions, version)
    later_writes = (key.applied.get(key.change_versions[i]) for i in range(first_index, len(key.change_versions)))
    deletes = (call for call in key.undecided_deletes if call.options.get("if_version", version) >= version)
    return has_unrecorded_deletes(history, key) or any(
        (write.start if write.operation == "delete" else get_earliest_expiry(write)) <= time + history.clock_error
        for write in itertools.chain(filter(None, later_writes), deletes, key.undecided_puts)
    )
