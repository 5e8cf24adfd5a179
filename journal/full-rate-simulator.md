# The simulated load omitted most writes

**Problem.** `coblob_simulator load` simulated 2% of the writes of `reference.toml`, and charged the others only to its CPU and loss models. It
could not show a change that saves packets. It also wrote `curves` with a Zipf distribution, where the workload is uniform, had no deletes and no
write interval, and let a backfill take no time.

**Decision.** The default now has all of these. `FrameOutput` models the transport's write interval, and `TrafficMeter` counts what it sends.

| Per node and second, 400 nodes, release 0.5.0 | Messages | Socket writes |
|---|---|---|
| Machines | 8,430 | About 5,520 |
| A prototype of this model, with half of the recorded delays | 8,459 | 5,681 |

Two factors are fitted to that one run, not derived: the busy trace's delays are halved, and the write interval uses twice the simulated round
trip, whose median is about 5 ms where the machines had 10 ms. `--delay-feedback` is an assumption that no machine has confirmed, so it is off.

**Results** with 400 nodes and the defaults, for seconds 5 to 10, one run each. The machines served 94.6% of the reads with release 0.5.0, so the model is more pessimistic.

| Commit | Reads served | Worker time without a lease | Hot write p50 / p99 |
|---|---|---|---|
| af1b5674 | 81.3% | Most of the 14.1% for cached keys | |
| af1b5674, `--shard-megabytes 0` | 70.9% | 22.2% | 0.55 / 2.8 s |
| 5710ff16 | 90.8%; floor 93.8% | 0.6% | 0.61 / 1.4 s |

In the second row, all nodes lacked the lease of a few shards from second 4.0, which is L after the start of the trace, to 6.2. Their workers then blocked on those shards. Why no owner
renewed it was not traced. So compare several start slots: one such event outweighs any change that saves packets.

**Cost.** A simulated second of 128 nodes takes about 15 s, so the default run is 15 s instead of 70 s. With 400 nodes it took 19 minutes and 4.6 GB. The profile is flat: the scheduler has 5%, and no
other function over 2.2%. One run each of 5 s on 128 nodes, with equal results:

| Allocator | Time |
|---|---|
| glibc | 85 s |
| glibc with `glibc.malloc.hugetlb=1` | 69 s |
| jemalloc with huge pages | 80 s |

**Seeds.** Their round trips are mostly below the 6 ms at which the transport starts to hold frames, so they draw a factor of 0, 1, 10 or 100 for it.

**Tests.** `traffic_test.cpp`.
