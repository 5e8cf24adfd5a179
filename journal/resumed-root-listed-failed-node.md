# A resumed root listed a failed node again

**Found by** a model tester. A root and a sharer paused together, the root resumed after 3.4 s, and an owner crashed. A write
then waited 4.8 s instead of 0.75 s.

**Cause.** The root announced the reports that it had collected before its pause. Owners listed the paused sharer again. Its
guardians no longer testified, so the successor waited for the cache lease. Earlier fixes had treated the effects in the grantor
and in the term barrier.

**Fix.** After a stall of more than N, a root or leader discards the reports of earlier cycles, and forwards no announcement that
was queued. A limit on the age of every report would take the leases from nodes that are only late. The checks in the grantor and
the barrier stay, because the network can delay an announcement too.

With only that fix, one of four real runs still stalled. A node that stopped being a root also kept its last reports, and announced
them whenever it became one again. It now discards them, and 18 further runs took at most 0.79 s.

**Cost.** The resumed node's tree, or its group, misses one more cycle.

**Tests.** `FormerRootDoesNotNameAFailedNodeAgain` and `ResumedRootDoesNotListAFailedNodeAgain`, whose write took 4,832 ms without the fix.
