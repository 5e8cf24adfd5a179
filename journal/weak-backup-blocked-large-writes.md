# Large writes that waited for a weak backup blocked other shards

**Found** in the [load of 1.5 TB](full-size-moves.md#the-load), which took 185 s with 4.0 million refusals and 98,393 failed writes. A model tester reproduced it on eight local daemons:
with one backup at 100 Mbit/s, puts to another shard of the same owner took 4 to 5 s.

**Cause.** Four limits were shared by all shards, and a stuck write kept its part of each: the owner's 64 stages, the owner's staging memory, the writer's one window for large writes,
and the 16 MiB of a worker's channel. An owner without room refused, so the writers polled in no order, and no wait reached the capacity score.

## The fix

| Limit | Now |
|---|---|
| Stages and staging memory | A stage counts against the first member of its chain that lacks the value. A backup's window delays only the shards of that backup. |
| No room at the owner | The write waits in a queue, ordered by deadline. |
| No room at a backup | The owner shrinks its window for that backup, so the next writes wait in the queue. |
| The writer's window | One for each shard. A write leaves the shared window while nobody pulls it, and the first write of a shard has a shared window of its own. |
| The channel | A shard whose oldest large write has waited a node lease for other nodes uses the [second budget](stalled-large-write.md). Until then, a client with 16 MiB for that shard still delays its own large writes to others. |

The weaker backup is last in the chain, where it sends nothing. A backlog counts for the capacity score beyond 3 s. It is the time for which the backup's window has stayed full, plus
its lag behind four times the time of the members before it. So a single value of 64 MiB reports nothing.

## On 400 machines

One run each, on different hosts: the median machine lost 8% of its CPU time during this load, and 12% in the earlier run. This build also has other changes, so the gain is not this one's alone.

| Load of 1.5 TB, limit 75 s | Before | After |
|---|---|---|
| Half, 90% and all machines done | 173, 180, 185 s | 101, 103, 108 s |
| Refusals; failed writes | 4.0 million; 98,393 | 99,942; 15,237 |
| Backfills | 122 GB | 506 GB |

**The cost is those backfills,** and memory: up to 45 nodes were without replicas, and the fullest had 13.8 of its 14.0 GB. 105 nodes had a slow verdict.

Writers logged 2,376 of the failures with a limiting node, and five nodes had 64% of those. In 76%, that node lost under a fifth of its CPU time, so it was probably not weak.
In that build, a tick that coincided with the end of a stage restarted the reported wait, so it rarely reached the 3 s that a node needs that is not weak. That is fixed, but not measured on machines.

## Options

A harness on the simulator loaded 3,000 tables per node into 64 nodes, at a thousandth of the bytes, with 32 workers per node and the busy trace. We **assumed** that a node moves 300 MB/s in both
directions together, less in proportion to its stolen time to the power of 1.3. The cluster ends 81% full. Runs of one variant differ by up to 30 s, probably because a weak writer finishes last.
The first three rows had backfill pages that were not scaled down, and the first 0.5.0 run and the second row had no memory limit.

| Variant | Loaded after 75 s | All loaded, s | Failed writes | Slow verdicts |
|---|---|---|---|---|
| 0.5.0 | 49% | 143, 142 | 12,924, 11,450 | 7, 6 |
| Queues and windows, no report | 51% | Stopped at 75% after 105 s | 10,015 by then | 3 |
| Reported beyond 2 s | 78% | Stopped at 99% after 120 s | 3,797, of them 906 `out_of_memory` | 18 |
| Beyond 3 s, as on the machines | 76-79% | 124, 140, 139 | 2,111, 2,972, 2,671 | 14-18 |
| The same without the restarts | 79-80% | 129, 109 | 3,108 and 5,516, of them 1,176 and 5,332 `out_of_memory` | 17-19 |
| The same beyond 4 s | 78% | 140, 138 | 4,287, 2,293 | 13-14 |
| **Beyond 3 s, until an eighth of the nodes are empty** | 77% | 139, 138 | 2,609, 2,966 | 12-14 |
| Without that limit, and an owner reports its own queue | 79-80% | 152, 104 | 5,267, 1,711 | 17-20 |

- **Queues alone gain no time.** They remove nine tenths of the refusals, but the slowest backup still sets the pace. The verdicts are the gain.
- **Verdicts need a limit.** Shards grow during a load, so a node that takes more replicas early runs out of memory at the end.
- **Wrong guess:** that the order of the chain would matter. One pair of runs showed no gain. It stays, because it halves a weak backup's traffic.
- **A collapse.** Large writes ignore the append windows. After a joiner had to pull the entries of a log, the values staged meanwhile expired before their appends were accepted, and the log stayed at
  1,024 entries for a minute. No value is staged now while a backup is 1 s behind.
- Nodes that have just joined count as empty too, so no such backlog is reported until they have replicas.
- An owner that is itself the bottleneck still reports nothing. Doing so made no clear difference.

**Tests.** `LargeWriteQueueScenario` and `EmptyNodeScenario`. Eleven of its tests were run on 0.5.0, and failed there.
