# Aggregators for weak nodes

## Problem

On [400 machines](where-the-time-goes.md), the weak ones skipped most of the lost reads, because their own packets lengthen their round trips. A weak node soon owns no shard, but it still sends 500 writes
per second and gets 750 narrow invalidations. In the simulator, those and their replies were 3,050 of its 6,400 packets. Each has a random peer, so no [write interval](fewer-packets.md) lets them share one.

## Design

Two healthy nodes forward these messages, so the weak node has two busy connections for them. Rendezvous hashing of the weak node's ID chooses the two among the nodes that are not strained.

| Messages | Route | Reason |
|---|---|---|
| Write requests, direct rounds and their replies | Aggregated | Half of the packets, and no read waits for them |
| Misses | Direct | Their latency is what the change is for. A miss waits behind aggregated frames only if an aggregator owns its key. |
| Relayed rounds, appends | Direct | They use few connections already. |
| Heartbeats, lease trees, probes | Direct | About 600 packets. They measure the weak node and keep its leases, so a third node's delay would cost reads. Not tried. |

| Option | Result |
|---|---|
| Both ends choose by their view of who is weak, and only retries are direct (the prototype) | Rejected on reading. The reply to a retry and a requested payload still passed through the aggregator, so one cut link could fail writes. A receiver with another view took each frame for a broken link. |
| A flag in `Forwarded`; a reply takes the route of its peer's last request (**kept**) | Nodes need not agree. The flag needs cluster version 7, so no 0.5.0 daemon ever sees such a frame. Without the rule for replies, 5 of 10 fault scenarios fail. |
| A route without a reply for two retry timeouts is suspended for 8 s (**kept**) | A broken route delays 250 ms of a peer's requests in each 8 s. |
| The same, and every reply after a direct retry is only direct | Each slow write causes an inquiry, whose direct reply then suspended a working route. Found on reading: with 128 nodes, other replies soon restore the route. That reply now takes both routes. |
| A requested payload is aggregated like a first attempt | If the aggregator's link drops only large packets, small replies keep the route in use, and writes stalled for 1,075 ms. It now goes directly. |
| Aggregators and the long write interval for strained nodes too | 128 simulated nodes, two trace positions: 0.1 and 0.2 points more reads, within the noise, and a write p50 of 89 instead of 59-72 ms. Dropped. |

Round trips are measured by heartbeats and appends, and failures are detected by heartbeats and lease cycles, so no aggregated frame affects either.

## Gain

[On 400 machines](weak-machines-run.md), alternating every 6 s. ± is one standard error. These are the effects without the [long write interval](long-write-interval.md), which was reverted.

| Machines | Reads served, points | Time of a miss | Packets | Retransmissions |
|---|---|---|---|---|
| All | +0.6 ± 0.2 | -4 ± 3% | -2% | -41% |
| Over 25% stolen | +3.7 ± 1.2 | -13 ± 3% | -21% | -51% |
| Over 45% stolen | +10.0 ± 2.3 | -24 ± 5% | -27% | -67% |

Over all periods, with and without that interval, the gain was 0.36 ± 0.15 points. The hot write p50 fell by 27% and its p99 by 12 ± 10%. **The other writes' p50 rose by 13%.** A node that is merely late gains nothing, and pays a hop.

## Faults

`aggregator_scenario_test.cpp` has 40 nodes. No write fails when an aggregator crashes, pauses, is cut off or becomes weak, or when its links are cut, stall or drop large packets. 15% of the seeds have a weak host:
1,000 seeds send about 20,000 aggregated frames, and 500 sent 1,555 without it.

Eight real daemons with a node that was 100 ms late had no violation and no failed write on healthy nodes, while each other node in turn lost its link to that node, was paused and was killed.
It ran once with the long interval and once without, and did not count the aggregated frames.

**The prototype's p99 of 4.5 s** on an overloaded machine did not need the change. With 16 real daemons, one of them 100 ms late, and the same load in alternating runs:

| Hot write p99, ms | Without | With aggregators and the long interval |
|---|---|---|
| Two cores, which the load saturates | 864, 789, 2,150 | 512, 1,340, 2,280 |
| Four cores | 323, 323, 323 | 382, 432, 382 |

In the slow runs the cluster completed 7-9% fewer writes than were offered, and the first slow writes appeared on all nodes within a second, with many owners and in all stages. So that tail is the queue of a saturated machine.
The original run was not recorded. 32 daemons on two cores failed about half of their writes with and without the change. They kept moving shards after the load had ended, and 11 reads of one read-back timed out; we did not trace that.

## What stands in the way of the hot p99

It fell to 0.85 of the baseline, and the target was 0.7. Owners logged 346 hot writes that had waited for over 1 s. **All waited for sharers, and 344 for exactly one.** They form 31 episodes on 22 machines.
In the 14 largest, that machine was losing 50-75% of its CPU time, retransmitted 340-1,300 segments per second against a mean of 12, and lost its read lease during or before the episode.
Four of the 14 began with aggregators, which were on for half of the time.

A write waits for such a sharer until its read lease has lapsed or been revoked, which takes R and up to 64 round trips, and then the last grant. An earlier revocation [costs reads](hot-write-tail.md), so we left it.
