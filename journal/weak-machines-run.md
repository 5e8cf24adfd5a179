# Relieving weak machines, on real ones

## The questions

1. Does a weak machine's round trip follow its own traffic? The simulator only assumes that, and the gain of a longer write interval, of aggregators and of paced batches depends on it. One machine
   has no stolen CPU time and no tunnel. 80 machines have about ten weak ones, which is enough to choose the settings.
2. What does each change gain with all 1.5 TB on 400 machines, where a node has 399 peers and a move copies 470 MB, and where does the time go then?

Six machines rehearse the scripts first.

## Method

A build that was not committed switched each change by one bit, which all machines derived from the wall clock every 6 s. Reads count from the third second of a period, and writes if they were due in its first four.
A change's *own effect* is its coefficient in a least-squares fit over all periods, with a constant for each machine and terms for the stolen CPU time; ± is one standard error.
Both runs had TLS and the configs of `coblob init`. Neither had a fault, a violation or a failed write during the measurement.

**The baseline is that build with all bits off, not 0.5.0.** It includes the changes that cannot alternate: the moves, the queues of large writes, the hot zone, and all fixes since 0.5.0.

## 80 machines

Four cores, 500 tables per node, 180 s, at the commit "Count the compactor's copy, the workers and inherited views". The hosts withheld 6%, 21% and 44% of the CPU time of the median, the 90th-percentile and the worst machine.
99.8% of the reads were served, and 95.35% within 1 µs, against 94.8% for `read_floor`. So only the machines with over 25% stolen say anything about reads.

| Own effect | Packets there | Time of a miss there | Hot write p50 | Decision |
|---|---|---|---|---|
| Four write intervals for weak nodes and relayed rounds | -18% | -11 ± 5% | **+47%** | Split, and shortened |
| Aggregators, with that | -26% | -8 ± 5% | -14% | On to 400 machines |
| Batches 1.5 ms apart | -4% | -2 ± 4% | -6% | On to 400 machines: the daemons needed 16% less CPU time |
| Batches 0.5 ms apart; CUBIC instead of BBR; a least retransmission timeout of 200 ms | No gain | No gain | No gain | Dropped |

**A host's delay does follow its traffic, but less than the simulator assumes:** a quarter fewer packets shortened a miss by under a tenth, where its model gives an eighth. Bytes weigh as much in the tunnel.

## 400 machines with 1.5 TB

Five cores and 20 GiB each, 270 s, at the commit "Stage no large value while a backup is behind the log", with the limit on the stages of a full backup. As in [the last such run](where-the-time-goes.md), each table had one reader
instead of two, because two would need six cores' memory on each machine, and the budgets were 13 GiB of replicas and 4,300 MiB of cache. The hosts withheld 8%, 22% and 55% of the CPU time, **less than the 12%, 38% and 65% of that run**, so
the two runs' figures show no gain by themselves. 10.6 billion reads were checked, and 17.7 million blobs read back.

| | Baseline, 11 periods | All changes but pacing, 12 periods | Target | The whole run | 0.5.0, on other hosts |
|---|---|---|---|---|---|
| Stolen CPU time, mean | 11.2% | 10.6% | | 11.0% | 16% |
| Reads served | 97.9% | **98.6%** | 97% | 98.4% | 94.6% |
| The worst and the best period | 96.5, 99.1% | 97.2, 99.6% | | | |
| Within 1 µs | 92.5% | **94.1%** | | 93.5% | 90.1% |
| Points below `read_floor`, 94.2% | 1.7 | **0.15** | At most 2 | 0.8 | 4.7 |
| Hot write, p50 / p99 | 333 / 1,131 ms | 257 / 960 ms: **0.85, missed** | p99 at most 0.7 | 281 / 1,020 ms | 470 / 1,410 ms |
| Other writes, p50 / p99 | 31 / 411 ms | 35 / 369 ms: 1.13 | p50 at most 1.4 | All writes: 34 / 449 ms | 55 / 789 ms |
| Failed writes | 0 | 0 | Under 0.001% | 0 of 40.5 million | 0.005%, with faults |

`read_floor` ran on the idle machines before the load, and its mean includes the weak machines, whose reads the store partly skips. It is a reference, not a strict bound.

