# The release candidate on 400 machines

## The question

Since the [run at full size](full-size-moves.md), a slow member of a large shard is awaited, kept replicas take newer values, and a third member can join without memory.
No run has destroyed storage machines while the load was measured. Does the release candidate keep serving, and keep every key, through a pause, a partition and two destroyed machines?
One machine cannot show that, because the late hosts and the repair traffic of 400 machines interact.

## The run

400 machines with four cores and 16 GiB ran the commit "State the question of the release candidate's run", with TLS. The machine time did not allow the full size, so each node had 2,000 tables instead of 8,000,
about 0.4 TB in all. The rates and the two readers per table were those of `reference.toml`. The budgets were 6 GiB of replicas and 4,300 MiB of cache, in a total of 12 GiB.
In the 75 s, one machine was paused from second 28 to 35, one was cut off from about 39 to 50, and two were destroyed between 53 and 61.

| Measure | Result |
|---|---|
| Violations | 0, in 2.83 billion checked reads and 6,026,414 blobs read back |
| Stolen CPU time: median, 90th percentile, worst | 10%, 35%, 68% |
| Reads served | 94.9% |
| Reads within 1 µs; `read_floor`, mean of the machines | 90.53%; 94.7% |
| Hot write p50 / p99; all writes | 0.46 / 1.49 s; 51 / 948 ms |
| Failed writes | 3,270 of 11.2 million; 1,290 on machines without a fault |
| Longest write | 10.6 s |
| Record changes | 5,726: 1,295 backup replacements, 2,256 handovers and 12 takeovers among them |

| Where the time went | |
|---|---|
| Workers waiting: new keys; no lease; large values; dropped copies; revalidation | 23.0%; 0.25%; 0.21%; 0.11%; 0.04% |
| Of four cores: daemon; workers; tunnel; stolen; idle | 0.57; 0.55; 0.46; 0.59; 1.16 |
| Waiting writes per node: replication; invalidation; owner's queue; writer's queue | 21; 13; 5; 2 |
| Messages per node and second; of those invalidations and their answers | 8,430; 4,170 |

**The answer is yes for the data, and the main number did not move.** It is 4.2 points under the floor, against 4.7 at full size, on other hosts.

- The first 13 s were the worst: 86.9% within 1 µs, and 1,160 failed writes before any fault. The pause and the partition added 73 failures, and the 2,000 others followed the destruction.
  We did not trace the early ones. About 90 nodes were weak then, against 55 to 70 later.
- Waiting for a slow member did not reduce the record changes, as the simulator had predicted. The nodes copied 134 GB by second 70.
- About 700 of 3,200 shards lacked a complete third replica at second 10, 150 at second 50, and 15 at 35 s after the load. That is the price of removing slow members at once.
- The coordinator's archive was not fetched, so the figures are from its printed report and from 398 nodes' recordings. The fan-out probe and the subscribed load did not run.

**What stands in the way.** A worker that waits a round trip for a new key issues no other read meanwhile, and that is 23% of all worker time, against 0.6% for all other waits. Subscriptions remove that wait.
A fifth of the hits on `tables` and `intermediates` miss 1 µs on these hosts, where an ideal hit misses it in 5% of the reads. We have no fix for either with the plain load.

## Against earlier releases

An idle 32-core machine ran `reference_local.toml` for 10 s and `faults/pause.toml` for 15 s, each after 2 s of warm-up. Each pair of columns alternated three times. No run had a violation.

| | cc2063b | 0.5.0 | 9a61efc | 0.5.0 |
|---|---|---|---|---|
| Reads within 1 µs, % | 98.91, 99.20, 99.08 | 99.10, 99.33, 99.13 | 95.19, 95.55, 95.99 | 98.99, 98.77, 99.25 |
| Write p50, ms | 1.16, 1.11, 1.13 | 1.11, 1.08, 1.05 | 1.13, 1.03, 1.06 | 1.20, 1.21, 1.08 |
| Write p99, ms | 3.41, 3.15, 3.24 | 2.65, 2.62, 2.56 | 22.3, 2.29, 3.15 | 2.88, 2.92, 2.82 |
| Daemon cores | 0.463, 0.455, 0.459 | 0.460, 0.454, 0.447 | 0.641, 0.563, 0.561 | 0.472, 0.476, 0.439 |
| Stall under a pause, s | 0.81, 0.81, 0.92 | 0.91, 0.95, 0.94 | 1.47, 1.35, 1.43 | 0.93, **7.94**, 0.93 |
| Seconds that the cores waited for the host | 1.2, 0.7, 0.8 | 1.6, 0.6, 0.7 | 3.5, 2.5, 1.3 | 6.3, **163**, 0.9 |

The run with 7.94 s also failed 91 writes. We attribute it to the host, but have no log that proves that.

## Bugs of the last checks

- **Events out of order.** Seed 21035 delivered two events of one key in the wrong order. A refused directory transfer opened the term barrier without sending the replies that waited there,
  so a write that committed before the next timer passed them. Every other way to open it sent them. The same seed passed on an earlier build.
- **A thousand blocked Python threads starved the process.** Each took the GIL every 50 ms to check for signals, although only the main thread runs handlers. `test_worker_exit.py` failed
  15 of 24 times on busy cores. Starting 1,536 such threads took over 14 s, and now takes under 2 s.
- **The fuzzers used the default encoding version,** so they never generated durable writes, expiry times or policies, and one harness failed on any reply to a listing.
  A longer run found that a parent's lease deadline near the end of the clock's range overflowed in its child.
