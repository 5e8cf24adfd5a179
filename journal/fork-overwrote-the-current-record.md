# A forked node overwrote a record in the current etcd data

**Found by** a developer, in 3 of 20 runs of a new test on a busy machine.

**Symptom.** The current data was put back while forked nodes ran. One of them replaced the shard's record with a successor of its
own, and the current nodes then refused to start.

**Cause.** A swap compared only revisions. Both branches had made the same number of changes, so their records had the same one.

**Fix.** The swap of a shard record also compares the value. Records of earlier releases precede any fork of this one, and keep the
comparison of revisions.

**Cost.** Each swap sends the old record too.

**Tests.** `FailoverReplacesNoRecordOfAnotherBranchWithTheSameRevision` and `SwapReplacesOnlyTheExpectedValue`.
