"""The checks of docs/guarantees.md. Each yields (name, evidence...) per violation."""

import itertools
import math

from call_history import (
    CLOCK_RATE_MARGIN,
    DELAYED_READS,
    MAX_EXPIRY_DELAY,
    MAX_WAKE_UP_DELAY,
    NODE_LEASE,
    SECOND,
    UNKNOWN_SIZE,
    Timeline,
    can_be_deleted,
    find_predecessor,
    get_earliest_expiry,
    group_by,
    has_unrecorded_deletes,
)
from policy_checks import check_evictable_flags, check_quotas
from subscription_checks import check_subscriptions
from timing_checks import DRAINS, TIMING_CHECKS

# A slow copy of a shard, or a restart from saved files, can delay the expiry itself.
MAX_POSTPONED_EXPIRY_DELAY = 15 * SECOND
FULL_RESTART_PREFIXES = ("terminate_all", "restart", "rebuild", "replace_paused_shard")
DEFAULT_TIMEOUT = 10 * SECOND
DEFAULT_MAX_ROUND_TRIP = 0.04 * SECOND
RESTARTING_FAULT_PREFIXES = ("kill", "terminate", "restart", "replace", "rebuild")


def check_values(history, key):
    """Every value has the bytes of one put that had started and did not fail."""
    for call, state, _ in key.all_observations:
        if not state.is_present or (call.operation, call.status) == ("put", "ok"):
            continue
        has_bytes = state.write_id is not None
        put = key.puts.get(state.write_id) if has_bytes else key.applied.get(state.version)
        if put and put.operation == "set_ttl":
            continue
        if put is None or put.operation != "put":
            if put or (history.is_complete and (has_bytes or not key.undecided_puts)):
                yield "unpublished_value", state, call
        elif state.size not in (put.states[0].size, UNKNOWN_SIZE) or state.checksum not in (
            put.states[0].checksum,
            None,
        ):
            name = {"recheck_view": "changed_view", "get_arrays": "mixed_set"}.get(call.operation, "torn_value")
            yield name, state, call, put
        elif put.status not in ("ok", "outcome_unknown"):
            yield "failed_write_applied", state, call, put
        elif call.end + history.clock_error < put.start:
            yield "read_before_write", state, call, put


def check_versions(history, key):
    """Writes and versions correspond one to one, and a write exceeds every version seen before it started."""
    by_version, by_write_id = {}, {}
    for item in key.all_observations:
        call, state, _ = item
        if state.write_id is not None or (call.operation, call.status) == ("delete", "ok"):
            first = by_version.setdefault(state.version, item)
            if first.state != state or (first is not item and not state.is_present):
                yield "repeated_version", item, first
        if state.write_id is None or key.can_be_ttl_change(call, state):
            continue
        if by_write_id.setdefault(state.write_id, item).state.version != state.version:
            yield "write_applied_twice", item, by_write_id[state.write_id]
    seen = Timeline(item._replace(rank=item.state.version) for item in key.observations)
    for version, write in key.applied.items():
        newest = seen.find_newest_before(write.start - history.clock_error)
        if newest and version <= newest.state.version:
            yield "version_not_increasing", write, newest


def check_ttl_changes(history, key):
    """A set_ttl keeps the bytes of the preceding version, and creates at most one version."""
    if not key.ttl_change_versions and not key.undecided_ttl_changes:
        return
    # An acknowledged put sorts before the reads of its version.
    items = (item for item in key.all_observations if item.state.write_id or not item.state.is_present)
    items = sorted((item for item in items if item.rank), key=lambda item: (item.rank, not item.call.is_write))
    replaced_write_ids = set()
    for write_id, group in itertools.groupby(items, lambda item: item.state.write_id):
        first, put = next(group), key.puts.get(write_id)
        if put and (write_id in replaced_write_ids or (put.status == "ok" and put.version != first.state.version)):
            yield "ttl_change_replaced_value", first, put
        replaced_write_ids.add(write_id)
    unexplained_versions = set(key.value_versions) - set(key.applied)
    if history.is_complete and len(unexplained_versions) > len(key.undecided_puts):
        yield "write_applied_twice", key.key, unexplained_versions


