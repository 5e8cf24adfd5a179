# Where the main job's time goes

**Question.** At full size, with the quorum and without the recovery mode, what do reads and writes wait for, which machines are last, and
how far is each phase from what those machines can do? One machine cannot answer that: 128 simulated nodes do not show the failure of
400, and the simulator's parameters come from one run of 0.4.0.

**Method.** `tools/many_machines` ran `reference.toml` once, with all 1.5 TB, TLS and the configs of `coblob init`, at the commit "Measure where
the time of a run on many machines goes". The 400 virtual machines had five cores and 20 GiB each. So that the copies fit, each table had
one reader instead of two, and the budgets were 13 GiB of replicas and 4,300 MiB of cache. The hosts withheld 14% of the median machine's CPU
time, 36% at the 90th percentile and 71% of the worst. The network is a tunnel, one thread on each machine. There was no violation, and
7,731,655 keys were read back.

## Before the read lease and the capacity score

| | Load 1.5 TB | Preload the caches | The job, 60 s | Read back |
|---|---|---|---|---|
| Result | 299 s | 102 s | 82.8% of the reads served, **77.7% within 1 µs**; 0.09% of the writes failed | 91 s |
| Limit | 104 s | At most 28 s | 92.1% within 1 µs | At most 27 s |
| Half, 90% and all machines done | 282, 287, 299 s | 29, 40, 102 s | They missed at most 8%, 45% and 99.7% of their reads | 27, 37, 91 s |
| Long tail | 12 s | 62 s | | 54 s |
| Of five cores: daemon | 0.55 | 1.13 | 0.80, and 0.52 for the workers | 0.88 |
| Sending: the tunnel; MB/s | 0.30; 45 | 0.47; 108 | 0.54; 60 | 0.51; 108 |
| The kernel's threads, the probes and the machine's own agents | 0.54 | 0.68 | 0.68 | 0.75 |
| On disk | 0.001 | 0.001 | 0.001 | 0.001 |
| Stolen; idle | 0.76; 2.87 | 0.81; 1.91 | 0.90; 1.57 | 0.79; 2.08 |
| Round trip, p50 / p99 | 7 / 103 ms | 23 / 134 ms | 22 / 378 ms | 22 / 117 ms |
| Waiting for | Staging 39%, backups 29%, append windows 22%, term barriers 9% | Large values 72%, small ones 28% | See below | Large values 71%, small ones 29% |
| The last machines | Waited for other nodes; they lost 33-61% of their CPU time | Lost 58-70% | Lost 54-71% | Lost 60-70% |

The rows of cores are means up to the time at which 90% had finished. No probe measured the tunnel's bandwidth. The limit of the load is three copies,
11.25 GB per machine, at the 108 MB/s that the preload reached, and the limits of the two reading phases are the median machine's time. The limit of the
reads is the mean of `read_floor` on the idle machines, which has no misses.

| Single requests | Typical, p50 | Slowest 1%, p99 | Limit |
|---|---|---|---|
| Read | 371 ns | 48 µs | 92.1% within 1 µs |
| Read of `intermediates`, of which 18% miss | 767 ns | 63 ms | One round trip, 22 / 378 ms |
| Hot write | 1.05 s | 5.3 s | The fan-out probe with the same traffic took 1.2 / 9.6 s, and finished 75% in time. |
| Any write | 104 ms | 4.0 s | The probe took 68 ms / 2.2 s, and finished 98.4% in time. |

**Reads wait for round trips.** Workers spent 49.7% of their time waiting for new keys, and 2.6% for everything else. Six workers wait for each
fetch, 22 ms on average. A worker that falls 100 ms behind skips reads, and that is all of the unserved 17%. Stolen time predicts it:

| Stolen CPU time | Under 5% | 5-15% | 15-30% | 30-50% | Over 50% |
|---|---|---|---|---|---|
| Machines | 50 | 161 | 121 | 51 | 17 |
| Reads served | 96.5% | 92.6% | 82.9% | 58.5% | 21.8% |

**The store's own traffic makes the round trip.** It was 3 ms when the load had nearly stopped. It follows the tunnel's CPU time, which both bytes and
packets raise. A node sent 8,700 messages per second in 6,700 socket writes: 4,010 invalidations and answers, 2,120 appends and replies, 1,220 write
requests and replies, 500 heartbeats and 390 for misses. Our first reading blamed only the packets, until the preload showed the same round trip with few of them.

**Writes wait for weak backups.** The mean write took 320 ms: 34% for backups, 33% for their append windows, 21% for sharers, 9% for term barriers and 3% at
the writer. Several of the owners with the longest queues had lost under 15% of their own CPU time.

**Relief oscillates.** There were 311 slow verdicts on 106 nodes, up to eight on one, and 3,975 record changes in the measured minute. A machine that loses 62%
of its CPU time looks healthy without work, and gets its shards back. Each of the 1,257 backup replacements copies 470 MB, which probably explains most of
the 24 MB/s that nodes sent beyond their messages. At the end 526 shards were under-replicated. The load waited in the same way: the machines were 57% idle,
3.4% of the writes were refused, and each worker waits for its whole batch.

So the next steps are fewer packets and bytes, a lasting relief of weak machines that moves few replicas, and a shorter wait for late sharers.

## With the read lease, capacity levels and fewer packets

**Question.** Do those changes shorten the round trips and end the oscillation on real machines, and what do subscriptions serve? The simulator cannot say:
its recorded delays do not fall when the store sends less, and its shards are tiny.
