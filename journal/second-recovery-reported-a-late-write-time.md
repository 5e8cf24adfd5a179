# A second recovery reported a last write from after the lost writes

**Found by** a model tester. After two power losses without a write between them, 60 of 60 lost writes preceded the time from which the
operator was told to repeat writes.

**Cause.** A checkpoint without a later commit has the time at which its replica's stream began, which was the first recovery.

**Fix.** If a disk has no commit since its reset, the salvage keeps the time in the shard's record. That needs no new format, and also corrects
the logs of 0.5.0. After a restart or a move the stream's time is still reported: the replica then had every earlier write, so none of those is lost.

**Test.** `SecondRecoveryWithoutAWriteReportsTheSameWriteTime`.
