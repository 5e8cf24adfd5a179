# A late swap named an incarnation that no record listed

**Symptom.** etcd applied a swap after its spare had restarted ten times, and the other two members crashed. No node answered for
the spare, so the recovery could not prove that the membership had no commits, and the shard stayed `unavailable`.

**Cause.** A node record lists eight predecessors that no shard names, but nothing limited how late a swap can be.

**Fix.** Each transaction already compares the record `deletions`. A root now changes it once a node has four predecessors that
registered after the last change, which leaves three more restarts for that entry to be stored. One entry covers all nodes, so a
cluster gets about one in five rolling restarts. The proposals in flight then start again.

**Rejected, without a run.**

| Option | Why not |
|---|---|
| A longer list | It has a limit too. |
| Each swap compares the record of its spare | An entry of 96 swaps would exceed etcd's 128 comparisons. |
| A limit on the entries since the proposal | A restart takes only a few entries, and a failover stores more than that concurrently. |
| Raising the last deleted ID | Every lower ID outside the roster would count as ended, before its retention and its quorum lease have. |

**Test.** `LateTransactionNamesNoForgottenIncarnation` replays the failed transactions, and finds the shard `unavailable` without the
fix. It replaces `UnnamedSpareRestartsCleanlyTwelveTimes`, which appended the swap without its comparisons.