def find_regressions(history, key, observations, timeline, clock_error):
    for item in observations:
        newest = timeline.find_newest_before(item.call.start - clock_error)
        if newest is None:
            continue
        if item.rank is not None:
            if item.rank < newest.rank:
                yield item, newest
        elif newest.state.is_present and not can_be_deleted(history, key, newest.state.version, item.call.end):
            yield item, newest


def check_freshness(history, key):
    """No call reveals a state older than one that was settled before it started."""
    scopes = [(key.observations, key.settled, history.clock_error)]
    if history.clock_error:  # The calls of one recorder share a clock.
        for items in group_by(key.observations, lambda item: item.call.client[0]).values():
            scopes.append((items, Timeline(item for item in items if item.call.is_settled), 0))
    for scope in scopes:
        for item, newest in find_regressions(history, key, *scope):
            is_acknowledged = newest.call.is_write and newest.call.status == "ok"
            yield "stale_or_lost" if is_acknowledged else "not_linearizable", item, newest


def check_monotonic_reads(history, key):
    for items in group_by(key.observations, lambda item: item.call.client).values():
        for evidence in find_regressions(history, key, items, Timeline(items), 0):
            yield "client_regression", *evidence


def check_node_order(history, key):
    """The clients of one daemon share an order. During a restart, they can be attached to different daemons."""
    if history.faults is None:
        return
    for items in group_by(key.observations, lambda item: item.call.client[0]).values():
        for item, newest in find_regressions(history, key, items, Timeline(items), 0):
            kinds = [fault.kind for fault in history.find_faults_during(item.call) if item.call.node in fault.nodes]
            is_restarting = any(kind.startswith(RESTARTING_FAULT_PREFIXES) for kind in kinds)
            if item.call.client != newest.call.client and not is_restarting:
                yield "node_regression", item, newest


def check_conditions(history, key):
    """A conditional write takes effect if and only if its condition holds, and a delete needs a value."""
    absences = group_by((item for item in key.observations if not item.state.is_present), lambda item: item.rank)
    for version, write in key.applied.items():
        previous = find_predecessor(key.change_versions, version)
        previous_value = find_predecessor(key.value_versions, version)
        was_absent = not previous or any(item.state.version < version for item in absences[2 * previous_value + 1])
        if "if_version" in write.options:
            if was_absent or write.options["if_version"] != previous:
                yield "condition_ignored", write, previous
        elif write.operation != "put" and was_absent and history.is_complete and not key.undecided_puts:
            yield "absent_key_deleted" if write.operation == "delete" else "absent_key_renewed", write
    for call, state, _ in key.observations:
        if call.status == "version_mismatch" and state.version == call.options.get("if_version", 0):
            yield "false_mismatch", call


def check_absences(history, key):
    """Each value that an absence follows was removed by its own TTL or by a delete that removed no other value."""
    if has_unrecorded_deletes(history, key):
        return
    absences = [
        (item.state.version, item.call.end, item.call) for item in key.all_observations if not item.state.is_present
    ]
    for version, write in key.applied.items():
        if "if_absent" in write.options:
            absences.append((version - 1, write.end if write.status == "ok" else math.inf, write))
    conditional_versions = {call.options.get("if_version") for call in key.undecided_deletes}
    # An undecided put with a TTL can replace a value and expire unobserved, which has the effect of one delete.
    unused_starts = sorted(
        [call.start for call in key.undecided_deletes if "if_version" not in call.options]
        + [get_earliest_expiry(call) for call in key.undecided_puts if get_earliest_expiry(call) < math.inf]
    )
    explained_versions = {0} | {call.version for call in key.deletes if call.status == "ok"} | conditional_versions
    for version, end, call in sorted(absences, key=lambda absence: absence[1]):
        previous = find_predecessor(key.change_versions, version + 1)
        if previous in explained_versions:
            continue
        explained_versions.add(previous)
        puts = [key.applied[previous]] if previous in key.applied else []
        if any(get_earliest_expiry(put) <= end + history.clock_error for put in puts):
            continue
        if unused_starts and unused_starts[0] <= end + history.clock_error:
            unused_starts.pop(0)
        else:
            yield "if_absent_ignored" if "if_absent" in call.options else "unexplained_absence", call, *puts


