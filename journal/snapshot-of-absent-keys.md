# A snapshot of many absent keys timed out

**Found by** a model tester. It read 70,000 keys that were never written, while other keys got 100 writes per second.

**Cause.** An absence without a directory entry had the shard's commit version, so no two passes were equal.

**Fix.** An owner remembers the versions of up to 1,024 deleted keys per shard. Any other absence has a floor, which
rises when that table overflows and with the epoch. Such a snapshot therefore repeats a pass only after that many
deletes in one shard.

**Cost.** Up to 35 KiB per owned shard.

**Test.** `test_snapshot_of_untracked_absent_keys_ignores_other_writes` and
`UntrackedAbsenceChangesItsVersionOnlyWithItsKey`.
