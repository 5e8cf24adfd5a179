# The cost of a message

The goals were half the daemon's CPU time under `reference_local.toml`, and batches as fast as Valkey's. **Both are missed.**
[tls-records.md](tls-records.md) and [polling-and-pacing.md](polling-and-pacing.md) have the two changes that met theirs.
Figures are from idle 32-vCPU AMD EPYC guests, in three alternating runs unless stated. The later commit includes unrelated changes.

| `coblob-peers`, Valkey from conda-forge | Before | After | Reference in the later runs |
|---|---|---|---|
| 1,000 misses, ms | 10.2, 7.4, 11.3 | 7.4, 7.7, 8.8 | 2.6, 1.6, 1.5 |
| Asynchronous writes, thousands/s | 133, 118, 111 | 157, 179, 168 | 249, 318, 251 |
| 64 blocking writers on one node, thousands/s | 43, 40, 42 | 42, 36, 42 | 18, 25, 22 |
| Daemon cores under the reference load, without TLS | 0.471, 0.480, 0.479 | 0.473, 0.495, 0.462 | |

## The limit under the reference load

A daemon makes 7,700-8,000 socket writes per second for 8,700 messages. With TLS and before these changes, its TCP sends took about 30% of 0.59
cores, its reads 13% and `epoll_wait` 6%. That is **0.29 cores in system calls, and half of the plain total is 0.24**. A send takes about 23 µs, and no
function of the profile is large, which suggests cold caches after each sleep. Only fewer messages or longer batches can reach the goal; an interval of 1 ms
gives 0.31 cores.

## Changes

| Change | Gain by itself |
|---|---|
| A cache of freed small allocations, since `malloc` was 14% of a busy gateway | Six runs, medians: asynchronous writes 190,000 to 222,000/s; batched misses 111,000 to 132,000/s. The ranges overlap. |
| Lists of free extents by size in front of the arena's B-trees | The same runs: 193,000 to 222,000 writes/s |
| The background thread sends a burst of asynchronous writes | 149, 137, 157 to 168, 182, 145 thousand/s |
| Intrusive lists instead of the B-tree of blocks; prefetches and direct hint owners in the mirror; 255 instead of 256 reads per batch; one timer grid for the progress checks | Not timed alone. The first two address 4% and 5-9% of the gateway's profile. |
| `scripts/build-optimized`: profile-guided and link-time optimization, trained on `training.toml` | Reference load 0.466-0.474 to 0.419-0.430 cores; asynchronous writes 168, 182, 145 to 177, 191, 214 thousand/s |

**Wrong guess:** that the first four would help the reference load too. Together they changed it by nothing measurable. The profile-guided
build is not the default, because it builds twice and needs a running cluster in between. CI does not run it.

## Not kept or not built

| Attempt | Result |
|---|---|
| The heap in huge pages | 0.475 against 0.473 cores, one run |
| Links inside the cached allocations | `operator new` was 7% of the profile, as a chain of cache misses. The cache uses arrays. |
| Forcing delayed acknowledgements with `TCP_QUICKACK`, renewed after each timeout | On 100 sparse connections, 1.69 to 1.47 packets per write with prompt replies and 1.94 to 1.75 with late ones; 1.59 to 1.40 on a dense one-way link. TCP's round-trip estimate rises by 9-25 ms. |
| One message for a batch of fetches | Not built. The frames of a batch already share a socket write, and the codec is about 2% of the gateway's profile. |
| A hash index for replicas | Not built: 8% of a batch of misses and 3% of asynchronous writes, and it must grow in bounded steps |
| Shared-memory rings to the workers | Not built. They leave the wake-ups ([hot-writes.md](hot-writes.md)), and polling removed those of a lone call. |
| io_uring | Not tried: Docker's default seccomp profile refuses it, so it would need a fallback |

A batch of misses is limited by the gateway, which is 77% busy at about 6 µs per key. That time is spread over the cache misses of ten
structures, such as the fetch table, the push gate, the backup replica, the index and the eviction queues, none above 9%. Valkey's client caches nothing.
Asynchronous writes keep the gateway 99% busy at 4.5 µs each, with an equally flat profile.

## Hot writes on 400 local nodes

After these and the concurrent changes to leases, placement and rounds, writes of `storm_local.toml` took 73 / 411, 18 / 149 and 155 / 478 ms
(p50 / p99), against 11 / 40, 7 / 25 and 7 / 23 before. **The cause was the CPU loss in the [capacity score](work-follows-capacity.md).** It counted the
run-queue delay of a single 0.5 s interval. That differs widely between equal daemons on shared cores, so shards kept moving. "Replace a backup that ignores appends, and move no
surplus replica" had meanwhile made it the minimum of ten intervals, and that line alone decides the result.

Temporary environment variables switched each part in one binary, in alternating runs of 4 s. The probe took 3.0 / 6.1-7.2 ms.

| Build | Write p50 / p99, ms | Daemon cores | Messages per node and second | Record changes in 4 s |
|---|---|---|---|---|
| Regressed ("Ask the replica that has answered fastest") | Not ended after 30 s, 121 / 407, 112 / 390 | 0.058-0.061 | 754-835 | 589, 983 |
| The same, CPU loss always 0 | 12.6 / 32, 7.1 / 20, 7.6 / 21 | 0.049-0.052 | 559-562 | 0 |
| Current | 9.3 / 39, 7.5 / 19, 7.7 / 30 | 0.049-0.051 | 560-561 | 0 |
| Current, run-queue delay of one interval | 122 / 445, 11.5 / 185, 17.8 / 212 | 0.051-0.060 | 578-806 | 825, 18, 197 |
| Current, no write interval | 6.4 / 22, 6.4 / 20, 6.6 / 19 | 0.048 | 559 | 0 |

The moves raised the heartbeats from 128 to 174-205 per node and second and the invalidation answers from 85 to 144-167, and added 46-69 confirmation messages.
The run that did not end was waiting for unfinished writes and full replication.

**Wrong guesses.** The read lease adds no heartbeats here: 126-128 per node and second before it, and 126-130 with it. With the current build at 8.7-13.8 / 24-46 ms,
disabling one of these gave 8.8-11.8 / 24-34 ms, in one or two runs each: the round interval, direct rounds, the early heartbeat replies of an ending read lease, the
capacity levels, or the allocation cache with the timer grid and polling. The connection budget was not switched.

**What remains.** `congestion::get_write_interval` costs at least 1.1 ms at p50 and 3% of the daemons' CPU time here, and saves at most 1% of the socket writes. It
takes the run-queue delay in the round trip for a slow network. It stays, because it is meant for networks that are limited by packets, which this workload does not measure.

| Alternating runs of 10 s; p50 / p99, ms (stolen CPU time) | | | |
|---|---|---|---|
| Before all these changes | 11.4 / 37 (7%) | 8.5 / 40 (4%) | 6.8 / 22 (0%) |
| Current | 7.7 / 22 (1%) | 12.2 / 43 (6%) | 8.0 / 32 (1%) |

With 24-30% of the machine idle, the latency follows the stolen time more than the build. Both builds are slower than the 4.7-6.8 / 14-23 ms at 0.042-0.046 cores in
[release-runs.md](release-runs.md). Those runs were on another guest, and that difference has not been attributed.
