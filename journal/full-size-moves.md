# Moves, evictions and the load at full size

**Question.** In the [last run with 1.5 TB on 400 machines](where-the-time-goes.md#at-full-size-with-planned-moves-and-revoked-read-leases), why did shards keep moving,
`tables` miss, the load take 185 s and writes stall for 9.9 s?

**Method.** We replayed the shard records and verdicts in the logs of the 398 surviving daemons, and joined them with the metrics that `tools/many_machines` records every 2 s.
Times are seconds of the measurement. No log names the rule of a move, so we infer it from the level of the node that lost the shard, to within about 2 s. An epoch without a log line counts as an intent.
This is one run. **The gains in this table are the estimates of that analysis.** [The last section](#what-the-changes-gained) has what we built and measured afterwards.

| Order | Cause | Change | Expected gain |
|---|---|---|---|
| 1 | Workers' copies kept a value out of the arena | [Lock its private storage](#two-machines-without-hits-on-one-blob) (done) | 0.26% of all reads |
| 2 | One second of backlog costs a node all its replicas | [Remove a slow backup without a copy](#moves) (done) | About half of the 594 GB of backfills |
| 3 | Replicas take the cache's memory | [Count only the arena's usable bytes](#misses-on-tables) (done for the arena) | Up to 355,000 misses, 400 GB and 2% of the workers' time |
| 4 | Staging waits for weak backups, which no score sees | [Report those waits](#the-load) | A load of 110-130 s |
| 5 | Ownership follows each burst of stolen time | [Delay the return](#handovers) (reverted) | Up to half of the handovers |
| 6 | Starved writers queue their own writes | [Report stalls by machine](#stalls-and-faults) | A measurable cost of a fault |

## Moves

| Record changes | Load, 185 s | Preload and the wait after it, 57 s | Measurement, 120 s |
|---|---|---|---|
| Handover from a weak or slow owner (`choose_relief`) | 2,851 | 623 | 1,503 |
| Handover from another owner (`balance_ownership`) | 4,234 | 1,177 | 1,646 |
| Intent, new members and completion of a replica move | 1,991 | 237 | 4,183 |
| **New replicas,** by the member that left | 671 | 71 | 1,533 |
| Slow | 264 | 0 | 1,276 |
| Weak, beside a weak owner | 136 | 15 | 32 |
| Weak, beside another owner (a heavy shard) | 39 | 5 | 24 |
| Neither (`balance_replicas`) | 95 | 50 | 97 |
| The pause and the partition, with the returns | | | 53 |
| Unknown, because it is the first logged record | 137 | 1 | 51 |
| Bytes of backfills | 122 GB | 36 GB | 594 GB |

The report's 11,569 changes of the load include the preload. Its 142 slow verdicts count each root and a part of the warm-up: the measurement had 64, on 58 nodes.

**One rule caused 83% of the copies:** writes wait for B = 1 s for a node that is late or lacks CPU time (`rate_backlog`), and `choose_relief` then replaces it in all its shards.
At the median verdict the wait was 1,029 ms, the round trip 494 ms, and the host withheld 53% of the CPU time. The node had 26 replicas, 12 GB, and none 10 s later.

| Did the moves help? | Measured for the 71 verdicts from the warm-up on |
|---|---|
| The owners' writes | Yes. Writes that waited for replication on each affected owner: a median of 24 before, 147 at the verdict, and 27 two seconds later. |
| The slow node's reads | Yes. The 37 nodes that still lost over 40% of their CPU time served a median of 36% before, and 71% after 5-10 s. |
| Did it need a copy? | Often not. The median node was slow for 12 s, and 90% for at most 28 s. A copy took 29 s, and 81 s at the 90th percentile. |
| Did the cause last? | For half. From 10 to 40 s after the verdict, 33 nodes lost under 35% of their CPU time, the threshold of weak. They had given up 706 of 1,410 replicas. |

**The emptied nodes become the spares.** `choose_member` prefers an ample fit, which probably few others have in a cluster that is 81% full. 638 of the 1,276 copies went to 44 nodes that had been slow before,
and 40 nodes got 53% of all copies. Node 93 lost its replicas at second 5, and had 26 again at second 76. Only 40 of the 1,276 went to a former member of the shard.

- A joiner copies four shards at a time, at a median of 25 MB/s in total. A copy took 22 s on a joiner with at most four, and 50 s on one with nine or more.
- 84 copies were abandoned because the joiner became slow, and 45 because the paused or partitioned node returned, which is intended.
  142 of the 1,276 new replicas had left their joiner again by second 120, including the abandoned ones.
- On average 425 shards had an incomplete replica, and at most 637. This is a queue, and no copy was stuck: 10 were left at second 220.

**Bytes.** Nodes sent 3,239 GB: 1,719 GB of messages and 1,420 GB of large values. Backfills were 594 GB, or 12 MB/s per node, and so explain under half of the large values.
We estimate 400 GB for the misses below, from their count and the mean large table of 1.2 MB. The rest is the writes of `tables` and `weights`.

**Change 2.** The removal helps, and the immediate copy is what costs. The paused node shows the alternative: it rejoined 25 of its 27 shards with its kept replicas, and all were complete
within 3 s.

1. In `failover/record_planner.cpp`, let `replace_weak_backup` and `replace_weak_owner` call `await_replica` for a single slow member, as `replace_failed_members` does.
   The joiner then delays its backfill for `backfill_delay`, 30 s, and `restore_awaited_replica` takes the node back. It must require the full level.
   The cost is two complete replicas for up to 30 s longer. The risk is a relapse, which then copies only the changes.
2. In `choose_member` (`cluster/placement.cpp`), rank a node's incomplete replicas before its fit, as `compute_allowances` does for balance. That should shorten the median copy to about 22 s.
   It needs change 3 first, or it fills the caches' memory.

*Reproduction.* `coblob_simulator load` cannot show this, because its copies take no time and its shards are below `backfill_delay_min_bytes`. Give its backfills 470 MB at 25 MB/s per joiner first.
On one machine, use shards above 64 MiB under writes, run `coblob dev limit-cpu` on one node for 12 s, and compare `coblob_backfill_bytes_total`.

### Handovers

There were 359 weak verdicts on 178 nodes in the measurement, and 627 on 227 nodes in the load. Over 96% came with a CPU loss of 25% or more above the mean. In the load, over 90% had
a round trip too short to be reported, and the median node was weak for 8 s. Balance then returns the shards: 56% of its handovers in the load and 68% in the measurement went to a node that had been weak.
The target became weak within 30 s after 18% and 13% of them. There were 676 handovers in 25 s in which the cluster was almost idle.

They cost little: waits for revalidations took 0.008% of the workers' time, and 0.06 writes per node waited for a term barrier. But each one refuses the shard's staged writes (`check_stage`).
We cannot tell from this run what they gained.

**Change 5.** In `Balancer::compute_allowances`, give a node that was weak no handover until it has been full for 30 s, instead of `rebalance_delay`, 3 s. Compare the record changes
and the reads served in `coblob_simulator load` with 400 nodes; fewer owners may overload the others.

## Misses on `tables`

The cause is the number of replicas on a node. These are seconds 60 to 120.

| Replicas | Nodes | Cache in use | Evictions per second | Reads per second that waited for a large value |
|---|---|---|---|---|
| Up to 25 | 80 | 4.28 GB | 0.6 | 1.0 |
| 26 | 68 | 4.27 GB | 1.1 | 1.4 |
| 27 | 147 | 4.07 GB | 10.9 | 10.7 |
| 28 or more | 103 | 3.79 GB | 24.7 | 24.2 |

The arena holds 16.83 GB of values, where `Arena::is_overcommitted` starts to evict. But the budgets promise 13.96 GB of replicas and 4.51 GB of cache, out of a total of 19.33 GB.
The rest is set aside for the index, of which 8 MB were in use on the node that we inspected, the hot zone and compaction. So the working set of 4.3 GB fits beside 26 replicas, and the mean is 24.
The replicas of the emptied nodes raised the number of nodes with 27 or more from 12 to 249. They had 97% of the evictions.

Our guess was that replicas in transit or kept after a removal evict the cache. That was wrong: on the evicting nodes, the values are the replicas and the cache, to within 0.1 GB.
Kept replicas are on the emptied nodes, which have room.

**Change 3.** `mirror/config.h` says that the total must be at least the sum of the budgets, but `daemon/config.cpp` does not subtract what the layout sets aside. Size the arena for
that sum, or reject such budgets. In `get_fit` (`cluster/placement.cpp`), a replica that displaces cached copies should be a worse fit than tight. Change 2 removes a part of the surplus too.

*Reproduction.* One node whose budgets have these proportions: fill the replicas to 95%, read a working set of 95% of the cache, and watch `coblob_cache_evictions_total`.

## Two machines without hits on one blob

Nodes 93 and 118 served 7% and 23% of their reads from second 50 on, with about 5% of their CPU time stolen, and less time in fetches than before. They were the only nodes on which
`coblob_mirror_overflow_bytes` stayed above 0: exactly 24.0 and 30.6 MB for 70 s, probably one blob of `weights` each. Their system time rose from 1.2 to 3.15 cores.
Within 2 s after the workers had stopped, compaction moved exactly those bytes. Node 93 had up to 9.7 GB free meanwhile.

**Cause.** No hit can read a value in private memory, so the daemon copies it into a file for each read. Each copy held an `AddressLock` on the block, and the compactor neither starts nor continues
the move of a locked block. With 32 workers, a copy was always running. The arena had been full and fragmented when the value overflowed.

**Change 1, done.** The copy locks the private buffer instead of the block (`MirrorWriter::lock_for_copy`), so the block can move.
Without that, `OverflowedValueMovesIntoTheArenaWhileWorkersCopyIt` finds no move in 60 s with 32 readers; with eight, it took 24 s instead of 1 s. We have not repeated the run.
A peer's pull still locks the block, but a miss on this node causes no such pull.

## The load

**A few weak backups set the duration.** Nodes 40, 21 and 293 lost 50-57% of their CPU time, had half a core idle, and pulled 62-66 MB/s. They were weak throughout and kept their 24 replicas.
At that rate, 11.25 GB take 170-180 s.

1. A large write waits in staging for all three members. So the owners that share shards with such a node reach `kMaxCopyingStageCount`, 64. They were at it in 5% of the samples, with half of all staged writes.
   Memory was no limit: the median node used 28 MB of 537 MB of staging.
2. Such an owner refuses each further large write, to any of its shards. These owners sent 97% of the 4.0 million refusals, and ten nodes sent 61%. Owners beside a member with over 35% of its CPU time stolen
   and under one idle core were 14% of the nodes, and sent 91%. So one refusal per write is a mean over very unequal writes.
3. The writer polls, after at most 250 ms, with an inquiry, a `PayloadRequest` and the request again, although a large request carries no bytes. That is four messages per refusal, and no queue order.
4. 98,393 writes failed with `resource_exhausted`. Cancelled stages waste their pulls: node 173 pulled 20.0 GB to store 11.7 GB. In the whole cluster that waste was small.
5. Each of the benchmark's workers waits for its batch, which ends at 256 KiB, so all workers soon wait for the same shards. Nodes sent 100 MB/s in the first minute and under 40 MB/s after 126 s, when the median node had 88% of its bytes.

The score does not see this wait. `WriteAdmission` reports only the queue of small writes. For large ones there is `PullMeter`, which tolerates a node at a quarter of its peers' rate.
One root called node 40 slow twice, and none did so for the other two.

**Change 4,** in `shards/write_admission.cpp`:

1. In `run_timers`, call `record_write_wait` with the age of a stage for a member that alone is awaited. The existing rule then makes a weak one slow, early in the load, while its replicas are small.
   The estimate of 110-130 s is the rate of the first minute. We do not know what separates that rate from the preload's 150 MB/s. On a full cluster this rule adds verdicts, so it needs change 2.
2. Queue a large write without stage room in `queues_`, as a small one, and count the 64 stages per backup. That removes almost all refusals and two thirds of the write requests, but alone it would not shorten the load.

*Reproduction.* Six local nodes, one of them under `coblob dev limit-cpu` so that it pulls at half the rate of the others, and a load of `tables`. Expect `coblob_waiting_writes{stage="staging"}` at 64 on its owners, and no verdict.

## Stalls and faults

In the report, *healthy* only means that no fault was injected. Before the first fault, the longest write of a second took 3.9 s in the median, and over 6.3 s in a tenth of the seconds.
The median machine's longest stall was 4.4 s, so the tail is not confined to weak writers.

| Stall | Ended at second | Writer | Its stolen CPU time in the last 10 s | Writes in its own queue | Cause |
|---|---|---|---|---|---|
| 9.9 s | 23 | Node 93 | 71% | 539 | The writer |
| 8.6 s | 95 | Node 254 | 7% | 0 | A table; it began 5 s before the pause. We guess a weak member, as in the load. |
| 7.8 s | 96 | Node 11 | 73% | 427 | The writer |
| 7.7 s | 54 | Node 91 | 3% | 0 | A write of `weights`, which take 5 s in the median. The failure of one such write is in this second. |
| 7.6 s | 9 | Node 287 | 31% | 0 | A table; unknown |
| 7.4 s | 8 | Node 281 | 60% | 512 | The writer |

| Second | Event | Reads within 1 µs | Writes acknowledged / offered | Writes at term barriers | Longest write |
|---|---|---|---|---|---|
| 90 | | 91.6% | 0.993 | 0 | 4.4 s |
| 91 | 91.7: node 10 is paused, with 27 replicas. It owns one shard. | 90.4% | 0.992 | 17 | 6.0 s |
| 92 | 92.5: it is suspected. | 91.0% | 1.003 | 53 | 5.4 s |
| 93 | 93.1: the last of its shards has new members. | 91.2% | 1.003 | 57 | 7.2 s |
| 94 | | 90.9% | 0.999 | 21 | 5.7 s |
| 102 | It has resumed at 101.7, and rejoins 25 shards. They are complete by 104.7. | 91.2% | 0.996 | 0 | 5.1 s |
| 107 | | 91.1% | 0.986 | 10 | 3.1 s |
| 108 | 108.1: node 110 is cut off. It owned 11 shards at second 88. 108.9: it is suspected. | 90.4% | 0.980 | 113 | 2.9 s |
| 109 | 109.5: the last logged new members. | 90.5% | 1.013 | 303 | 2.8 s |
| 110 | | 89.4% | 1.008 | 332 | 3.1 s |
| 111 | | 90.4% | 1.005 | 170 | 3.6 s |
| 112 | | 91.0% | 1.007 | 39 | 5.1 s |
| 118 | 118.1: it returns. Its shards are complete by 121.7. | 88.9% | 0.981 | 9 | 5.1 s |
| 119 | | 86.6% | 0.982 | 30 | 5.9 s |

The figures exclude the two nodes, and second 119 includes the writes that ended later. No write of the others failed in these seconds. Both faults had new records after 1.4 s, and the partition kept term barriers open for about 3 s more.
It stalled no write that ended by second 111 for over 3.6 s. The long writes that ended in seconds 91 to 96 began before the pause. Three other nodes became slow between seconds 115 and 119, so we cannot
attribute the last dip. Seconds without a fault vary as much: 86.7% at second 9.

**Change 6.** In `tools/bench/report.cpp`, also report the longest stall of the shards that had the faulty node as a member, and exclude writers that were weak at the time. Log a slow write with its stage and
awaited node, as a slow read is logged: without that, half of the stalls above have no cause. `coblob bench` on one machine can test both, with a pause and `limit-cpu` on another node.

## What the changes gained

None of these figures is from many machines, and each row is one run.

### Slow members

`coblob_simulator load --shard-megabytes 470` gives each joiner 25 MB/s for four shards at a time. A joiner with a kept replica copies 1% of the shard, which we took from
the paused node. The copies cost no CPU time or bandwidth in this model. *Left* counts a delayed backfill in full, although it may never start.

| 160 busy nodes, 120 s, floor 87.4% | Reads served | Failed writes | Hot write, p50 / p99 | Record changes | New owners | Copied + left, GB | Incomplete shards, mean |
|---|---|---|---|---|---|---|---|
| Before | 85.8% | 46 | 0.78 / 4.2 s | 3,056 | 1,097 | 336 + 96 | 480 |
| Change 2.1; the node rejoins at the full level | 85.9% | 45 | 0.75 / 2.6 s | 3,470 | 1,051 | 246 + 86 | 447 |
| It rejoins once it is not weak | 85.9% | 29 | 0.73 / 2.6 s | 3,671 | 1,155 | 226 + 79 | 407 |
| **The same, and balance leaves its joiners alone** | 85.9% | 38 | 0.76 / 2.7 s | 3,677 | 1,102 | 215 + 99 | 386 |
| The same with change 2.2, in steps of four backfills (9e866814, reverted) | 85.9% | 36 | 0.76 / 2.6 s | 3,758 | 1,069 | 220 + 101 | 396 |
| The same in steps of one | 85.8% | 50 | 0.78 / 3.0 s | 3,687 | 1,048 | 211 + 97 | 368 |
| Change 2.2 and the rule for balance, without 2.1 | 85.6% | 45 | 0.77 / 3.8 s | 3,128 | 1,135 | 346 + 98 | 496 |
| Change 5 alone, while any node is weak (4cbb3450, reverted) | 85.7% | 46 | 0.76 / 3.1 s | 3,004 | 989 | 343 + 103 | 512 |

| 400 busy nodes, 70 s, floor 87.5% | Reads served | Failed writes | Hot write, p50 / p99 | Record changes | New owners | Copied + left, GB | Incomplete shards, mean |
|---|---|---|---|---|---|---|---|
| Before | 71.0% | 470 (0.22%) | 0.87 / 4.7 s | 4,551 | 2,129 | 508 + 187 | 1,060 |
| The chosen version | 81.7% | 256 (0.12%) | 0.88 / **5.7 s** | **6,120** | 2,133 | 330 + 224 | 869 |

- **Copies that take time cost far more than the default load shows.** Without them, the chosen version serves 83.4% in 30 s, with no failed write and hot writes of 0.87 / 2.6 s (before: 83.5%, 0.89 / 2.8 s).
  The calm day serves 98.5% with 134 / 779 ms (before: 98.5%, 140 / 847 ms). The shards of those runs are too small to be awaited. We suspect that a second slow member
  waits for the first joiner, but have not traced it.
- The old version had three intervals of 5 s below 70%, in which cached reads waited. The new one had none, but one run cannot show that they are gone.
- We had feared that the delay would leave more shards with two complete replicas. There are fewer, because the other copies queue less. One shard can still have two for 30 s longer.
- Record changes rise by a fifth to a third, because a rejoin takes two more records.
- **Wrong guess:** that the node must be at the full level. That takes 4 s longer, or far more after relapses, and saved fewer bytes.
- Balance evened out the joiners' replicas before the node had rejoined, which copied 23 shards of 16 nodes for nothing. The rule against that shows no gain on busy nodes,
  where balance tolerates much more.
- Change 2.2 gained nothing here. But all simulated nodes have ample memory, so the model lacks the preference that gave 40 machines half of the copies.
- Change 5 saved a tenth of the new owners and no reads. We did not run it with 400 nodes.
- A new owner does not know of the wait, and lets the backfill start. We have not measured how often.

On six real daemons with 200 MB in 24 shards under writes, one link was limited to 10 Mbit/s for 5 s. With `backfill_delay = "0s"`, which acts as before, backfills
copied 253 MB and the node had its 12 replicas back after 44 s. With 30 s, they copied 1.3 MB and it took 8 s. The longest write took 0.91 and 0.76 s.

### The arena

| Option | Verdict |
|---|---|
| Reject budgets that exceed the arena | Not built: 0.4.0 accepted them. |
| Make the file larger than the total by most of the index, and let the memory limiter enforce the total | Written, not kept. A worker with the documented `ulimit -v` could not map it, and a doubling of the index could exceed the total. |
| **Halve the index while the arena is too small for replicas and cache,** down to 128 MiB and a 128th of the total | Chosen. Its uncommitted pages still leave room for the heap. |
| Count a replica that displaces cached copies as a worse fit | Not built. With the run's budgets, a full cache now fits beside 13.10 GB of replicas, and the tight fit ends at about 13.28 GB, under half a replica later. A worse fit would also rank before the third failure domain. |

With the run's budgets, the arena holds 17.61 GB instead of 16.83 GB, which is 1.7 replicas more. The cache is then limited to 3.1 million keys instead of 7 million.
Both budgets together, 18.47 GB, still do not fit, but the working set does beside 28 replicas. In one process with a total of 2,560 MiB, replicas at 95% of 1,540 MiB and uniform reads of 95%
of an 800 MiB cache, 2,862 of 19,240 reads missed before, and none afterwards.

### The load

Change 4 was [built later](weak-backup-blocked-large-writes.md). Its first part adds verdicts, and the last member of a staging chain is always awaited alone, so each write of `weights` would report a wait of seconds.
The simulator has no model of a pull on a busy CPU with which to check that, so we first shelved it.
