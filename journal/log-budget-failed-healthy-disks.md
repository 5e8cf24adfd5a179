# Durable overwrites made healthy disks count as failing

**Found by** a model tester, as a regression of [bounding the disk log](disk-log-space.md).

**Symptom.** With 40 GiB free, replicas at 85% of 128 MiB and six durable writers of 8 MiB, each node reported 15 to 23 failures in 5 s, and a node was
unready in over 70% of the samples. A power loss that took two disks lost acknowledged durable puts in 4 of 6 runs.

**Cause.** Owners delay writes only two segments below the log's budget, and only if all members are there. Writes in flight, or one slower member, therefore
reached the budget. That ended the shard's stream as a failure, and durable writes do not wait for a failing disk.

**Fix.** If the budget is the limit and the disk has room, the end of a stream is an *interruption*. The member keeps reporting the index that its stored
checkpoint has, with a backlog, so durable writes wait for the new checkpoint as for a slow disk. Their wait is what lets the checkpoints catch up.
An interruption that lasts for `max_lag` becomes a failure, as a stall does. On such a disk, the status also names a lack of space only after `max_lag` without
a new checkpoint.

| Option | Why not |
|---|---|
| Report the member as pending | A shard whose three members reach the budget together would have no checkpoint, which makes all nodes unready. A shard that is not fully replicated would not wait. |
| Wait without a limit | Ordinary writes do not wait for one slow member, so they can keep it at the budget, and durable writes would time out for as long. |
| Exceed the budget | The documented disk size would not suffice. |

**Cost.** A durable write at the budget waits for a checkpoint of its shard and of the interrupted shards before it, for at most `max_lag`. A disk that
cannot write them in that time still counts as failing until it has all replicas again.

**Tests.** `DurableWritesAtTheBudgetWaitInsteadOfFailingTheDisk` and `DiskThatStaysAtTheBudgetFailsAfterMaxLag`.
