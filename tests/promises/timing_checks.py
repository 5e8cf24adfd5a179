"""The checks that need a bound on the round trip, which includes the time that processes wait for a core."""

import itertools

from call_history import CACHE_LEASE, NODE_LEASE, OWNERSHIP_LEASE, group_by
from subscription_checks import split_subscriptions

MAX_SMALL_VALUE_SIZE = 128 << 10
# Three in the node lease, and those of the lapse proof, the swap, the revalidation and the write itself.
FAILOVER_ROUND_TRIP_COUNT = 10
# Three of a failed node's four grantors must attest, so one other node may fail too.
MAX_PROVABLE_FAILURE_COUNT = 2
# Their nodes fail completely, and all other nodes reach each other.
PROVABLE_FAULTS = {
    "unreachable",
    "kill_one",
    "kill_two",
    "kill_during_recovery",
    "pause_node",
    "pause_daemon",
    "isolate_node",
    "isolate_from_peers",
    "isolate_from_etcd",
    "kill_etcd",
    "pause_etcd",
    "terminate_one",
}
LINK_FAULTS = {"cut_links", "cut_links_one_way"}
SLOW_NODE_FAULTS = {"delay_node", "limit_one_link", "drop_packets", "limit_cpu"}
DRAINS = {"terminate_one", "terminate_several", "terminate_for_restart"}


def find_small_writes_on_healthy_nodes(history):
    """Yield each with the faults of other nodes that overlap it."""
    for call in history.calls:
        if call.is_write and all(state.size <= MAX_SMALL_VALUE_SIZE for state in call.states):
            faults = history.find_faults_during(call)
            if not any(call.node in fault.nodes for fault in faults):
                yield call, faults


def get_max_write_delay(lease_wait, max_round_trip):
    return lease_wait + FAILOVER_ROUND_TRIP_COUNT * max_round_trip


def count_failed_nodes(faults):
    drained_nodes = {node for fault in faults if fault.kind in DRAINS for node in fault.nodes}
    return len({node for fault in faults for node in fault.nodes} - drained_nodes)


def get_max_write_duration(faults, max_round_trip):
    """Return the bound of P7 for a write that overlaps faults."""
    kinds = {fault.kind for fault in faults}
    # A slow node must not cost more than one that is unreachable without a proof, and its own round trip.
    delay = sum(fault.delay for fault in faults)
    max_duration = get_max_write_delay(OWNERSHIP_LEASE + CACHE_LEASE + delay, max_round_trip)
    if kinds == {"delay_node"} and all(fault.delay for fault in faults):
        return min(max_duration, get_max_write_delay(0, max_round_trip + delay))
    failure_count = count_failed_nodes(faults)
    if kinds <= PROVABLE_FAULTS | DRAINS and failure_count <= MAX_PROVABLE_FAILURE_COUNT:
        return get_max_write_delay(max(1, failure_count) * NODE_LEASE, max_round_trip)
    return max_duration


def check_write_delays(history, keys):
    for call, faults in find_small_writes_on_healthy_nodes(history):
        if call.end - call.start > get_max_write_duration(faults, history.max_round_trip):
            yield "write_delayed", call, faults


def check_cached_reads(history, keys):
    """A healthy node keeps serving its copies while two other nodes fail or are slow, or while links are cut."""
    names = {"constant": "cached_read_missed"}
    if history.has_refills:
        names |= {"absent": "cached_absence_missed", "replaced": "replaced_copy_missed"}
    tolerated_kinds = PROVABLE_FAULTS | LINK_FAULTS | DRAINS | SLOW_NODE_FAULTS
    # KeyHistory.observations lacks the misses that end in a timeout.
    reads = (call for call in history.calls if call.operation == "get" and call.key.partition("/")[0] in names)
    for calls in group_by(reads, lambda call: (call.client, call.key)).values():
        for previous, call in itertools.pairwise(calls):
            if "is_miss" not in call.options or "is_miss" in previous.options or not previous.get_revealed_states():
                continue
            faults = history.find_faults(previous.start, call.end)
            is_healthy = all(fault.kind in tolerated_kinds and call.node not in fault.nodes for fault in faults)
            if is_healthy and count_failed_nodes(faults) <= MAX_PROVABLE_FAILURE_COUNT:
                yield names[call.key.partition("/")[0]], call, faults


def check_pushes(history, keys):
    """Before the first fault or gap, a subscriber's read of a key that is written once is a hit."""
    for subscription in split_subscriptions(history) if history.has_refills else []:
        for call in subscription.reads:
            if "is_miss" not in call.options or call.status != "ok" or not call.key.startswith("unique/"):
                continue
            put = keys[call.key].applied.get(call.states[0].version)
            if (
                put
                and subscription.is_write_included(put)
                and history.is_fault_free(0, call.end)
                and not subscription.gaps
            ):
                yield "missed_push", call, put


TIMING_CHECKS = [check_write_delays, check_cached_reads, check_pushes]
