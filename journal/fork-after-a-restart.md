# Forked nodes kept serving if the current nodes had restarted

**Found by** a model tester, on real processes, in the fix for a [partition across a restore](partition-across-a-restore.md).

**Symptom.** Three nodes had followed a restored etcd during a partition. The current nodes were stopped, the current etcd data was put
back, and the partition ended. All current nodes then exited at their start. The forked nodes returned old values to linearizable
reads and acknowledged writes (4 of 4 runs). They also continued if nodes of both sides had restarted (2 of 2 runs).

**Cause.** The admission trusted the greeting of a forked node, and what `BranchArbiter` knows ends with its process.

**Fix.** The evidence is now in the records. A restore loses only records from before it, and a fork begins after it. So
`find_forked_shard` takes as the original the branch whose first own record is the older one, by the
[proposal times](fork-of-a-shard-record.md). Saving the arbiter's state would not survive a crash, and needs wall clocks too.

| Who compares | With what | Result |
|---|---|---|
| A node that refuses etcd | All records in etcd | It exits if it has forked. |
| A starting node | The last shard record of a probed node | It ignores a node that has forked. |
| A node that cannot use etcd | The record with which a node that can has refuted its own | It exits if it has forked. |

Nothing is stopped unless the original has a new member in a shard that both branches changed, and no old member is in both records.
Otherwise the lost records had no commit that a read could miss.

**Failed attempts.**

- One shard cannot order the branches, because the original may change it only after its data is back. The minimum over all shards
  can, but only if each has a common ancestor in its list. The comparisons of one shard act only against a node that etcd contradicts
  or does not answer.
- The first version compared the first proposal of each branch. In 1 of 40 runs, a node had proposed before its pause and a peer
  stored that after the restore, so the current nodes exited. Each attempt now gets a new time, and the original's *second* record
  must precede the fork's first, which holds for any delay.
- A running or starting node that found the fork in etcd stored the key `fork` there, and all nodes that read it exited. That
  [stopped healthy clusters](fork-key-stopped-the-current-cluster.md), and was removed.

**Cost.** While nodes refuse etcd, each reads all records once, and then the cluster does so four times a second. If wall clocks differ
by more than the time between the two branches' first records, current nodes can exit while etcd has the fork. They save their replicas.

**Still open.** The order is unknown if any shard of either branch is 32 epochs past their common record, which a model tester reached
with one rolling restart, or if the original has only one record of its own in each shard. Then, or while etcd has the forked data,
only `BranchArbiter` decides, which a restart defeats.

**Tests.** `tests/operations/test_forked_cluster.py` and `BranchOrder`. Each of 13 mutations of `branch_order.cpp` fails one of the latter.
