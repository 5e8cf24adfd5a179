"""Each check rejects a history that violates its promise, and accepts the most similar legal history."""

import gzip
import json

import check_records
import pytest
from call_history import SECOND, UNKNOWN_SIZE, Call, Fault, History, State
from promise_checks import find_violations
from record_gateway_calls import check_increments


def make_value(version, key="k", **fields):
    return State(key, version, size=8, write_id=version, checksum=version)._replace(**fields)


def make_call(operation, start, end=None, status="ok", result=0, states=(), key="k", node=None, **options):
    """Times are seconds. Without node, the call has a client of its own."""
    end = start + 0.1 if end is None else end
    client = (object() if node is None else node, 0)
    return Call(node, client, operation, key, start * SECOND, end * SECOND, options, status, result, list(states))


def make_put(start, version, status="ok", key="k", **options):
    state = make_value(version, key)._replace(version=0)
    result = version if status == "ok" else 0
    return make_call("put", start, status=status, result=result, states=[state], key=key, **options)


def make_read(start, *states, operation="get", **options):
    return make_call(operation, start, states=states, **options)


def make_absence(start, version, **options):
    return make_call("get", start, status="not_found", result=version, **options)


def make_delete(start, version, **options):
    return make_call("delete", start, result=version, **options)


def make_mismatch(version):
    return make_delete(5, version, status="version_mismatch", if_version=20)


def make_export(start, *states, **options):
    return make_call("export", start, states=[state._replace(version=0) for state in states], **options)


def make_info(start, remaining_ttl):
    return make_read(start, State("k", 10, 8), operation="stat", remaining_ttl=remaining_ttl)


def make_wait_for_any(start, version, *states, **options):
    return make_call("wait_for_any", start, states=states, versions={"k": version}, timeout=2, **options)


def make_event(start, *versions, key="k", **options):
    """Without a version and a status, it is a gap."""
    states = [State(key, version, UNKNOWN_SIZE) for version in versions]
    return make_call("wait_for_event", start, states=states, node=3, timeout=0.1, **options)


def get_violation_names(calls, **options):
    return set(find_violations(History(calls, **options)))


FIRST_PUT, SECOND_PUT, SLOW_PUT = make_put(1, 10), make_put(2, 20), make_put(2, 20, end=9)
OLD, NEW, ABSENT = make_value(10), make_value(20), State("k", 0)
UNKNOWN = "outcome_unknown"
SNAPSHOT, LIST, WAIT = ({"operation": name} for name in ("get_snapshot", "list", "wait_for_change"))
OTHER_PUT, OTHER = make_put(3, 30, key="k2"), make_value(30, "k2")
SUBSCRIBED = [make_call("subscribe", 0, node=3), FIRST_PUT, SECOND_PUT]
SUBSCRIBED_IN_FAULT = [SUBSCRIBED[0], make_put(11, 10), make_put(12, 20)]
GAP, IDLE_WAIT = make_event(1.5), make_event(8, status="timeout")


def make_listing(start, *states):
    return make_read(start, *states, node=3, **LIST)


