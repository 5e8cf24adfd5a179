# Caches served expired values

Two model testers found the first two causes on real processes, and named the others as leads.

| Symptom | Cause | Fix |
|---|---|---|
| The workers of a paused daemon with a long node lease read a value 3 to 5 s after its expiry. | Only deadlines that were published after the copy was stored respected its expiry. | Storing a copy first shortens the published deadlines. |
| A put that committed after its time to live had ended was refilled, and woke waiters. | An ended time to live is sent as 1 ns, which the sharer counted from the arrival. | The invalidation omits an expired value. |
| A refill that arrived 3 s late, after its put had timed out, expired 3 s late. | A refill counted from its arrival. | It names the last lease cycle that the owner saw. The sharer knows a time before that cycle, and counts from at most 750 ms after it. |
| A returning member gave a blob the time to live of an older version, or none. | A backfill took the value from the member's old replica and the expiry from a source that was behind it. | A version that differs from the source's keeps its own expiry. |

**Rejected.** Never publishing a deadline more than 1.5 s ahead would stop the hits of late nodes that cache no expiring
value. Dating a refill by wall clocks would make hits depend on their agreement.

**Cost.** If the lease cycles are over 750 ms late, a refilled copy is dropped early, and the next read fetches it.

**Tests.** `tests/simulator/late_expiry_scenario_test.cpp`, `ShortenedLeasesEndAtTheNewDeadline` and
`PageOfAnOlderSourceKeepsTheExpiryOfTheKnownVersion`; mutations `published_lease_outlasts_a_new_copy`,
`expired_value_is_refilled` and `refill_counts_from_its_arrival`.
