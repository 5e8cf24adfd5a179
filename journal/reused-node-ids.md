# A reused node ID emptied shards

A model tester followed the documented rebuild after one node without a saved file had started on the emptied or restored
etcd. Up to 226 of 400 blobs were then `not_found`, with a healthy status, and all saved files were deleted.

**Cause.** That etcd gave the node an ID that the cluster had used. Its saved file claimed the ID, so its successor answered
log recoveries for the real incarnation. It had no log, which counts as proof that there were no commits. The restore also
merged that file's records and ignored `--destroyed` for it.

**Fix.** Each incarnation has a random token, and a node record lists the tokens of its name's earlier incarnations. A file
counts only if etcd lists its token. The restore refuses files that contradict each other about an ID, and ignores those
of nodes that knew no cluster, or that are declared and whose start no other file knows.

Comparing cluster IDs would not do, because a snapshot keeps the ID. Comparing only with the current node record would refuse
a file that an operator puts back after a start without it, which is the documented answer to `data_lost`.

**Cost.** Node and removal records have format 3, with 12 bytes more and 12 for each listed incarnation. Earlier releases
cannot read them. A file without a token, or older than the list, is checked only against the IDs of other names.

**Tests.** `test_id_from_an_empty_etcd_answers_for_no_other_incarnation` gets `not_found` on 0.3.0. The restored etcd has
a test beside it, and both have a `HistoryScenario` and a mutation.
