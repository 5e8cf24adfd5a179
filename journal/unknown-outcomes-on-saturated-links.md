# Saturated links gave unknown outcomes

**Symptom.** On links that carried a fifth of the writes, 10% of the failed writes ended as `outcome_unknown`.

**Cause.** An answer took about 4 s, but the writer sent a waiting write until 2.5 s of its 10 s remained. The owner then counted
that whole remainder from the arrival, although the request and the answer spend seconds in the queues of the links. Most of
these writes succeeded 0.1 to 3 s after their deadline.

**Fix.** The writer estimates the time of an answer as TCP does. It sends a waiting write only while that much remains, and
subtracts it from the timeout that the owner gets. Both may still wait for a 16th of the timeout.

The figures count all writes of `SevereCongestionTest.GivesFewUnknownOutcomes`, on eight simulated nodes, in one run each.
In them, the writer could still wait for a quarter of the timeout.

| Variant | Succeeded | Refused | Unknown |
|---|---|---|---|
| Before | 4,719 | 6,597 | 720 |
| Only the writer's margin | 4,766 | 9,911 | 181 |
| Only the mean subtracted from the owner's timeout | 4,880 | 6,749 | 504 |
| Both | 4,947 | 10,056 | 134 |
| The whole estimate subtracted, down to a quarter; only on saturated links | 5,286 | 10,156 | 46 |
| The same, down to an eighth | 5,119 | 10,061 | 56 |
| The same, down to a 16th | 5,114 | 10,005 | 10 |

That was not enough on real processes, probably because a client passes on writes that have used most of their timeout. These runs
are of `faults/congestion_severe.toml` at 25 Mbit/s, with six nodes of one worker on four busy cores, without `weights` and `tables`.

| The writer may wait for | Writes per second | Unknown, of the failed writes |
|---|---|---|
| Three quarters of the timeout (before) | 2,770 and 2,880 | 11.3% and 9.5% |
| At least a quarter | 2,900 and 2,870 | 3.2% and 3.0% |
| **At least a 16th** | 2,900 and 2,900 | 1.2% and 0.15% |
| No minimum | 2,430 and 2,730 | 0.05% and 0.03% |

The estimate applies only while the writer or over a quarter of the nodes limit their rates. Otherwise the late answers at the
end of a failover would refuse the writes that had waited for it.
