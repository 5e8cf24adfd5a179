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

**Method.** This run was **not at full size**, because the machine time allowed no second one: 400 machines with four cores had the full rates, but 500 tables
per node instead of 8,000. They were also calmer than the first 400, with 5%, 18% and 60% of the CPU time stolen. So the earlier code ran on the same machines
afterwards, with the same stolen time. The new code is the commit "Run the sample of the persistence page, and fix two lint errors". Each column is one run, and none had a violation.

| | Earlier code, 25 s | New code, 60 s | New code with subscriptions, 25 s | Limit |
|---|---|---|---|---|
| Reads served | 95.9% | 98.3% | 98.3% | |
| Within 1 µs | 92.3% | **95.2%** | 95.3% | 97.5% |
| Reads not served on half, 90% and all of the machines | 1.0, 10.5, 99% | 0.1, 3.8, 74% | 0, 0.05, 100% | |
| Read, p50 / p99 | 323 ns / 17 µs | 323 ns / 2.1 µs | 343 ns / 1.3 µs | |
| Workers wait for new keys; for all else | 28.9%; 0.6% | 17.3%; 0.2% | 0.3%; 1.4% | |
| Round trip, p50 / p99 | 13.5 / 197 ms | 9.9 / 140 ms | 14.7 / 490 ms | |
| Hot write, p50 / p99 | 0.69 / 2.92 s | 0.43 / 1.31 s | 0.73 / 4.09 s | The probe: 0.77 / 9.6 s |
| Any write, p50 / p99 | 51 ms / 1.74 s | 40 / 587 ms | 66 ms / 1.98 s | The probe: 12 ms / 1.84 s |
| Failed writes | 0.007% | 0.0004% | 0.05% | The probe finished 98.4% in time |
| Waiting writes per node: backups, sharers, append windows, term barriers, the writer | 20, 16, 13, 3.2, 2.5 | 14, 9.6, 1.3, 0.06, 1.1 | 23, 36, 4.8, 0.04, 3.5 | |
| Of four cores: workers, daemon, tunnel, others | 0.57, 0.69, 0.49, 0.77 | 0.61, 0.56, 0.49, 0.80 | 0.63, 0.57, 0.50, 0.82 | |
| On disk, stolen, idle | 0.001, 0.29, 1.19 | 0.001, 0.31, 1.23 | 0.001, 0.35, 1.13 | |
| Messages; socket writes per node and second | 8,220; 6,400 | 8,090; 5,520 | 9,230; 6,350 | The probe: 6,350 sends |
| Record changes in the first 25 s | 1,733 | 821 | 1,673 | |

| New code: half, 90% and all machines done | Seconds | Earlier code | The last machines |
|---|---|---|---|
| Load | 11.5, 13.2, 14.2 | 13.5, 14.5, 16.7 | Two had lost a third of their CPU time, and two waited for others. |
| Preload | 7.4, 8.2, 15.9 | 7.5, 8.3, 18.7 | Lost 45-59% |
| Read back | 5.3, 6.0, 10.2 | Fewer keys | Three lost 46-54%; one had a control thread at 0.47 cores |

The probe is no lower bound on these machines, because its hot writes wait for every machine, and its replicas never leave a weak one.

## What stands in the way

- **The weakest machines.** The median machine now serves 99.9% of its reads. Five of the six worst lost 31-60% of their CPU time, and their control threads still ran for
  0.33-0.40 cores, although they owned few shards or none. Each receives all 1,500 hot refills per second and sends its own 500 writes. They retransmit 100-270 segments per second,
  against a median of 8. With subscriptions two of them retransmitted 800-1,000 and served nothing, and the tail of all writes tripled. We did not trace why those two collapsed.
- **A miss is one round trip,** and the round trip is three times the idle one. The tunnel's CPU time did not fall, at 0.49 cores. About 3,000 messages per node and
  second go to random peers and cannot share a packet, and TCP acknowledges most of them separately ([fewer-packets.md](fewer-packets.md)).
- **Shards still move:** 1,095 handovers and 309 backup replacements in this run. Handovers no longer cost reads, but at full size each replacement copies 470 MB.
- **The load of 1.5 TB** was 2.9 times its limit, and has not been repeated.

## At full size, with planned moves and revoked read leases

**Question.** With all 1.5 TB, where a replica move copies 470 MB, do the move planner and the shorter wait for late sharers hold what the simulator shows, and
what do a pause, a partition and two destroyed machines cost? The simulator's shards are tiny, and no fault has been tried at this size.

**Method.** As in the first run: all 1.5 TB on 400 machines with five cores, the same budgets and one reader for each table, at the commit "Avoid a range that clang-tidy 14 cannot compile".
The hosts withheld 12%, 38% and 65% of the CPU time, about as then. One machine was paused for 10 s at second 92 of the 120, and another cut off for 10 s at second 107. Two were destroyed
only during the read-back, because the faults started later than planned. There was no violation, and 10,530,816 copies were read back. The fan-out probe did not run.

| | Load 1.5 TB | Preload the caches | The job, 120 s | Read back |
|---|---|---|---|---|
| Result; the first run | 185 s; 299 s | 57 s; 102 s | 94.6% served and **90.1% within 1 µs**; 82.8% and 77.7% | 98 s; 91 s |
| Limit | 75 s | At most 23 s | 94.8% within 1 µs | At most 26 s |
| Half, 90% and all machines done | 173, 180, 185 s | 23, 29, 57 s | In the first minute they missed at most 1.5%, 16% and 73% of their reads | 26, 33, 98 s |
| Long tail | 5 s | 28 s | | 65 s |
| Of five cores: daemon | 0.60 | 1.21 | 0.63, and 0.62 for the workers | 0.75 |
| Sending: the tunnel; MB/s | 0.36; 69 | 0.55; 150 | 0.51; 68 | 0.52; 120 |
| On disk | 0.001 | 0.001 | 0.001 | 0.001 |
| Stolen; idle | 0.71; 2.73 | 0.63; 1.81 | 0.81; 1.72 | 0.80; 2.12 |
| Waiting for | Staging 75%, backups 20%, append windows 4% | Large values 72%, small ones 28% | New keys 24% of the workers' time, large values 2.1%, all else 0.2% | Large values 67%, small ones 33% |
| The last machines | Waited for others; they lost 11-33% | Lost 52-63% | Lost 39-65%, except two with 5% | Lost 42-69% |

The limit of the load is 11.25 GB per machine at the 150 MB/s of the preload.

| | This run | The first run |
|---|---|---|
| Hot write, p50 / p99 | 0.47 / 1.41 s | 1.05 / 5.3 s |
| Any write, p50 / p99 | 55 / 789 ms | 104 ms / 4.0 s |
| Failed writes | 0.005%, and 7 of 17.8 million on the machines without a fault | 0.09% |
| Waiting writes per node: backups, sharers, append windows, the writer | 20, 12, 2.3, 1.4 | |
| Record changes per minute | 4,243, then 3,080 | 3,975 |

**What stands in the way**

- **The first read of a new key** still costs a round trip, and a quarter of the workers' time. No store can predict its reader in this workload ([prefetch.md](prefetch.md)).
- **Moves.** The planner halved the record changes in the simulator, but not here. Nodes sent twice the bytes of their messages, and 260 shards were incomplete at the end.
  [full-size-moves.md](full-size-moves.md) has the causes.
- **The longest write** of each second took 1.5 to 8.6 s on the machines without a fault, before and during the faults. So this run cannot show the stall that a fault causes.
