"""The checks of docs/policies.md. check_absences finds the eviction of a blob that is not evictable."""

import bisect
import itertools
import math

from call_history import SECOND, get_earliest_expiry, group_by

# A write with an unknown outcome whose version no call has revealed is assumed to take effect within this time.
MAX_UNDECIDED_DURATION = 20 * SECOND


def check_evictable_flags(history, key):
    for call, state, _ in key.observations:
        write = key.applied.get(state.version)
        if call.operation != "stat" or "is_evictable" not in call.options or write is None:
            continue
        if call.options["is_evictable"] != write.options.get("is_evictable", False):
            yield "wrong_evictable_flag", call, write


class FootprintHistory:
    """Bounds the bytes that a key takes in its quota and that no eviction or expiry can free."""

    def __init__(self, key):
        changes = [(version, write) for version, write in sorted(key.applied.items()) if write.operation != "set_ttl"]
        self.footprints = [0, *(self.get_footprint(write) for _, write in changes)]
        # By index in footprints, the times from which and until which that state can be current.
        starts = [-math.inf, *(write.start for _, write in changes)]
        self.starts = list(itertools.accumulate(starts, max))
        self.ends = [key.settled.find_replacement_time(2 * version - 1) for version, _ in changes] + [math.inf]
        self.undecided_writes = key.undecided_deletes + [put for put in key.undecided_puts if put.operation == "put"]

    @staticmethod
    def get_footprint(write):
        return write.options.get("footprint", 0) if get_earliest_expiry(write) == math.inf else 0

    def list_footprints(self, start, end):
        """Return those that the key can have had between start and end."""
        footprints = self.footprints[bisect.bisect_left(self.ends, start) : bisect.bisect_right(self.starts, end)]
        # The result of such a write lasts until the next one.
        last_start = self.starts[min(bisect.bisect_left(self.ends, start), len(self.starts) - 1)]
        for write in self.undecided_writes:
            if write.start <= end and last_start <= write.end + MAX_UNDECIDED_DURATION:
                footprints.append(self.get_footprint(write))
        return footprints


def check_quotas(history, keys):
    """A put is refused if and only if it enlarges its blob beyond the quota. Concurrent writes permit both results."""
    for call in history.calls:
        if call.status == "quota_exceeded" and "quota" not in call.options:
            yield "false_quota_refusal", call
    puts = (call for call in history.calls if "quota" in call.options and history.is_complete)
    for prefix, calls in group_by(puts, lambda call: call.key.partition("/")[0] + "/").items():
        footprints = {name: FootprintHistory(key) for name, key in keys.items() if name.startswith(prefix)}
        written_items = [
            (name, item) for name, item in footprints.items() if item.footprints[1:] or item.undecided_writes
        ]
        for call in calls:
            if call.status not in ("ok", "quota_exceeded") or (
                call.status == "ok" and call.options.get("is_evictable")
            ):
                continue
            faults = history.find_faults(call.start, call.end)
            start, end = call.start - history.clock_error, call.end + history.clock_error
            others = [item.list_footprints(start, end) for name, item in written_items if name != call.key]
            own = footprints[call.key].list_footprints(start, end)
            footprint, quota = call.options["footprint"], call.options["quota"]
            if call.status == "quota_exceeded":
                if footprint <= min(own) or sum(map(max, others)) + footprint <= quota:
                    yield "false_quota_refusal", call, faults
            else:
                own.remove(FootprintHistory.get_footprint(call))
                if footprint > max(own) and sum(map(min, others)) + footprint > quota:
                    yield "quota_ignored", call, sum(map(min, others)), faults
