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
etcd and get the same refused connections. In the first run they must serve, since only one member of the shard is absent; in the second any
answer is stale. `tests/known_issues/test_snapshot_without_running_nodes.py` shows it. The first start of a node with a current file
is the first evidence, but [ending those nodes then](fork-key-stopped-the-current-cluster.md) was unsafe.
See also [the partition across a restore](partition-across-a-restore.md) and [forks of a shard record](fork-of-a-shard-record.md).

**Waiting does not help.** A model tester suggested that a starting node wait for more evidence. Only a node that has run since the
snapshot has any, so a rule must say for which nodes to wait:

| Wait for | Why it fails |
|---|---|
| A limited time | The other nodes can stay off for longer. |
| All members of the shard, one of which has run | One member that never returns would block the shard until an operator declares it. That breaks P7, and the promise that a shard without a spare serves reads. |
| All but two of the recorded nodes, since a write needs three; or a majority | The snapshot does not name nodes that joined later. One of three recorded nodes can write with two new ones, and is then the only absent node, as after one crash. Three absent machines in a large cluster would also block shards that have complete replicas, which breaks P7. |

`test_snapshot_from_before_two_new_nodes_causes_no_old_value` shows the last row on real processes: only the second rule would prevent
its stale read.

**The documented procedure avoids the case.** It puts back only current data, and otherwise rebuilds etcd, which requires the file or
the declaration of each node. `test_rebuild_instead_of_an_old_snapshot_serves_no_old_value` runs it on the same files: the two nodes
then wait for the others. The manual now also says not to restore an older snapshot.

**Tests.** `test_restore_refuses_a_file_of_another_branch_with_unused_ids`, `NodeRefusesTheSnapshotOfAFullStopWhileOthersRun` and `OvertakenHistoryScenario`. Random seeds now also restore such a snapshot.