# The violation, the common calls, a legal last call, and an illegal one.
CASES = [
    (
        "write_dropped_by_close",
        [],
        make_call("close", 1, unacknowledged_count=0),
        make_call("close", 1, unacknowledged_count=1),
    ),
    (
        "unexplained_absence",
        [*SUBSCRIBED, make_event(3)],
        make_event(4, 20),
        make_event(4)._replace(states=[State("k", 25)]),
    ),
    ("missed_event", SUBSCRIBED, make_event(3, 10), make_event(3, 20)),
    ("wrong_event", [*SUBSCRIBED, make_event(3), make_event(4, 20)], make_event(5), make_event(5, 10)),
    ("wrong_event", [*SUBSCRIBED, make_put(3, 30, key="j")], make_event(4, 10), make_event(4, 30, key="j")),
    ("unpublished_value", [*SUBSCRIBED, make_event(3)], make_event(4, 20), make_event(4, 30)),
    ("not_linearizable", [FIRST_PUT, SLOW_PUT, make_event(3, 20)], make_read(4, NEW), make_read(4, OLD)),
    ("stale_or_lost", [FIRST_PUT, SECOND_PUT], make_read(2.05, OLD), make_read(3, OLD)),
    ("stale_or_lost", [FIRST_PUT, make_delete(2, 20)], make_absence(3, 25), make_read(3, OLD)),
    ("stale_or_lost", [FIRST_PUT], make_absence(1.05, 5), make_absence(3, 5)),
    ("stale_or_lost", [FIRST_PUT], make_read(1.05, ABSENT, **LIST), make_read(3, ABSENT, **LIST)),
    ("stale_or_lost", [FIRST_PUT, make_put(2, 30)], make_mismatch(30), make_mismatch(10)),
    (
        "not_linearizable",
        [FIRST_PUT, SLOW_PUT, make_read(4, OLD)],
        make_read(3, NEW),
        make_read(3, NEW, linearizable=True),
    ),
    (
        "client_regression",
        [FIRST_PUT, SLOW_PUT, make_read(3, NEW, node=1)],
        make_read(4, OLD),
        make_read(4, OLD, node=1),
    ),
    ("torn_value", [FIRST_PUT], make_read(3, OLD), make_read(3, make_value(10, checksum=0))),
    ("torn_value", [FIRST_PUT], make_read(3, State("k", 10, 8), **LIST), make_read(3, State("k", 10, 7), **LIST)),
    (
        "changed_view",
        [FIRST_PUT, SECOND_PUT],
        make_read(3, OLD, operation="recheck_view"),
        make_read(3, make_value(10, checksum=0), operation="recheck_view"),
    ),
    ("unpublished_value", [FIRST_PUT, OTHER_PUT], make_read(4, OTHER), make_read(4, make_value(30))),
    ("failed_write_applied", [make_read(3, NEW)], make_put(2, 20, UNKNOWN), make_put(2, 20, "unavailable")),
    ("read_before_write", [SECOND_PUT], make_read(1, NEW, end=2.05), make_read(1, NEW)),
    ("repeated_version", [SLOW_PUT], make_put(2, 21), make_put(2, 21)._replace(version=20)),
    ("write_applied_twice", [FIRST_PUT], make_read(3, OLD), make_read(3, OLD._replace(version=11))),
    ("version_not_increasing", [SLOW_PUT, make_read(3, NEW)], make_put(2.5, 15), make_put(4, 15)),
    ("condition_ignored", [FIRST_PUT, SLOW_PUT], make_put(3, 30, if_version=20), make_put(3, 30, if_version=10)),
    (
        "condition_ignored",
        [make_put(1, 10, ttl=1), make_absence(3, 15)],
        make_put(4, 30),
        make_put(4, 30, if_version=10),
    ),
    ("if_absent_ignored", [SLOW_PUT], make_put(3, 15, if_absent=True), make_put(3, 30, if_absent=True)),
    ("false_mismatch", [FIRST_PUT, SLOW_PUT], make_mismatch(10), make_mismatch(20)),
    ("absent_key_deleted", [FIRST_PUT, make_delete(2, 20)], make_delete(3, 0, status="not_found"), make_delete(3, 30)),
    ("unexplained_absence", [make_put(1, 10, ttl=5)], make_absence(7, 15), make_absence(3, 15)),
    (
        "unexplained_absence",
        [FIRST_PUT, make_delete(2, 0, status=UNKNOWN), make_absence(3, 15), make_put(4, 20)],
        make_read(5, NEW),
        make_absence(5, 25),
    ),
    ("late_expiry", [make_put(1, 10, ttl=5)], make_read(7, OLD), make_read(30, OLD)),
    ("below_min_version", [FIRST_PUT], make_read(3, OLD, min_version=10), make_read(3, OLD, min_version=11)),
    (
        "wake_up_without_change",
        [FIRST_PUT, SLOW_PUT],
        make_read(3, NEW, version=10, **WAIT),
        make_read(3, OLD, version=10, **WAIT),
    ),
    (
        "inconsistent_snapshot",
        [FIRST_PUT, SECOND_PUT, OTHER_PUT],
        make_read(1.5, NEW, OTHER, end=4, **SNAPSHOT),
        make_read(1.5, OLD, OTHER, end=4, **SNAPSHOT),
    ),
    (
        "inconsistent_snapshot",
        [FIRST_PUT, OTHER_PUT],
        make_read(0, OLD, OTHER, end=4, **SNAPSHOT),
        make_read(0, ABSENT, OTHER, end=4, **SNAPSHOT),
    ),
    ("malformed_listing", [FIRST_PUT, OTHER_PUT], make_read(4, OLD, OTHER, **LIST), make_read(4, OTHER, OLD, **LIST)),
    (
        "mixed_set",
        [FIRST_PUT],
        make_read(3, OLD, operation="get_arrays"),
        make_read(3, make_value(10, checksum=0), operation="get_arrays"),
    ),
    (
        "not_linearizable",
        [FIRST_PUT, SLOW_PUT, make_read(3, State("k", 20, 8), operation="stat")],
        make_read(4, NEW),
        make_read(4, OLD),
    ),
    ("wrong_ttl", [FIRST_PUT], make_info(3, None), make_info(3, 5)),
    ("wrong_ttl", [make_put(1, 10, ttl=100)], make_info(31, 70), make_info(31, None)),
    ("wrong_ttl", [make_put(1, 10, ttl=100)], make_info(31, 70), make_info(31, 68)),
    ("wrong_ttl", [make_put(1, 10, ttl=100)], make_info(31, 70), make_info(31, 100)),
    ("wake_up_without_change", [FIRST_PUT, SLOW_PUT], make_wait_for_any(3, 10, NEW), make_wait_for_any(3, 10, OLD)),
    ("wake_up_without_change", [FIRST_PUT], make_wait_for_any(3, 0, OLD), make_wait_for_any(3, 0)),
    ("stale_export", [FIRST_PUT, SECOND_PUT], make_export(2.05, OLD), make_export(3, OLD)),
    ("stale_export", [FIRST_PUT, make_delete(2, 20)], make_export(3, ABSENT), make_export(3, OLD)),
    ("incomplete_export", [FIRST_PUT], make_export(1.05, ABSENT), make_export(3, ABSENT)),
    ("corrupt_export", [FIRST_PUT], make_export(3, OLD), make_export(3, make_value(10, checksum=0))),
    ("corrupt_export", [FIRST_PUT], make_export(3, OLD), make_export(3, NEW)),
    ("failed_write_applied", [make_export(3, NEW)], make_put(2, 20, UNKNOWN), make_put(2, 20, "resource_exhausted")),
    ("failed_write_applied", [make_read(3, NEW)], make_put(2, 20, UNKNOWN), make_put(2, 20, "resource_exhausted")),
]

