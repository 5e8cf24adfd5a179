# A salvage undid acknowledged writes that its source held

A documented limit, which a model tester reproduced on real processes.

**Symptom.** The owner crashed right after it had acknowledged a delete or a conditional put. A salvage from a backup
restored the earlier value. From a saved file, it also dropped unconditional puts.

**Cause.** The backup had the entry but had not learned of its commit. A salvage cannot publish such an entry: a lost
owner may have lacked it and reported its retry as failed. The saved file did not say which entries were unconditional.

**Fix.** The owner acknowledges a delete, a conditional put or any retry only after both backups have confirmed a commit
index that includes it. The saved file marks the unconditional puts. A salvage thus keeps every write that was
acknowledged while its source was a member.

**Rejected.** The salvage alone cannot decide, because both histories leave the same replicas. The new owner's log position
in the takeover record would not decide it either: that node takes entries until it learns that its swap was stored.
Reporting a failed retry as `outcome_unknown` would fail calls in every drain.

**Cost.** Deletes and conditional puts that succeed take one more round trip between the owner and its backups. It
overlaps the invalidation, and needs messages of its own only if no further entry is due.

**Tests.** `AcknowledgedTailScenario`; mutations `acknowledgement_precedes_the_commit_notice` and
`saved_file_omits_the_kind_of_an_entry`.
