# A salvage takes the replica of a node that ran on a restored etcd

**Open.** Found by a model tester, on real processes.

**Symptom.** After a fork, one current node crashed, and etcd was rebuilt without the records of the three forked nodes. These then
started with their saved files. After `accept-data-loss`, a key had its old value, although two current files had the new one.

**Cause.** With four nodes declared, one of which held the shard, the rebuild marks the shard as lost. Its record then has only new members and one proposal time, so
`RecordMark::covers` admits any earlier record, and the forked nodes start. Without that crash they are refused.

**Untried fix.** Check the memberships in a starting node's file against the history of the record. No fix was attempted, for lack of
time. The procedure in `docs/operations.md` moves those files away before the start.

**Test.** The expected failure `tests/known_issues/test_forked_files_in_salvage.py`.