FAULTS = [
    Fault(kind, [1], start * SECOND, (start + 5) * SECOND)
    for kind, start in [("unreachable", 10), ("terminate_one", 20), ("terminate_all", 30)]
]
FAULT_CASES = [
    # The listing after the gap precedes the second put.
    ("missed_event", [*SUBSCRIBED, GAP, IDLE_WAIT], make_listing(3, NEW), make_listing(1.7, OLD)),
    # An event is skipped during a fault: without a gap, and before it.
    ("missed_event", SUBSCRIBED_IN_FAULT, make_event(13, 10), make_event(13, 20)),
    ("missed_event", [*SUBSCRIBED_IN_FAULT, make_event(13)], make_event(13.5, 20), make_event(12.5, 20)),
    # A write during a fault, and one whose outcome is unknown.
    (
        "missed_event",
        [SUBSCRIBED[0], make_put(11, 10)],
        make_event(16, status="timeout"),
        make_event(17, status="timeout"),
    ),
    (
        "missed_event",
        [SUBSCRIBED[0], make_put(1, 10, UNKNOWN, timeout=1), IDLE_WAIT],
        make_absence(2, 5),
        make_read(2, OLD, linearizable=True),
    ),
    (
        "missed_expiry_event",
        [SUBSCRIBED[0], make_put(1, 10, ttl=1), make_event(1.5, 10)],
        make_event(5, status="timeout"),
        IDLE_WAIT,
    ),
    ("late_expiry", [make_put(9, 10, ttl=1)], make_read(12, OLD), make_read(13, OLD)),
    ("missed_event", SUBSCRIBED, make_event(2, status="timeout"), make_event(4, status="timeout")),
    ("late_expiry", [make_put(1, 10, ttl=1)], make_read(4, OLD), make_read(5, OLD)),
    (
        "missed_change",
        [FIRST_PUT, SECOND_PUT],
        make_wait_for_any(2, 20, status="timeout", end=4),
        make_wait_for_any(2, 10, status="timeout", end=4),
    ),
    (
        "node_regression",
        [FIRST_PUT, SLOW_PUT, make_read(3, NEW, node=1)._replace(client=(1, 1))],
        make_read(4, OLD, node=2),
        make_read(4, OLD, node=1),
    ),
    ("served_while_isolated", [FIRST_PUT], make_read(10.4, OLD, node=1), make_read(11, OLD, node=1)),
    ("healthy_node_failed", [], make_put(11, 0, UNKNOWN, node=1), make_put(11, 0, UNKNOWN, node=2)),
    ("drain_failed_call", [], make_put(31, 0, UNKNOWN, node=1), make_put(21, 0, UNKNOWN, node=1)),
    ("data_lost", [], make_read(31, status="data_lost", node=1), make_read(11, status="data_lost", node=1)),
    (
        "missed_change",
        [FIRST_PUT, SECOND_PUT],
        make_read(2, status="timeout", end=4, version=20, timeout=2, **WAIT),
        make_read(2, status="timeout", end=4, version=10, timeout=2, **WAIT),
    ),
]


