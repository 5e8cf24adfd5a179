"""Checks the calls of record_dataset_calls.py against the promises of docs/datasets.md."""

import bisect
import collections
import itertools
import math

from record_dataset_calls import ENTRY_SIZES


def select_calls(calls, kind, *statuses):
    return [call for call in calls if call["kind"] == kind and (not statuses or call["status"] in statuses)]


def get_publisher(commit_id):
    return commit_id.partition(":")[0]


def check_generations(calls, last_generation):
    """Each generation has one commit, and each commit at most one generation."""
    commits = select_calls(calls, "commit", "ok")
    pairs = {(commit["generation"], commit["id"]) for commit in commits}
    for read in select_calls(calls, "read", "ok"):
        if read["generation"] > 0:
            pairs.add((read["generation"], read["entries"].get("last")))
    for column, violation in enumerate(["repeated_generation", "commit_applied_twice"]):
        counts = collections.Counter(pair[column] for pair in pairs)
        yield from ((violation, item) for item, count in counts.items() if count > 1)
    if last_generation > len(select_calls(calls, "commit", "ok", "outcome_unknown")):
        yield "commit_applied_twice", last_generation
    for commit in commits:
        if commit["generation"] > last_generation:
            yield "lost_commit", commit
        if commit["if_generation"] not in (None, commit["generation"] - 1):
            yield "condition_ignored", commit


def check_contents(calls):
    """A snapshot has all entries of each publisher's last commit, and is the same in every read."""
    unknown_ids = {commit["id"] for commit in select_calls(calls, "commit", "outcome_unknown")}
    commits_by_publisher = collections.defaultdict(list)
    for commit in sorted(select_calls(calls, "commit", "ok"), key=lambda commit: commit["generation"]):
        commits_by_publisher[get_publisher(commit["id"])].append(commit)
    entries_by_generation = {}
    for read in select_calls(calls, "read", "ok"):
        entries = read["entries"]
        if entries_by_generation.setdefault(read["generation"], entries) != entries:
            yield "changed_snapshot", read
        for publisher in {key.partition("/")[0] for key in entries if key != "last"} | commits_by_publisher.keys():
            commit_id, *other_ids = {entries.get(f"{publisher}/{name}") for name in ENTRY_SIZES}
            commits = commits_by_publisher.get(publisher, [])
            index = bisect.bisect_right(commits, read["generation"], key=lambda commit: commit["generation"])
            is_last_publisher = get_publisher(entries.get("last", "")) == publisher
            if other_ids or (is_last_publisher and commit_id != entries["last"]):
                yield "partial_commit", read
            elif commit_id not in unknown_ids and commit_id != (commits[index - 1]["id"] if index else None):
                yield "wrong_commit", read


def check_freshness(calls):
    """A snapshot or a pin that starts after a commit has returned has that generation or a newer one."""
    commits = sorted(select_calls(calls, "commit", "ok"), key=lambda commit: commit["end"])
    generations = [0, *itertools.accumulate((commit["generation"] for commit in commits), max)]
    for call in calls:
        if "generation" in call and (call["kind"] == "pin" or (call["kind"] == "read" and call["pin"] is None)):
            index = bisect.bisect_left(commits, call["start"], key=lambda commit: commit["end"])
            if call["generation"] < generations[index]:
                yield "stale_snapshot", call


def check_pins(calls):
    """Between the return of a pin and the start of its delete, a read has its generation and does not expire."""
    reads, unpins = select_calls(calls, "read"), select_calls(calls, "unpin")
    for pin in select_calls(calls, "pin", "ok"):
        starts = [unpin["start"] for unpin in unpins if unpin["pin"] == pin["pin"] and unpin["start"] > pin["end"]]
        end = min(starts, default=math.inf)
        for read in reads:
            if read["pin"] != pin["pin"] or not pin["end"] < read["start"] <= read["end"] < end:
                continue
            if read["status"] == "snapshot_expired" or read.get("generation", pin["generation"]) != pin["generation"]:
                yield "broken_pin", read


def check_statuses(calls):
    for call in calls:
        is_conflict = (
            call["kind"] == "commit" and call["status"] == "version_mismatch" and call["if_generation"] is None
        )
        if is_conflict or call["status"] in ("data_lost", "invalid_argument"):
            yield "wrong_status", call


def find_violations(calls, last_generation):
    """Return a dict from the kind of each violation to its first example."""
    violations = {}
    checks = [check(calls) for check in (check_contents, check_freshness, check_pins, check_statuses)]
    for kind, example in itertools.chain(check_generations(calls, last_generation), *checks):
        violations.setdefault(kind, example)
    return violations
