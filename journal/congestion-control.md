# Congestion control

The first sections describe the windows of 0.2.0. [One controller](#one-controller) replaced them, and
[its capacity](#the-capacity-is-the-highest-delivery-rate) was redefined later.

## Problem

In 0.1.0, 15 s at 73% of the needed bandwidth stopped all reads, and the outage outlasted its cause. On 16 local nodes it
caused 226 failovers. The write window was 1 MiB per shard, so queues grew until heartbeats and leases were late, and each
failover added backfill and dropped caches. Five places inferred overload separately.

## Design

- `DelayWindow` limits bytes in flight by the smallest delay of an interval. The window that matters is the owner's, per
  backup: a write causes its refills only after it has passed. The writer's windows make the excess wait where it can be
  refused. One window per node, as first proposed, lets the writes to one slow peer block all others.
- `PeerHealth` is the one measure of lateness, and the lease roots turn its reports into a verdict
  ([failure-detection.md](failure-detection.md)).
- Large values are paced in the transport ([transfer-control.md](transfer-control.md)).
- Four settings were deleted.

## The target delay

This took most of the attempts. "Local" is `faults/congestion.toml`: 16 nodes of 8 workers, all links at 200 Mbit/s.
"Machines" are virtual, with a 2 ms round trip, TLS and 32 workers. Figures are the reads served / the writes acknowledged
during the fault, one run each.

| Attempt | Local | Machines |
|---|---|---|
| Fixed 15 ms | 65% / 64% | |
| Fixed 5 ms | 93% / 67% | |
| 5 ms, and no doubling just after saturation | 99.7% / 69% | 16 machines, no fault: write p99 3.7 s. After the fault the backlog never cleared. |
| Fixed 40 ms, large values not paced | 26% / 62% | 16: steady writes fine; 1-63% / 19-38% |
| 40 ms with prefetching ([prefetch.md](prefetch.md)) | 27-56% / 50% | |
| Each window alone: 25 ms until exceeded, then 5 ms for 1, 4 and 16 s | 81% / 52%, 28 takeovers | 16: about 75% / 40%, 24 takeovers |
| The same, with waits for most backups counted as congestion | 87% / 60%, no record change | |
| 5 ms while the node or the cluster is congested, plus six base round trips up to 12 ms | 99.3% / 64% | 16: 96% / 56%. **400: congested all the time, and 1-2% of the writes failed without any fault.** |
| 5 ms only while 30% of the node's writes are also held up | 99% / 63% ([local-runs.md](local-runs.md)) | 48: 98% / 43%. **400: 47% of the reads without any fault.** |
| Kept: the previous row for appends, and this one for the other windows | | Not run ([many-machines.md](many-machines.md)) |

What we learned:

- The first guess of 20 ms was wrong for reads. Each new key misses once, and 119 misses a second on 8 workers block them
  all unless a miss takes about 10 ms. With 32 workers, four times that is enough.
- A target below the jitter starves a window for good: the delay does not fall when the window does.
- A controller that works hides the congestion from a detector that looks at delay. The busiest backups then had the
  longest waits and were degraded as slow, which caused the 28 takeovers.
- Windows that decide alone settle badly. Those whose demand is met stay loose, take the standing queue for jitter, and
  push the others to their minimum.
- Delay cannot tell jitter from saturation, but the outcome can. With jitter, a tight target holds up a few percent of the
  writes; with saturation, most. So one window's verdict lasts 1.5 s and is followed by 8 s of a loose target, in which it
  measures the jitter, unless the node's writes confirm the saturation. For appends this was the wrong trade on 400 machines: it
  saved 1.4% of the writes and lost half of the reads.
- Learning the jitter only at the smallest window keeps the window near that size. It remains as a last resort.

## Unknown outcomes

On 16 machines, 6,211 writes ended as `outcome_unknown` in one fault. An owner refused late writes only at the head of a
queue, but a write that has waited at its writer has an earlier deadline than those ahead of it. The owner now refuses them
anywhere, and the writer does not retry in the last quarter of the timeout. A later run on 48 machines had 5.

## Cost

On 16 cores shared with 32 busy processes, an early version with the fixed 5 ms target acknowledged 1,893 writes/s and served
1.34 million reads/s. 0.1.0 acknowledged 3,137 and served 1,774.

## One controller

On 400 machines the eight kinds of window shrank on jitter, and 2-5% of the writes failed without a fault. The recorded
delays reproduce it on 16 daemons: 1.2% of the writes failed.

A window that aims at a delay keeps a standing queue, which the other nodes take for jitter. A rate below the capacity
keeps none. Only the node as a whole can test whether a delay is its own, so each node has one rate limit. The remaining
windows follow the throughput and only bound a backlog. [docs/network.md](../docs/network.md#congestion-control) has the rules.

### Attempts

"Local" is `faults/congestion.toml` with 8 workers per node, on a machine with a load average of 35-85. "Machines" are
four-core virtual machines with 32 workers, whose 200 Mbit/s cap has a queue of about 65 ms and then drops packets.
Figures are the reads served / the writes acknowledged during the cap, one run each. "Square waves" are the periodic delays
of `NoPeriodicJitterKeepsALimit`, whose heights and widths grew between attempts; the figure is the longest wait at the sender.

| Attempt | Result |
|---|---|
| Drain above 5 ms + 8 x the mean standing delay; double the threshold whenever two capacities differ | Simulator, 16 nodes: no drain in 60 s of the trace, but saturation fell to 16% of the reads. The estimates were too low, so the threshold escalated. |
| Reject a drain whose delay outlasts the node's bytes | Local 96% / 64%. With the trace as well, 17% / 50% (80% of the reads before the cap), because the threshold allowed queues of 50-100 ms. On 64 machines, nodes with CPU steal were called slow, probably for their own pacing. |
| A lower threshold while there is a limit | Simulator with the trace: 91-97% of the reads. But each small delay lowered the limit again: square waves 20 s. |
| Count bytes between the send times of the round trips | A 2.0 MB/s link measured 1.9-2.1 instead of 0.4-1.9. A peer holds a heartbeat for up to 62 ms, so its arrival says nothing about the present. Local 88% / 67%. |
| A delay before the next probe lowers the limit by a tenth | Square waves 32 s |
| Two thresholds: only the high one (25 ms + 12 x the mean) measures, and a limit lasts only if two measurements agree | Square waves 7 s, and under 0.5 s after 30 s. The mean followed a slowly growing queue, which was then never limited. |
| 17 ms + 8 x a clipped mean | 16 machines: 1% / 12%. The standing delay was only 20-100 ms while appends took 0.4-4 s, and the mean still followed it. |
| The same run: cut by a quarter every 250 ms above the threshold | 11% / 21%; with the low threshold too, 67% / 36%. The variants ran in sequence, and the later ones inherited a raised mean and moving shards. |
| The same run: a fixed 18 MB/s | 99% / 55%, so pacing suffices if the rate is found. |
| Heartbeats that overtake an append halve the threshold and confirm at once; slower growth | 16 machines, twice: 89% / 54% and 86% / 51%, with backups replaced |
| **Also merge the rounds of a hot key, reserve a sixth instead of a quarter for large values, and detect overtaking sooner** | 16 machines: 95% / 61% and 95% / 56%. 32 machines: 90% / 53% and 93% / 51%. |

Merging alone raises the writes of `HotWritesShareRoundsAndBlockNoRead` from 1,122 to 3,170.

A limit first ended at four times the capacity. The waiting writes then left at 270 MB/s per node and overloaded the
processors: 18-67% of the reads for seconds, and 258 record changes. It now ends when it is unused.

That slow growth had a cost. On 16 machines without a fault, small writes stalled for 6.5 s at the start of the load,
probably because a nearly idle node had confirmed a tiny capacity. A small limit now grows by as many bytes as one of
12 MiB/s, and ends at eight times its capacity. Without that, `TinyCapacityDoesNotDelayALaterLoad` waits for 4.4 s.
The local figures below were measured before this change.

With a real-time loop taking 45% and 60% of each core of two machines, neither was limited and no write failed.

The final code gave 89% / 66% locally, against 99% / 63% for the windows: it tolerates more delay before it reacts.
The replayed trace failed no write from slot 0 (99.94% of the reads), and one write from slot 3200 (95.2%).

### What remains

- At 50 Mbit/s, 7,807 writes had an unknown outcome. A guess: the client, the writer's daemon and the owner each keep a
  quarter of the remaining timeout, which leaves 150 ms when a write has waited in all three.
- The first 3 s of a cap serve 63-88% of the reads, and writes need 3-4 s after its end to regain their rate.
- Shards still moved in both final runs on machines. A weak machine kept its limit after the cap, because its processors
  caused a standing delay, and was called slow. Another lost 70% of its CPU time to the hypervisor before the cap.
- Square waves that start on a quiet network can pass for a capacity until the threshold has risen, and then delay writes by seconds.
- A queue towards a node is not its own to remove. Only the send windows bound it.
- Nothing separates the two directions of a round trip. One-way delays would, and were not tried.

## The capacity is the highest delivery rate

On 400 machines without a fault, 0.15-0.44% of the writes failed. In 210 s, nodes 13, 21, 49 and 237 each failed 3,800-5,800 of
their own writes, against about 200 on a typical node, and their reads of large values waited for seconds. Those two kinds of traffic
get the smallest shares of a limit. The nodes' median round trips were 4-7 ms. No limit was logged, so this is an inference.

The test's link model reproduces it. It replayed the round trips of the 46 noisiest machines on a link with 1.5 times the load:

| Heartbeats overtake an append | Backlogs over 2 s before; the longest | After |
|---|---|---|
| Every second | 28 machines; 64 s, and 59 s on node 13 | 1; 2.3 s |
| Every 300 ms | 44; 116 s | 1; 2.2 s |

"After" used earlier constants. Those nearest to the final ones gave 2 machines and 2.9-3.0 s.

Jitter alone kept no limit. But one lost packet counted as a full queue, which confirmed a capacity from one measurement.
The mean delay then stopped learning, and each bout of jitter lowered the limit and restarted its slow growth.

The bytes sent before a round trip have passed the link when it ends, so each round trip gives a lower bound of the capacity.
The capacity is now the highest recent bound, and a delay counts only if the node's excess bytes account for it.

### Attempts

"Local" is `faults/congestion.toml` with 8 workers on a busy machine: the reads served / the writes acknowledged, one run each.
The previous controller gave 90% / 64%.

| Attempt | Result |
|---|---|
| The highest delivery rate over 100 ms or more | Backlogs of 12 s in the model |
| A raised threshold also applies during a backlog and to short queues, and the mean learns under a limit | 2.5 s. Local 18% / 62%. |
| Also require a standing queue | A link that drops packets kept a queue of 0.9 s. |
| A delay counts from 90% of the capacity, and size classes span all shards | Local 43-59% / 71-72%. Nodes measured 28-34 MB/s on a link of 25. |
| Count one direction: received transfers had been added to the sent bytes | 87% / 71% |
| Rates over 200 ms or more | 96% / 74%, and 86% / 73%. One square wave kept a limit for 8 s. |
| Any higher capacity raises the thresholds | Square waves passed, but 83% and 71%: queues of other nodes raised the thresholds without end. |
| **Only a capacity that is 18% higher does, and the mean learns twice as fast under a limit** | 90% / 74% twice. With 32 workers 96% / 74%, and reads were normal 2 s after the end. |

The last constants came from a search over the models, and some neighboring values fail `NoPeriodicJitterKeepsALimit`.

The size classes had been per shard. With 3,200 shards, few have two waiting writes, so small writes passed nothing.

### One slow link

`NodeWithTooLittleBandwidthHandsOverItsShards` served 96.9-99.9% of the reads, by seed. Backups refused keys with an uncommitted
entry, because their acknowledgements waited behind the data for the slow owner. The worst of five seeds:

| Change | Reads served |
|---|---|
| None | 98.1% |
| 24 requests to the backups instead of 6 (not kept) | 98.6% |
| A backup holds the request until the entry commits | 98.3% |
| Also send acknowledgements on the urgent connection | 99.5% |

Only a late owner gets them there, because otherwise they share packets with other data. Then 19 of 20 seeds passed; seed 12 served 97.9%.

### Bounds of 0.2.0 that stay relaxed

- `ExcessWritesAreRefusedAndTheOthersFinish` required 800 writes in 5 s, and now requires 700. Writes to the writer's own shards
  pass its link twice, so 800 needs a nearly full link. The most aggressive attempt reached 768, with 348 unknown outcomes, and it
  was the one that served 18% of the reads.

### What remains

- With 8 workers, reads miss the goal of 99%. In a model of 16 nodes they reached it at a utilization of 81%, and fell to 39% at 93%.
- A machine with a round trip of 12 ms behind a queue of 65 ms that drops packets was not limited in the model, and kept 750 ms
  in its sockets. The previous controller did the same on a quieter machine.
- On 160 machines, the 120 reads that `weights` blocked were on three nodes, all of which were declared slow during the run. A large
  write does not wait for a slow sharer. Two of them blocked within 4 s of the verdict, and one of those also failed its own writes, as under a limit.