def make_ttl_change(start, version, status="ok", **options):
    return make_call("set_ttl", start, status=status, result=version if status == "ok" else 0, **options)


def make_limited_put(start, version, key, footprint, status="ok", **options):
    return make_put(start, version, status, f"limited/{key}", quota=100, footprint=footprint, **options)


RENEWED, REFUSED = OLD._replace(version=30), "quota_exceeded"
EVICTABLE_PUT, LIMITED_PUT = make_put(1, 10, is_evictable=True), make_limited_put(1, 10, "a", 60)
POLICY_CASES = [
    ("stale_or_lost", [FIRST_PUT, make_ttl_change(2, 30)], make_read(3, RENEWED), make_read(3, OLD)),
    (
        "ttl_change_replaced_value",
        [FIRST_PUT, SECOND_PUT, make_ttl_change(3, 30)],
        make_read(4, NEW._replace(version=30)),
        make_read(4, RENEWED),
    ),
    (
        "ttl_change_replaced_value",
        [FIRST_PUT, make_delete(2, 20), make_ttl_change(2, 30, UNKNOWN, timeout=1)],
        make_absence(4, 35),
        make_read(4, RENEWED),
    ),
    (
        "write_applied_twice",
        [FIRST_PUT, make_ttl_change(2, 30, UNKNOWN, timeout=1), make_read(3, RENEWED)],
        make_read(4, RENEWED),
        make_read(4, OLD._replace(version=31)),
    ),
    (
        "write_applied_twice",
        [FIRST_PUT, make_read(3, RENEWED)],
        make_ttl_change(2, 30, UNKNOWN, timeout=1),
        make_ttl_change(2, 30, "unavailable"),
    ),
    ("absent_key_renewed", [FIRST_PUT, make_delete(2, 20)], make_ttl_change(1.5, 15), make_ttl_change(3, 30)),
    (
        "condition_ignored",
        [FIRST_PUT, SECOND_PUT],
        make_ttl_change(3, 30, if_version=20),
        make_ttl_change(3, 30, if_version=10),
    ),
    (
        "unexplained_absence",
        [make_put(1, 10, ttl=2), make_absence(5, 35)],
        make_ttl_change(2, 30, ttl=1),
        make_ttl_change(2, 30),
    ),
    ("late_expiry", [FIRST_PUT, make_ttl_change(2, 30, ttl=1)], make_read(5, RENEWED), make_read(6, RENEWED)),
    (
        "missed_event",
        [SUBSCRIBED[0], FIRST_PUT, make_ttl_change(2, 30), make_event(3, 10)],
        make_event(4, 30),
        IDLE_WAIT,
    ),
    ("unexplained_absence", [EVICTABLE_PUT, make_absence(5, 25)], make_put(2, 20, is_evictable=True), SECOND_PUT),
    (
        "stale_or_lost",
        [EVICTABLE_PUT, make_absence(2, 15, linearizable=True), make_put(3, 20)],
        make_read(4, NEW),
        make_read(4, OLD),
    ),
    (
        "wrong_evictable_flag",
        [EVICTABLE_PUT],
        make_read(2, State("k", 10, 8), operation="stat", is_evictable=True),
        make_read(2, State("k", 10, 8), operation="stat", is_evictable=False),
    ),
    ("quota_ignored", [LIMITED_PUT], make_limited_put(5, 20, "b", 40), make_limited_put(5, 20, "b", 41)),
    *[
        ("quota_ignored", [LIMITED_PUT], make_limited_put(1, 20, "b", 41), make_limited_put(start, 20, "b", 41))
        for start in (2, 12, 32)
    ],
    (
        "false_quota_refusal",
        [LIMITED_PUT],
        make_limited_put(5, 20, "b", 41, REFUSED),
        make_limited_put(5, 20, "b", 40, REFUSED),
    ),
    (
        "false_quota_refusal",
        [LIMITED_PUT, make_limited_put(1, 20, "b", 60)],
        make_limited_put(5, 30, "b", 61, REFUSED),
        make_limited_put(5, 30, "b", 60, REFUSED),
    ),
    (
        "false_quota_refusal",
        [make_limited_put(5, 20, "b", 60, REFUSED)],
        LIMITED_PUT,
        make_limited_put(1, 10, "a", 60, is_evictable=True),
    ),
    ("false_quota_refusal", [FIRST_PUT], make_ttl_change(2, 30), make_ttl_change(2, 30, REFUSED)),
]


