# A longer write interval for weak nodes and relayed rounds (reverted)

## Problem

A weak machine's packets lengthen its round trips. Its appends, its hot rounds and its [aggregated frames](weak-node-aggregators.md) use few connections, so a longer [write interval](fewer-packets.md) lets more of them share a packet.
A wide round waits for its latest sharer anyway, so we expected its hops to afford that too.

## Attempts

The code is in the commit "Hold relayed rounds and the frames of weak nodes for longer" and three later ones, which "Revert the long write intervals" undoes. A weak node's frames waited for up to 20-40 ms.

`coblob_simulator load --nodes 128 --delay-feedback --shard-megabytes 0`, about 5 s, one run each. All rows but the first have aggregators.

| Variant | Reads served | Hot p50 / p99, ms | Hot resends per node and second | A weak node's packets |
|---|---|---|---|---|
| Baseline | 93.6% | 353 / 1,790 | 75 | 5,689 |
| Four intervals for both | 95.0% | 280 / 806 | 146 | 2,391 |
| Also, wide rounds are resent after twice their own mean latency, at most 375 ms | 95.2% | 252 / 748 | Under 3 | 1,979 |
| At most 600 ms | 94.5% | 256 / 687 | Under 3 | 2,016 |
| 375 ms, and two intervals for relayed rounds | 95.2% | 234 / 650 | Under 3 | 1,996 |

The prototype raised only the upper bound of the resend timeout. That bound rarely applied, because the timeout follows the mean of all rounds, of which 99% are narrow.
At two other trace positions, twice the weak nodes' interval served no more reads, and added 13-14 ms to the write p50. With 400 nodes and without feedback, the aggregators and the weak nodes' interval together raised the reads served from 85.7% to 91.3%.

## Costs

- `storm_local.toml` had a write p50 of 15-32 ms instead of 7-9 ms. We suspected that a round waits for the longest hold among 400 nodes, and restricted both intervals to round trips of 10 ms. We did not confirm that cause.
- On 80 machines, four intervals raised the hot write p50 by 47%.
- Heartbeats could overtake a held append by more than 50 ms, which is the sign of a saturated link. That check needed a margin.
- Among 16 real daemons, one that was 100 ms late was declared slow in two of three runs with the interval and aggregators, and in none of three without.

## Result

[On 400 machines](weak-machines-run.md), the weak nodes' interval on top of the aggregators; ± is one standard error:

| Machines | Reads served, points | Time of a miss | Packets | CPU time of the tunnel |
|---|---|---|---|---|
| All | -0.2 ± 0.2 | 0 ± 3% | -3% | -1% |
| Over 25% stolen | -0.5 ± 1.3 | -4 ± 4% | -18% | -7% |
| Over 45% stolen | +1.5 ± 2.4 | -10 ± 6% | -31% | -13% |

The relayed rounds' interval changed nothing measurable. The resend timeout was on with either interval, so it has no figure of its own. All three were reverted.

**Wrong guess.** The simulator charges every packet alike. On the machines, the aggregators removed as many packets as this interval and gained ten points on the weakest ones. They also removed two thirds of the retransmissions there,
so the number of active connections may matter more than that of packets. We did not test that.
