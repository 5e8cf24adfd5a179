# A starting daemon deleted the last copy of a lost shard

Found by a model tester on 0.3.0.

**Symptom.** After a full stop, four of six nodes started, replicated again and lost power. The other two then started and
removed their files within 20 ms, while the status reported the shard as lost. Those files had all its blobs.

**Cause.** A file counted as unneeded once no record named its incarnations, whatever had become of their successors.

**Fix.** The file stays until each shard of its obsolete replicas has three complete, responsive ones. An accepted loss
keeps it as `before-loss-*`, and an earlier save as `outdated-*`. It is still never served, because it may lack writes.
Keeping those replicas in memory instead would have left no room for the shards that the node joins.

**Cost.** An `outdated-*` file takes disk space until an operator deletes it.

**Test.** `test_outdated_file_is_kept_while_its_shards_are_lost`.
