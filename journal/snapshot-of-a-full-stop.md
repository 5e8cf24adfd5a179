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

**Bugs of the first fix**, found by a second model tester:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No node started once another cluster used the address of a drained node. Copies of saved files could not start a separate cluster while the original ran. | The admission trusted whoever answered at a stopped node's address. | Such an answer counts only if it has this history, or this cluster ID and a higher node ID, as after a rebuild. | `test_start_ignores_another_cluster_at_the_address_of_a_drained_node`, `test_copies_of_saved_files_start_a_separate_cluster` |
| With 60 retired names, 56 of 60 reads were stale. | The 24 stopped nodes were a uniform sample. | Those with a saved file come first, and then the highest IDs. | `FullStopScenario` |

**No fix is possible** while no other node runs. In one run, all nodes stop, and two of them start while the others stay off. In
another, the others restart, write and stop in between, and etcd is restored. The two nodes have the same files, read the same
etcd and get the same refused connections. In the first run they must serve, since two crashes may cost no blob; in the second any
answer is stale. `tests/known_issues/test_snapshot_without_running_nodes.py` shows it. The first start of a node with a current file
is the first evidence, but [ending those nodes then](fork-key-stopped-the-current-cluster.md) was unsafe.
See also [the partition across a restore](partition-across-a-restore.md) and [forks of a shard record](fork-of-a-shard-record.md).

**Tests.** `test_restore_refuses_a_file_of_another_branch_with_unused_ids`, `NodeRefusesTheSnapshotOfAFullStopWhileOthersRun` and `OvertakenHistoryScenario`. Random seeds now also restore such a snapshot.