def get_max_expiry_delay(history, put, call):
    faults = history.find_faults(put.start, call.end)
    is_postponed = any(fault.is_slowdown or fault.kind.startswith(FULL_RESTART_PREFIXES) for fault in faults)
    return MAX_POSTPONED_EXPIRY_DELAY if is_postponed or history.faults is None else MAX_EXPIRY_DELAY


def check_expiry(history, key):
    for call, state, _ in key.observations:
        put = key.applied.get(state.version)
        if state.is_present and put and put.status == "ok" and "ttl" in put.options:
            delay = call.start - history.clock_error - put.end - put.options["ttl"] * SECOND
            if delay > get_max_expiry_delay(history, put, call):
                yield "late_expiry", state, call, put


def check_remaining_ttl(history, key):
    """stat reports a time to live exactly for the puts that set one, and it has counted down from their commit."""
    for call, state, _ in key.observations:
        put = key.applied.get(state.version)
        if "remaining_ttl" not in call.options or put is None:
            continue
        remaining_ttl, ttl = call.options["remaining_ttl"], put.options.get("ttl")
        if remaining_ttl is None or ttl is None:
            if remaining_ttl != ttl:
                yield "wrong_ttl", call, put
            continue
        elapsed_time = call.start - put.end - history.clock_error if put.status == "ok" else 0
        max_delay = get_max_expiry_delay(history, put, call)
        minimum = ttl * SECOND - (call.end - put.start + history.clock_error) / CLOCK_RATE_MARGIN
        maximum = ttl * SECOND / CLOCK_RATE_MARGIN - elapsed_time + max_delay
        if not minimum <= remaining_ttl * SECOND <= maximum:
            yield "wrong_ttl", call, put


def check_read_options(history, keys, call):
    for state in call.get_revealed_states():
        if state.version < call.options.get("min_version", 0):
            yield "below_min_version", call
        if call.operation == "wait_for_change":
            known_version = call.options["version"]
            if state.version <= known_version or not (known_version or state.is_present):
                yield "wake_up_without_change", call
    if (call.operation, call.status) == ("wait_for_change", "timeout") and call.options["version"]:
        change_time = keys[call.key].settled.find_replacement_time(2 * call.options["version"])
        if (
            history.is_fault_free(call.start, call.end)
            and change_time + MAX_WAKE_UP_DELAY + history.clock_error < call.end
        ):
            yield "missed_change", call


def check_wait_for_any(history, keys, call):
    if call.operation != "wait_for_any":
        return
    versions = call.options["versions"]
    if call.status == "ok":
        if not call.states or any(
            state.key not in versions
            or (state.version <= versions[state.key] if state.is_present else not versions[state.key])
            for state in call.states
        ):
            yield "wake_up_without_change", call
    elif call.status == "timeout" and history.is_fault_free(call.start, call.end):
        times = [keys[key].settled.find_replacement_time(2 * version) for key, version in versions.items() if version]
        if min(times, default=math.inf) + MAX_WAKE_UP_DELAY + history.clock_error < call.end:
            yield "missed_change", call


def check_export(history, keys, call):
    """An archive has one whole value that the key had during the export, and every key that existed throughout."""
    if call.operation != "export":
        return
    for state in call.states:
        key = keys.get(state.key)
        newest = key and key.settled.find_newest_before(call.start - history.clock_error)
        if not state.is_present:
            if newest and newest.state.is_present and not can_be_deleted(history, key, newest.state.version, call.end):
                yield "incomplete_export", state, newest, call
            continue
        put = key and key.puts.get(state.write_id)
        if put is None:
            if history.is_complete:
                yield "corrupt_export", state, call
        elif state != put.states[0] or call.end + history.clock_error < put.start:
            yield "corrupt_export", state, put, call
        elif put.status not in ("ok", "outcome_unknown"):
            yield "failed_write_applied", state, put, call
        elif newest and 2 * key.versions_by_write_id.get(state.write_id, math.inf) < newest.rank:
            yield "stale_export", state, newest, call


