# Durable writes skipped a healthy disk after one stall

**Found by** a model tester, with a file system that can stall.

**Symptom.** A disk stalled for 8 s while its node wrote its first checkpoints, and then recovered. All nodes were ready, and no shard was
under-replicated. A power loss that took the two other disks lost 44 of 50 durable puts.

**Cause.** A disk counted as failed only while it lagged. That let the owners clear the histories. Afterwards the member was pending, which durable
writes do not await either, and no status named it.

**Fix.** As after a write error, the node stays failing until all its replicas have checkpoints, so `/ready` and the alert name it. In a fully
replicated shard, a durable write waits for every member that is not failing.

Waiting alone was rejected: durable writes would time out for as long as the node needs for its checkpoints. Keeping the history during a stall
was too, because a disk can stall forever.

**Tests.** `DiskCountsAsFailingAfterAStallUntilItHasItsCheckpoints`, `DurableWriteWaitsForAPendingMemberOfAFullyReplicatedShard`, and the check
`durable_write_not_on_disk`.