@pytest.mark.parametrize(
    ("name", "calls", "legal_call", "illegal_call", "faults"),
    [(*case, None) for case in CASES] + [(*case, FAULTS) for case in FAULT_CASES + POLICY_CASES],
)
def test_check_rejects_only_the_illegal_history(name, calls, legal_call, illegal_call, faults):
    assert get_violation_names([*calls, legal_call], faults=faults) == set()
    assert name in get_violation_names([*calls, illegal_call], faults=faults)


CONSTANT, UNIQUE = make_value(10, "constant/0"), make_value(10, "unique/0")
CACHED = [make_put(1, 10, key=CONSTANT.key), make_read(2, CONSTANT, key=CONSTANT.key, node=2)]
REPLACED = make_value(20, "replaced/0")
OVERWRITTEN = [make_absence(1, 5, key=REPLACED.key, node=2), make_put(2, 20, key=REPLACED.key)]
TIMING_FAULTS = [
    FAULTS[0],
    Fault("kill_two", [0, 1], 40 * SECOND, 50 * SECOND),
    Fault("isolate_several", [0, 1, 4], 60 * SECOND, 70 * SECOND),
    Fault("delay_node", [1], 80 * SECOND, 90 * SECOND, delay=0.3 * SECOND),
    *(Fault("pause_node", [node], 100 * SECOND, 110 * SECOND) for node in (0, 1, 4)),
    Fault("terminate_several", [0, 1, 4], 120 * SECOND, 130 * SECOND),
    Fault("limit_one_link", [1], 140 * SECOND, 150 * SECOND),
    Fault("drop_packets", [1], 160 * SECOND, 170 * SECOND),
    Fault("limit_cpu", [1], 180 * SECOND, 190 * SECOND),
    Fault("delay_node", [1], 200 * SECOND, 210 * SECOND, delay=1 * SECOND),
]
PUSHED = [make_call("subscribe", 0, key="unique/", node=3), make_put(1, 10, key=UNIQUE.key)]


def make_miss(start, state, **options):
    return make_read(start, state, key=state.key, node=2, is_miss=True, **options)