def check_snapshot(history, keys, call):
    """Some instant follows the start of each value's put and precedes the settlement of each successor."""
    if call.operation != "get_snapshot":
        return
    values = [(keys[state.key], state) for state in call.states if state.is_present]
    puts = [key.applied[state.version] for key, state in values if state.version in key.applied]
    earliest = max([call.start] + [put.start for put in puts]) - history.clock_error
    latest = min([call.end] + [key.settled.find_replacement_time(2 * state.version) for key, state in values])
    if latest < earliest:
        yield "inconsistent_snapshot", call
    for key in (keys[state.key] for state in call.states if not state.is_present):
        newest = key.settled.find_newest_before(earliest)
        if newest and newest.state.is_present and not can_be_deleted(history, key, newest.state.version, latest):
            yield "inconsistent_snapshot", call, newest


def check_listing_order(history, keys, call):
    if call.operation == "list":
        listed = [state.key for state in call.states if state.is_present]
        if listed != sorted({key for key in listed if key.startswith(call.key)}):
            yield "malformed_listing", call


def check_isolation(history, keys, call):
    """A node whose daemon is cut off, paused or dead serves nothing after its node lease."""
    node_lease = NODE_LEASE + 3 * (history.max_round_trip or DEFAULT_MAX_ROUND_TRIP)
    for fault in history.find_faults_during(call):
        is_isolated = fault.kind == "unreachable" and call.node in fault.nodes and call.end < fault.end
        if is_isolated and call.start > fault.start + node_lease:
            if call.operation not in DELAYED_READS and call.get_revealed_states():
                yield "served_while_isolated", call, fault
            return


def is_draining(kinds):
    return bool(kinds & DRAINS) and kinds <= {*DRAINS, "unreachable"}


def check_availability(history, keys, call):
    """A call with the default timeout fails only during a fault of its own node."""
    if call.status in ("ok", "not_found", "version_mismatch", "quota_exceeded"):  # See check_quotas.
        return
    kinds = {fault.kind for fault in history.find_faults_during(call) if call.node in fault.nodes}
    if call.status == "data_lost":
        if "terminate_all" not in kinds:
            yield "data_lost", call, history.find_faults_during(call)
    elif history.faults is not None and "timeout" not in call.options:
        if not kinds:
            yield "healthy_node_failed", call, history.find_faults_during(call)
        elif is_draining(kinds) and call.operation != "connect" and call.end - call.start < 0.95 * DEFAULT_TIMEOUT:
            yield "drain_failed_call", call


def check_close(history, keys, call):
    """close succeeds only if each asynchronous write has been acknowledged."""
    if (call.operation, call.status) == ("close", "ok") and call.options["unacknowledged_count"]:
        yield "write_dropped_by_close", call


KEY_CHECKS = [
    check_values,
    check_versions,
    check_ttl_changes,
    check_freshness,
    check_monotonic_reads,
    check_node_order,
    check_conditions,
    check_absences,
    check_expiry,
    check_remaining_ttl,
    check_evictable_flags,
]
CALL_CHECKS = [
    check_read_options,
    check_wait_for_any,
    check_export,
    check_snapshot,
    check_listing_order,
    check_isolation,
    check_availability,
    check_close,
]


def find_violations(history):
    """Return the violations by name."""
    keys = history.index_keys()
    by_key = (check(history, key) for key in keys.values() for check in KEY_CHECKS)
    by_call = (check(history, keys, call) for call in history.calls for check in CALL_CHECKS)
    history_checks = [check_subscriptions, check_quotas, *(TIMING_CHECKS if history.max_round_trip else [])]
    overall = (check(history, keys) for check in history_checks)
    violations = itertools.chain.from_iterable(itertools.chain(by_key, by_call, overall))
    return dict(group_by(violations, lambda violation: violation[0]))