| Own effect | Reads served, points | The same with over 25% stolen | Within 1 µs, points | Packets; on those machines | Hot write p50; p99, ± 10% | Other writes' p50, ± 3.5% |
|---|---|---|---|---|---|---|
| Aggregators | **+0.36 ± 0.15** | +3.3 ± 0.9 | +0.30 ± 0.16 | -2%; -24% | -27%; -12% | +13% |
| A weak node hedges fewer misses | **+0.38 ± 0.14** | +3.2 ± 1.0 | +0.36 ± 0.17 | -1%; -4% | -9%; -7% | +1% |
| Batches 1.5 ms apart | **+0.34 ± 0.12** | +2.3 ± 0.9 | +0.36 ± 0.15 | -10%; -10% | -15%; -7% | +4% |
| The mirror's address beside the C library | -0.21 ± 0.15 | -1.0 ± 1.0 | **+0.73 ± 0.17** | +1%; 0% | +19%; 0% | +2% |
| A rate limit that allows for stolen time | -0.02 ± 0.14 | +0.3 ± 0.9 | -0.03 ± 0.15 | -1%; +2% | -10%; -6% | -1% |
| A long write interval for weak nodes | -0.02 ± 0.15 | -0.2 ± 1.0 | -0.06 ± 0.18 | -3%; -15% | +14%; -9% | +2% |
| The same for relayed rounds | +0.05 ± 0.13 | +0.6 ± 0.8 | +0.16 ± 0.17 | 0%; -2% | -7%; +8% | -1% |
| Delayed acknowledgements on idle connections | -0.06 ± 0.13 | -0.9 ± 0.8 | -0.17 ± 0.16 | -6%; -3% | +4%; +16% | -3% |
| One burst for the deferrable frames of all peers | +0.14 ± 0.11 | +0.5 ± 0.7 | +0.07 ± 0.16 | -1%; +1% | +11%; +2% | +4% |

With 54 coefficients, two or three are two standard errors from zero by chance. The mirror's address cannot change a write, so its +19% shows the noise of the hot writes.

**Wrong guess:** that the long write interval would give most of the gain, as in the simulator. It removed a seventh of a weak machine's packets, and served no more reads.

### Where the time went

| | Load 1.5 TB | Preload the caches | The job, 270 s | Read back |
|---|---|---|---|---|
| Result; 0.5.0 | **108 s**; 185 s | 62 s; 57 s | 93.5% within 1 µs; 90.1% | 62 s; 98 s, with two destroyed machines |
| Limit | 72 s | At most 21 s | 94.2% | At most 26 s |
| Half, 90% and all machines done | 101, 103, 108 s | 21, 27, 62 s | They missed at most 0.2%, 4.2% and 32% of their reads | 26, 31, 62 s |
| Long tail | 5 s | 34 s | | 31 s |
| Of five cores: daemon | 0.98 | 1.19 | 0.55, and 0.66 for the workers | 0.85 |
| Sending: the tunnel; MB/s | 0.49; 118 | 0.55; 157 | 0.48; 46 | 0.59; 130 |
| The machine's own agents and kernel threads | 0.77 | 0.77 | At least 0.56 | 0.82 |
| On disk | 0.04 | 0.01 | 0.02 | 0.01 |
| Stolen; idle | 0.55; 2.07 | 0.39; 1.96 | 0.55; 1.99 | 0.42; 2.13 |
| Waiting for | Staging 45%, the owner's queue 41%, backups 14% | Large values 72%, small ones 28% | New keys 12.6% of the workers' time, leases 0.13%, all else 0.09% | Large values 57%, small ones 43% |
| The last machines | Lost 36-41% of their CPU time | Lost 54-62% | Lost 33-55% | Lost 54-59% |

The rows of cores are means up to the time at which 90% had finished. The limit of the load is 11.25 GB per machine at the 157 MB/s of the preload, and those of the two reading phases are the median machine's time.

| Single requests | p50 | p99 | Limit |
|---|---|---|---|
| Read | 371 ns | 2.4 µs | 94.2% within 1 µs |
| Read of `intermediates`, of which 11% miss | 751 ns | 19 ms | One round trip; the idle one is 2 ms |
| Hot write | 281 ms | 1.02 s | The slowest of 400 machines must answer |
| Any write | 34 ms | 449 ms | The writer, the owner and two backups |

| Stolen CPU time, with all changes but pacing | Under 10% | 10-25% | 25-45% | Over 45% |
|---|---|---|---|---|
| Share of the machines' time | 66% | 22% | 8% | 4% |
| Reads served; baseline | 99.8; 99.8% | 99.2; 99.1% | 94.8; 92.4% | 82.7; 71.0% |
| Mean time of a miss on the median machine, ms; baseline | 4.8; 5.3 | 6.6; 7.1 | 9.2; 11.4 | 16; 24 |
| MB/s received; sent | 48; 55 | 46; 40 | 41; 18 | 30; 8 |

Per node and second, the job sent 8,350 messages in 6,340 socket writes, and 11 writes waited for backups and 8.5 for sharers. A mean of 150 of the 3,200 shards lacked a complete third replica, and at most 260.
There were 10,878 record changes, among them 5,801 handovers and 1,379 backup replacements. One read of a weight timed out, and the longest write took 9.3 s. The load retried about 15,000 writes that had failed with `resource_exhausted`.

### What stands in the way

