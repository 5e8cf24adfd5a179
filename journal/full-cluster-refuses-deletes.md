# A full cluster that loses a node refuses deletes

**Open.** A model tester found this in the journal. A shard whose third copy fits on no node has two members, which order no write.
So no delete can free the memory for that copy. Adding a node, or starting the failed one, ends the state.

Neither of these designs was built:

| Design | Problem |
|---|---|
| Two members acknowledge a delete | `ok` would no longer mean three holders. Two crashes and an accepted loss could restore the blob from a removed replica. |
| A third member joins without memory and takes only new entries, as a lease grantor does | `ok` keeps its meaning. But it would also acknowledge puts, for an unlimited time with two complete replicas, unless admission, `/ready` and the alerts learn a state for deletes only. Its backfill would compete with the second copies for the repair memory. |

The second design is the one to try.

**Test.** `DeletesFreeTheMemoryForARepair`, expected to fail.