@pytest.mark.parametrize(
    ("name", "calls", "legal_call", "illegal_call"),
    [
        ("write_delayed", [], make_put(11, 10, end=12.2), make_put(11, 10, end=12.3)),
        ("write_delayed", [], make_put(11, 10, UNKNOWN, end=14, node=1), make_put(11, 10, end=14, node=2)),
        ("write_delayed", [], make_put(41, 10, end=42.9), make_put(41, 10, end=43.1)),
        ("write_delayed", [], make_put(61, 10, end=67.4), make_put(61, 10, end=67.6)),
        ("write_delayed", [], make_put(81, 10, end=84.4), make_put(81, 10, end=84.6)),
        ("write_delayed", [], make_put(101, 10, end=107.4), make_put(101, 10, end=107.6)),
        ("write_delayed", [], make_put(121, 10, end=122.2), make_put(121, 10, end=122.3)),
        ("write_delayed", [], make_put(141, 10, end=147.4), make_put(141, 10, end=147.6)),
        ("write_delayed", [], make_put(161, 10, end=167.4), make_put(161, 10, end=167.6)),
        ("write_delayed", [], make_put(181, 10, end=187.4), make_put(181, 10, end=187.6)),
        ("write_delayed", [], make_put(201, 10, end=208.4), make_put(201, 10, end=208.6)),
        ("cached_read_missed", CACHED, make_miss(61, CONSTANT), make_miss(11, CONSTANT)),
        (
            "cached_read_missed",
            [CACHED[0], make_read(135, CONSTANT, key=CONSTANT.key, node=2)],
            make_read(141, CONSTANT, key=CONSTANT.key, node=2),
            make_miss(141, CONSTANT),
        ),
        ("cached_read_missed", CACHED, make_miss(61, CONSTANT), make_miss(41, CONSTANT, status="timeout", timeout=1)),
        (
            "cached_absence_missed",
            [make_absence(2, 5, key="absent/0", node=2)],
            make_absence(11, 5, key="absent/0", node=3, is_miss=True),
            make_absence(11, 5, key="absent/0", node=2, is_miss=True),
        ),
        ("replaced_copy_missed", OVERWRITTEN, make_miss(61, REPLACED), make_miss(11, REPLACED)),
        (
            "missed_push",
            PUSHED,
            make_read(2, UNIQUE, key=UNIQUE.key, node=3),
            make_read(2, UNIQUE, key=UNIQUE.key, node=3, is_miss=True),
        ),
    ],
)
def test_timing_check_rejects_only_the_illegal_history(name, calls, legal_call, illegal_call):
    options = {"faults": TIMING_FAULTS, "max_round_trip": 0.05 * SECOND}
    assert get_violation_names([*calls, legal_call], **options) == set()
    assert get_violation_names([*calls, illegal_call], **options) == {name}
    needs_refills = name in ("cached_absence_missed", "replaced_copy_missed", "missed_push")
    assert bool(get_violation_names([*calls, illegal_call], has_refills=False, **options)) != needs_refills


@pytest.mark.parametrize(("start", "node", "is_stale"), [(2.5, 2, False), (3.5, 2, True), (2.5, 1, True)])
def test_clock_error_applies_only_between_nodes(start, node, is_stale):
    calls = [FIRST_PUT, make_put(2, 20, node=1), make_read(start, OLD, node=node)]
    assert ("stale_or_lost" in get_violation_names(calls, clock_error=SECOND)) == is_stale


@pytest.mark.parametrize(
    ("result", "expected_names"),
    [(3, set()), (2, {"lost_increment"}), (1, {"lost_increment"}), (4, {"write_applied_twice"})],
)
def test_increments_are_neither_lost_nor_repeated(result, expected_names):
    calls = [make_call("increment", 1, status=UNKNOWN), make_call("increment", 2, result=2)]
    calls.append(make_call("increment", 3, result=result))
    assert {name for name, _ in check_increments(calls)} == expected_names


def test_incomplete_history_permits_unknown_values_but_no_loss():
    calls = [FIRST_PUT, make_read(2, NEW)]
    assert get_violation_names(calls, is_complete=False) == set()
    assert get_violation_names([*calls, make_absence(3, 25)], is_complete=False) == {"unexplained_absence"}


@pytest.mark.parametrize(("trailer", "message"), [("", "truncated"), ('{"call_count":0}\n', "no acknowledged write")])
def test_unusable_record_is_refused(tmp_path, capsys, trailer, message):
    header = json.dumps({"node": 0, "recorder_id": 1, "origin_us": 0})
    (tmp_path / "record").write_bytes(gzip.compress(f"{header}\n{trailer}".encode())[:-8])
    with pytest.raises(SystemExit):
        check_records.main([str(tmp_path / "record")])
    assert message in capsys.readouterr().err
