# An accepted loss published a put that had returned `quota_exceeded`

**Found by** a model tester. The put was only in the log of an owner that had lost its links. The next owner refused the retry, and then all its members crashed.

**Cause.** A salvage keeps the uncommitted unconditional puts of the surviving log, since a backup learns of their commit after the acknowledgement. But a new owner
can refuse such a put for a quota or for memory, and only the lost log recorded that.

**Fix.** The salvage omits them if that log is their owner's, which has acknowledged none, and a later membership is lost.
The first fix also dropped an acknowledged put that this owner had inherited, which a model reviewer found (`InheritedPutScenario`).

**A removed backup.** The put can also be in the log of one backup that was removed together with the owner. That log is the same after an acknowledged put, which
`SalvageKeepsAnAcknowledgedPutOfASavedFile` requires, so no rule at the salvage gets both right. The writer's node therefore answers `outcome_unknown`
instead of the refusal, if an attempt of an earlier term is unanswered and the shard still needs the logs from before the present term.

| Option | Verdict |
|---|---|
| Keep the refusal if both former backups are still members | Not built. The writer's record can be older than the epoch in which its cancellation was committed. |
| Wait until the history is cleared | Not built. The put would wait for a whole backfill. |

**Cost.** An unconditional put that is in flight at a takeover, and that the new owner refuses for a quota or memory, usually has no definite outcome. The rule at the salvage
still protects the writers of release 0.5.0.

**Tests.** `SalvageOmitsARefusedPutOfAFormerOwner`, and `RefusedPutThatAFormerBackupHasEndsWithAnUnknownOutcome`.
