# A crash loop grew the shard records until puts failed

**Found by** a model tester. One of three nodes died 140 times, each before its backfill ended. etcd refused entries for their size, and the other nodes' heaps reached 427 MiB.

**Cause.** Each restart appends two memberships to the history of each of the node's shards, and only a complete backfill clears it.

**Fix.** From cluster version 7, a history of over six memberships merges adjacent ones that differ only in incarnations that have ended and have left no data, or left it to a successor
that the record still names. The result has the common nodes, and `kNoNode` for the others. The first membership, the last three and the newest of two nodes stay as they are. An entry of several changes also ends at 256 KiB.
The tester's case ends with a heap of 68 to 108 MiB and no refusal.

| Rejected | Why |
|---|---|
| Dropping those memberships | They may have committed writes. A recovery that reached only a member of the first would serve older values. |
| Naming one of the ended joiners in the merged membership | Its saved file can return, and its answer would stand for the memberships of the others. |
| Delaying the node's return | Three nodes commit nothing without it, and the record still grows. |

**Cost.** A recovery needs one of the common nodes. It does not piece the log together from the saved files of many joiners, and reports a loss instead.

**Limit.** Memberships with different owners are not merged.

**Tests.** `CrashLoopScenario.*`, with crashes of one and two nodes, disk logs and saved files; the mutation `merged_membership_needs_no_answer`.
