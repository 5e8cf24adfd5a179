# Writes in flight awaited a whole backfill after a takeover with two members

Found by a model tester, on real processes.

**Symptom.** A takeover found no spare for 63 ms. Four puts in flight ended as `outcome_unknown` after 9.9 s, while a later put of the same key took 0.8 s.

**Cause.** Two members commit the entries that they inherit. The next joiner's base was after them, so [no third node held them](write-acknowledged-by-two-nodes.md) before its backfill ended.

**Fix.** The owner retains those entries, and starts the log of each backup before them, as if they were still uncommitted. Once both backups of a membership of three have
answered, it answers the retries. No message changes. Writing the keys again would have changed their versions.

Our first rule read from the history whether an earlier term had had two members. A compacted history keeps only the newest such membership, so the owner now decides that when its term starts.

**Result.** The puts succeed after 0.9 s.

**Cost.** The owner keeps at most one uncommitted log for as long as the shard has two members. After a second change of the owner before the joiner has answered, the writes still await the backfill.

**Tests.** `RetainedEntryScenario`; mutation `joiner_lacks_the_commits_of_two_members`.
