# An empty volume that was mounted after the start split the disk log

**Found by** a model tester: all nodes were ready, durable puts succeeded, and a power loss then took 200 of 200.

**Cause.** The writer compared the inode of `log.lock` with its own, but took an absent file for its own directory. The checkpoints stayed below the
mount point, and the later segments on the volume were useless without them. An idle node never looked at all.

**Fix.** The writer holds the directory open, and creates and deletes segments relative to it. If the path leads elsewhere, the batch fails. A directory
without segments is locked and gets all checkpoints again; one with segments is left alone. An idle log submits a batch without records each second, which
costs two system calls and no write.

**A tester broke the first fix.** The old segments stayed below the mount point. If the volume was late at the next boot too, the daemon loaded them. Its saved file
then named their writer, so the restart that the manual asks for took the volume's newer log for superseded, and the recovery returned 200 of 200 older values.
The writer now keeps the replaced directory open, and renames each segment there when it becomes obsolete, which is as soon as the failure has ended. `test_segments_below_a_late_mount_are_not_loaded_again` shows it.

**Limit.** A power loss between the mount and the new checkpoints finds only those that are finished. The others are below the mount point.

**Tests.** `test_empty_volume_that_is_mounted_over_an_idle_log_gets_all_checkpoints` and `EmptyDirectoryThatReplacesTheLogFailsOneBatchAndTakesTheNextSegment`.
