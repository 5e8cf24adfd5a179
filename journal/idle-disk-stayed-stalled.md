# An idle node stayed unready after a stall of its disk

**Found by** a model tester, as a regression of [counting a stalled disk as failing](stalled-disk-stayed-exempt.md).

**Symptom.** The file system of an idle node's log answered nothing for 8 s. 25 s later, `/ready` still said "the disk has stalled, and 0 replicas have no
checkpoint yet".

**Cause.** The batch without records that checks an idle disk, or compacts a segment, could start a stall. Only a batch with records ended one.

**Fix.** Each finished batch ends the stall if all replicas have checkpoints. The simulator's disk delay now also applies to batches without records.

**Test.** `StallOfAnIdleDiskEndsWithoutAWrite`.
