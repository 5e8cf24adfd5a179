# A salvage took the replica of a node that ran on a restored etcd

**Found by** a model tester, on real processes.

**Symptom.** After a fork, one current node crashed, and etcd was rebuilt without the records of the three forked nodes. These then
started with their saved files. After `accept-data-loss`, a key had its old value, although two current files had the new one.

**Cause.** With four nodes declared, one of which held the shard, the rebuild marks the shard as lost. Its record then has only new
members and one proposal time, so `RecordMark::covers` admits any earlier record, and the forked nodes started. Without that crash they
are refused.

**Fix.** The rebuild also stores the *base record* of each lost shard, which is the newest one in its files. The admission refuses a saved
file whose record neither precedes nor follows it, by the comparison with which the rebuild would have refused that file. Older files,
rolled-back files and the newer files of declared nodes are on the same branch, and are salvaged as before. A second rebuild keeps the
base records of shards that have not been salvaged yet.

**Rejected.** The memberships in the history of the rebuilt record would need no new key, but miss a fork that has replaced all members.
The base record misses only one that is also [32 epochs apart](fork-of-a-shard-record.md).

**Cost.** One more key for each lost shard, in etcd and in the saved files, until the next rebuild.

**Tests.** `tests/operations/test_forked_files_in_salvage.py`, which now requires the refusal, and `BaseRecords`.
