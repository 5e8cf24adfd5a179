# Truncated or replaced segments went unnoticed

**Found by** a model tester, also in 0.5.0. After the steps of logrotate on `*.log`, the nodes stayed ready, and a power loss took 100 of 100 later durable puts.

**Cause.** The [check for deleted segments](deleted-segments-went-unnoticed.md) looked only at names. A truncation does not change the directory either, so a busy log never looked.

**Fix.** The writer keeps the inode and the size of each segment, and compares them at least once a second. It compares the size of the current segment before each write and after each sync.
A write that races with a truncation restores the size, so the check also reads the first bytes of each segment that was written since the last one. A difference fails the batch, and the log repeats all checkpoints.

Modification times would also show a change in place, but network file systems change them after a sync, and each false alarm rewrites the log. Checksums find such damage at the load.

**Cost.** One more `fstat` for each write of up to 4 MiB, and one `stat` for each segment and second. The effect on speed is not measured.

**Limit.** Until the new checkpoints are synced, that disk lacks the truncated records.

**Tests.** `test_changed_segments_are_replaced_by_new_checkpoints`, `TruncatedOrReplacedSegmentFailsOneBatch` and `TruncationOfTheCurrentSegmentFailsItsNextWrite`.
