# A full cluster that lost a node refused deletes

A model tester found this in the journal. A shard whose third copy fit on no node had two members, which order no write.
So no delete could free the memory for that copy, and only another node ended the state.

| Design | Verdict |
|---|---|
| Two members acknowledge a delete | Not built. `ok` would no longer mean three holders. Two crashes and an accepted loss could restore the blob from a removed replica. |
| A third member joins without memory and takes only new entries, as a lease grantor does | Chosen. `ok` keeps its meaning, and the shard is in a state that already existed: that of a joiner whose shard has outgrown its consent. |

We had two objections to the second design.

| Objection | Answer |
|---|---|
| It also acknowledges puts, for an unlimited time with two complete replicas. | Three nodes hold each of them, and the shard counts as under-replicated. The joiner now [counts overwrites](kept-replicas-hold-old-values.md#substitutes), so they stop at its memory limit. No state for deletes only was needed. |
| Its backfill competes with the second copies for the repair memory. | A waiting third member leaves the same margin as a consent to a third copy does. |

The third member joins only in a record of its own, after all spares have refused the copy, so no failover waits for it.

A waiting joiner also asked for the whole size of its shard beside the blobs that it already had. It now asks for the rest.

**Cost.** `/ready` no longer fails in this state. The waiting nodes log a warning each minute instead.

**Tests.** `FullWritableScenario.*`: five nodes at 80% and 96%, of which two crash. All 750 deletes succeed, and replication returns without a new node.
