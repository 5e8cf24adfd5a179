# A start or a recovery needed far more memory than the running node

**Found by** two model testers who filled nodes with 8-byte blobs and ran them in cgroups of the documented size.

**Symptom.** Three full nodes of 512 MiB ran in 378 MiB each, and were all killed when they restarted after SIGTERM. With the default budgets,
`accept-data-loss` got all nodes of 1 GiB killed. A start with a saved file and a later disk log needed twice the replicas.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The load built a B-tree entry, a `SavedBlob` and a `DeferredValue` for every blob, in another malloc arena, before the index existed. | The readers emit *load steps*, which the control thread applies to the final replicas. At most 32 MiB of them are under way. A file of 0.4.0 is read twice for that, first for its epochs. |
| The saved file was loaded whole, although a later incarnation had replaced or given up most of it. | The log is read first. A saved replica that it supersedes keeps only its log, which a recovery may need. A checkpoint that the file repeats is loaded once. |
| A salvage kept its sources beside its result in all shards, until the disks of all members had the result. | A node drops them once its own replica is complete after the reset. A repeated salvage takes that replica. |
| Up to eight backfills each doubled the index of a loaded replica. | A node without free memory for them runs one at a time. A loaded replica has no index of expiries. |

**Rejected.**

| Option | Why |
|---|---|
| Handing over one whole shard at a time | The log interleaves the shards, so it would be read twice, and a node may have few shards. |
| Moving a loaded replica into the active one | It must stay a complete source until the copy ends, and a salvage changes its versions. So the index of one shard, about 135 bytes for each blob, still exists twice. |
| Dropping a superseded replica whole | Its node would tell a recovery that the saved incarnation had no log. |

**Result.** Peaks in MiB, on four busy cores:

| Case | Limit | 0.5.0 | Now |
|---|---|---|---|
| Saved file, 1.24 million blobs, with the page cache | 576 | killed | 457 to 502 |
| Disk log and salvage, 1.68 million blobs, with the page cache | 1,088 | killed | 696 to 700 |
| Disk log and salvage, 97% of 384 MiB | 576 | 676 to 685 | 432 to 437 |
| Saved file and later log | 320 | 357 to 363 | 236 to 240 |

**A single shard.** That copy is a third of the node's memory. A node of 384 MiB with replicas of 80%, full of 8-byte values,
ran in 329 MiB and was killed at 448 MiB during the salvage. By that ratio, three shards on a node or the default budgets are enough.
Writes now stop before the largest replica's index could not exist twice within `memory.total`. With 160 bytes reserved for each blob, that node took 786,502 instead of 915,120 blobs, and peaked at 431 of 448 MiB.
A larger node would have exceeded its limit by that ratio, so the reserve is 224 bytes. `CopyOfTheOnlyShardFitsInTheTotal` shows it. A node that 0.5.0 has filled beyond that still needs more memory for its start.

Overwritten values of 64 and 250 MiB peaked at 870 and 785 MiB in a recovery, as in the running nodes of 1 GiB.

**Cost.** Values of 4,000 bytes and of 1 MiB load at the same rate as before, within the noise of a shared disk. The logged time of a load now
includes the indexing, so a log of 100-byte values shows 0.1 instead of 0.2 GB/s. The load starts only once etcd has assigned the node's ID. A node that is short of memory copies its shards one at a time.

**Tests.** `tests/operations/test_restart_memory.py` runs in a cgroup; two of its three cases fail with 0.5.0. `ReplicaLoadScenario.*` has one scenario
for each rule, and `mutations/loading.toml` removes each.