- **Hot write p99, 0.85 of the baseline against a target of 0.7.** Of 346 logged hot writes above 1 s, 344 waited for a single sharer. In the 14 largest episodes that machine lost 50-75% of its CPU time.
  A write must await its answer or the end of its read lease, and an earlier revocation costs that machine's reads ([weak-node-aggregators.md](weak-node-aggregators.md)).
- **The unserved 1.4% of the reads** are on the 12% of the machines that lose over a quarter of their CPU time. They still receive 30 to 41 MB/s ([packet-floor.md](packet-floor.md)).
- **`tables`:** 22% of its reads exceed 1 µs. [Hugetlb pages](hugetlb-mirror.md) removed about 40% of the slow cold reads in the probe, so that mirror is not built.

The four changes without a gain are reverted. Pacing applies only to [starved nodes](polling-and-pacing.md#on-real-machines).

## The final code against 0.5.0

**Question.** The 400 machines ran neither 0.5.0 nor the final code. Is that code better than 0.5.0 on the same real machines? 100 machines have enough weak ones, and allow three alternating runs of each.

**Method.** The commit "Document the speed work, the fixes and the open bugs" and 80d0a3b4 each started a new cluster three times, on machines with four cores: 500 tables per node, 6 s of warm-up and 30 s. No run had a violation or a failed write.

| In the order of the runs | 0.5.0 | New | New | 0.5.0 | 0.5.0 | New |
|---|---|---|---|---|---|---|
| Stolen CPU time, mean | 11.7% | 13.2% | 15.0% | 11.5% | 7.2% | 13.5% |
| Reads served, % | 99.24 | 99.07 | 98.86 | 98.79 | 99.48 | 98.19 |
| Within 1 µs, % | 94.53 | 95.63 | 95.35 | 94.70 | 95.27 | 94.89 |
| Above `read_floor`, points | -0.77 | +0.56 | +1.22 | -0.48 | +0.57 | +0.53 |
| Hot write, p50 / p99, ms | 105 / 432 | 106 / 474 | 122 / 357 | 116 / 449 | 84 / 352 | 138 / 847 |
| Any write, p50 / p99, ms | 34 / 224 | 39 / 277 | 45 / 256 | 30 / 256 | 24 / 203 | 40 / 491 |

| Reads served, by the stolen CPU time of a machine in 6 s | Under 10% | 10-25% | 25-45% | 45-60% | Over 60% |
|---|---|---|---|---|---|
| 0.5.0; samples | 99.9%; 844 | 99.8%; 211 | 97.1%; 90 | 88.7%; 48 | 74.8%; 7 |
| New; samples | 100.0%; 696 | 99.5%; 267 | 97.3%; 151 | 92.0%; 68 | 76.6%; 18 |

**The main number is 0.5 points higher, and the rest is no better.** The new code served 0.5 points fewer reads, its hot p99 was 1.36 times as long and its write p50 1.41 times, as ratios of the means.
Each of its runs lost more CPU time than each run of 0.5.0. That may be chance, at one in twenty, or an effect of the code: the mean was no higher with the changes on the 400 machines. At equal stolen time, only machines above 45% gain.
So these runs confirm the gain of the hits, and not that of the writes.

## On one machine

An idle 32-core machine alternated 80d0a3b4 and the commit "Record the second fault run with aggregators" three times. No run had a violation. The host delayed the second and third run of the new code, by 9 and 6 CPU seconds against 1 to 3.

| | 0.5.0 | New |
|---|---|---|
| `reference_local.toml`, 10 s: within 1 µs, % | 99.36, 99.09, 99.08 | 99.41, 98.95, 99.21 |
| Its write p50; p99, ms | 1.05, 1.10, 1.11; 2.4, 2.6, 2.7 | 1.08, 1.18, 1.20; 2.6, 3.3, 2.9 |
| Its daemon cores | 0.444, 0.454, 0.457 | 0.457, 0.473, 0.474 |
| `storm_local.toml`, 8 s: write p50; p99, ms | 5.5, 5.7, 6.0; 18, 18, 20 | **6.5, 7.7, 8.1; 22, 31, 36** |
| `faults/pause.toml`, 15 s: longest stall, ms | 957, 885, 939 | 950, 955, 915 |
| Lone put of 512 B, p50, µs | 186, 187, 194 | 188, 201, 199 |
| Lone miss of 512 B, p50, µs | 92, 87, 91 | 95, 88, 90 |
| Asynchronous puts, thousands/s | 346, 318, 290 | 300, 325, 314 |
| Batched misses, thousands/s | 223, 219, 186 | 216, 183, 213 |
| Lone put of 1 MiB; 64 MiB, p50, ms | 2.07, 1.85, 1.90; 40, 39, 39 | 2.05, 1.99, 2.09; **41, 42, 41** |

With the long write interval, the storm's p50 had been 15 to 32 ms. [One cause](storm-after-0.6.0-fixes.md) of its remaining difference is fixed.
