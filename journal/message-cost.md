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

`storm_local.toml` was slower after these and the concurrent changes to leases, placement and rounds. **The cause is not known.**

| 4 s each; p50 / p99, ms | Write | Daemon cores per node |
|---|---|---|
| Before | 11 / 40, 7 / 25, 7 / 23 | 0.049-0.051 |
| After | 73 / 411, 18 / 149, 155 / 478 | 0.054-0.061 |
| After, without polling | 187 / 512, 27 / 252, 72 / 336 | 0.055-0.061 |
| Fan-out probe | 2.8-3.0 / 6.1-6.6 | 0.023 |

A node sends 628 instead of 568 messages per second, and 400 daemons of 0.06 cores take three quarters of the machine. In another series, one of
three runs had not ended after 60 s. A series that disabled the write interval, the round interval, or the caches and the timer grid gave no result: the
host withheld a quarter of the CPU time, and no run ended within its limit of 25 s.
