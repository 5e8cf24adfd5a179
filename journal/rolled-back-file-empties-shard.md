# A rolled-back file emptied its shards

Found by a model tester on 0.3.0.

**Symptom.** A shard's members changed after a memory snapshot, and all three were then lost. Starting from
`replicas.bin.rolled-back-*`, as documented, gave `not_found` for all 300 blobs and a healthy status.

**Cause.** The file passed for the final state of its incarnation. Its replicas were discarded for their old epoch, and the
missing log then proved that the shard had no commits.

**Fix.** The file names the incarnations that may have been rolled back, and later saves keep that list. Their replicas stay
as sources for a salvage while a record names them, and the node answers no recovery for them.

**Cost.** None. A rolled-back file of an earlier release has no such list, and cannot be told from a final one.

**Tests.** `RolledBackFileRestoresAShardWhoseMembersHaveChanged` and `RolledBackFileDoesNotEmptyAShardThatItLacks`.
