# Nodes forked the cluster on a snapshot of a full stop, and the running nodes then followed them

**Found by** a model tester.

**Symptom.** etcd was restored from a snapshot of a planned stop, after three of five nodes had restarted and overwritten all blobs.
The other two started with their old files, and 60 of 60 linearizable reads were stale. After they had restarted five times, the
running nodes logged `etcd has the current records again` and discarded replicas: 17 or 18 of 60 blobs were lost.

| Cause | Fix |
|---|---|
| The admission probed only nodes that etcd listed as running, and this snapshot lists none. | It also probes up to 24 stopped nodes, all at once, unless a running one has answered. |
| Only swaps required the node's token. A read or a verification passed once the other branch had a higher epoch and revision for one record. | Each read also returns the node's own record, which must be that of this incarnation or a successor. |
| The same, for a node that registered before the snapshot | After a regression, the node applies nothing from etcd until a read of all records covers all that it knows. |
| `--restore-records` merged the files of both branches if no ID was in both, and took the higher epochs: 30 to 36 of 60 values were old. | In one history, the node records of any two files are ordered, because each has those of one revision. The restore refuses files that each know a start or stop which the other lacks. Comparing ancestors' tokens would miss skipped IDs and older starts. |

**Cost.** If no running node answers, a stopped node whose machine is off delays a start by one probe timeout. Each poll reads one more key.

**Still open.** Three nodes that were cut off from all others and from etcd since the snapshot take over shards on the restored etcd.
On real processes, one or two such nodes served nothing and refused etcd once they reached a peer, but three served 40 of 40 old
values. They receive exactly what they would if the others had lost etcd instead, and must then take over, so no rule prevents
it. They also continue after the partition ends, because each side only rejects the other. Stopping the side that agrees with
etcd was considered and not built: after the current data is put back, that is the side with the current blobs. A node that
registered before the snapshot can also still follow a branch that overtakes every record which it knows to have changed since.
Nor can a rebuild detect a branch whose rival recorded no start or stop after the snapshot, unless an ID or an epoch collides.

**Tests.** `test_restore_refuses_a_file_of_another_branch_with_unused_ids`, `NodeRefusesTheSnapshotOfAFullStopWhileOthersRun` and `OvertakenHistoryScenario`. Random seeds now also restore such a snapshot.
The expected failure `tests/known_issues/test_partition_across_a_restore.py` shows the rest.
