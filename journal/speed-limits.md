# The limits of writes, misses and repair

Nine rows had a target against a floor or a peer. This entry gives each its present ratio, its roofline, what was tried and what limits it.
Three are met, two are met in part, and four are missed.

| Ratio within a run | 0.4.0 | Target | Now | |
|---|---|---|---|---|
| [Reads above 1 µs](#reads-above-1-µs), to `read_floor` | 1.3-2.5 | 1.1 | 1.7-3.4 | Missed |
| [Daemon cores](#daemon-cpu-time-and-socket-writes); socket writes | 0.46 | Half; 30% fewer | 0.45-0.49; as many | Missed |
| [Write p99 on 400 local nodes](#hot-writes-on-400-local-nodes), to the fan-out probe | 3 | 1.5 | 3.9 at best | Missed |
| [Refill](#refill), GB/s: 1 MiB; 4 KiB; write p99 during it, to before | 0.26 | 2; 2; 2 | 2.1-2.4; 0.6; 3-6 | Only the first is met |
| [Lone miss; write](#lone-miss-and-write), to bare sockets | 2.2; 2.0 | 1.3 | 0.6-0.7; 0.9-1.1 | Met |
| [`put` of 64 MiB](#put-of-64-mib); with TLS, to a plain chain | 2.0; 4.1 | 1.3; 2 | 1.0-1.4; 1.3-1.7 | Met, but not in every run |
| [1,000 misses](#get_many-of-1000-misses), to Valkey's time | 3.9 | 1 | 1.9-4.0 | Missed |
| 64 writers; [asynchronous writes](#asynchronous-writes), to Valkey's rate | 0.9; 0.4 | 2; 1 | 2.3-2.6; 0.70-0.84 | The second is missed |
| [Restart from a saved file](#restart-from-a-saved-file), to `dd` | 4 | 2 | 0.6-1.8 | Met |

The ratios are from this and the linked entries, on idle guests except for the restart. The column of 0.4.0 is partly from other machines. Measurements that are new in this entry ran on
four cores of a guest with a load average of 50 to 170, unless they say *idle*.

## Reads above 1 µs

- **Roofline.** `read_floor` has 0.9-2.1% slow reads, with all values in 512 MiB. A node spreads its values over 14 GB, and a read that only loads a hinted
  address, without key, lease or pin, [keeps two thirds](inline-hit.md#what-remains) of coblob's slow reads. So no lookup could do much better than 1.1 to 2.3 times the floor.
- **Tried.** [Copies of hot values](hot-placement.md) took the slow reads from 20.3% to 7.3% within one run. The [inline hit](inline-hit.md) and
  [huge pages during a load](huge-pages.md) were kept. A pin without a fence would remove 2-4% of the slow reads, and a smaller or closer index none.
- **Limit.** The nested page walk and the cache miss of the value itself, mostly for the tenth of the reads whose values are too many to copy.

## Daemon CPU time and socket writes

- **Roofline.** The fan-out probe, which only sends the same writes, [takes 0.20-0.24 cores](batched-operations.md#what-still-limits-each-row). That is the whole target.
  30% fewer socket writes need a mean wait of 0.7 ms at each of the six to eight hops of a write that takes 1.2 ms.
- **Tried.** [Own TLS records](tls-records.md): 12% less with TLS. [A profile-guided build](message-cost.md#changes): 10% less, and optional.
  [Pacing](polling-and-pacing.md#pacing) by 1 ms: 35% less and 26% fewer writes, for four times the latency, and optional. [io_uring](batched-operations.md#not-built), a heap in huge pages and all changes for batches: nothing.
- **Limit.** Wake-ups. A new profile of five nodes has 49% in the kernel. In user space, `memmove` has 2%, the arena's B-trees 3.3%, and no other function over 1.2%.
  The changes below gave 0.277, 0.329 and 0.271 cores against 0.395, 0.270 and 0.293, which resolves nothing. The 16 nodes on an idle guest take 0.480, 0.468 and 0.492 cores, as before.

## Hot writes on 400 local nodes

- **Roofline.** The probe takes 3.0 / 6.1 ms at 0.023-0.029 cores per node, a third of the machine.
- **Tried.** [Fewer hops](hot-write-hops.md), [tuning](storm-tuning.md), [merged rounds](fewer-packets.md), which saved nothing, and
  [no write interval](message-cost.md#hot-writes-on-400-local-nodes), which saved 1.1 ms at p50.
- **Limit.** At 0.051-0.056 cores each, the daemons fill two thirds of the machine, so the p99 is the queue for the cores. It needs half the CPU time per
  wake-up, of which [55% is the kernel's](hot-writes.md).

## Refill

- **Roofline.** One loopback stream carries 4.2 GB/s. Values of 4 KiB travel in pages, so 2 GB/s leaves each control thread 2 µs per blob. On the joiner, the socket takes up to
  1 µs of that and the copy 0.2 µs. It takes 6.4-7.4 µs now. Twice the usual write p99 leaves 0.7 ms for six hops, or about 18 such blobs in front of each.
- **Tried.** [The rate limit](refill.md) of 4 GiB/s gave 2.6-3.0 times the rate for 4 KiB, and no other p99. The smaller pages had not been timed alone:

  | `time_refill.py --value-sizes 4096 --mebibytes 1024` | GB/s | Miss p99, ms | Write p99, ms |
  |---|---|---|---|
  | Pages of 256 KiB | 0.83, 0.50, 0.63 | 1.9, 3.3, 3.7 | 5.5, 7.3, 9.4 |
  | Pages by the round trip (kept) | 0.52, 0.47, 0.63 | 3.1, 1.4, 2.2 | 5.3, 3.4, 3.7 |

  Without a refill, the write p99 was 0.6-0.9 ms, but 3.7 ms in the first run of the second row.
- **Limit.** The control threads copy and index each small blob, and calls wait behind the pages in flight. Rate and p99 therefore trade against each other. Both targets need
  pages that other threads transfer and copy, which was not built. We did not trace the p99 with values of 1 MiB, which other threads do transfer.

## Lone miss and write

- **Roofline.** Bare blocking sockets take 154-168 and 182-207 µs. They sleep at each hop, so a call that polls can be faster.
- **Tried.** [Polling while a reply is due](polling-and-pacing.md#polling): 176 to 96 µs, and 347 to 204 µs.
- **Limit.** The wake-ups of the owner and of the backups.

## `put` of 64 MiB

- **Roofline.** A bare chain of three hops takes 37-48 ms.
- **Tried.** [Huge pages for staging](large-value-staging.md#page-allocation), [Reno on loopback](transport.md) and [own TLS records](tls-records.md).
- **Limit.** Two copies precede the transfer, and TLS has one thread per transfer. It needs free cores: on four busy ones, the ratios were 1.4 and 3.6.

## `get_many` of 1,000 misses

- **Roofline.** Valkey takes 1.6-2.6 µs per key, and keeps no copy. The caller's node writes about a dozen cold cache lines per key, which is 2.8-5.3 µs unless they overlap.
- **Tried.** [Hash indexes, a larger window and prefetches](batched-operations.md#changes), and the [changes below](#a-further-pass-over-the-batches): 18-25% less CPU time.
  The ratio to Valkey on four busy cores did not follow: 0.24, 0.25 and 0.29 before, and 0.25, 0.28 and 0.25 after.
- **Limit.** One thread does all that for each key. The mirror's index takes 13% of it, with its growth; the kernel 16%; and searches of the node's own replicas 9%.

## Asynchronous writes

- **Roofline.** Valkey's primary takes 2.8-3.7 µs per write. The caller's node is the gateway of every write, the owner of a fifth and a backup of two fifths. It makes 13 allocations
  and handles a worker's request, its reply and over two peer messages per write, in 4.0-4.5 µs.
- **Tried.** [The codec, hash indexes, sends on other threads](batched-operations.md#changes), and the changes below: 6-8% less CPU time for rewrites, and 3% for new keys.
- **Limit.** The instructions of that one thread. Under Callgrind, no function has over 3% of them. What helps such a profile is the
  [profile-guided build](message-cost.md#changes), which gained 5-48%.

## Restart from a saved file

- **Roofline.** `dd iflag=direct` of the same file.
- **Tried.** [Loading the values on several threads](persistence.md): 0.60-1.73 times `dd` for 1 MiB, and 1.38-1.75 for 4,000 bytes.
- **Limit.** One thread parses the records and computes the checksum.

## A further pass over the batches

Whole runs of `coblob-peers` differ by more than any of these changes. `compare_builds` therefore starts a cluster for each build, and lets them take turns every 4,000 keys. It
reports the median ratio of 50 turns. Two copies of one binary differed by up to 5%. The figures are the CPU time of the control thread on the caller's node, in three runs.

| Each row adds a change; ratio to the first row | Misses | Rewrites |
|---|---|---|
| Before, µs per key | 9.0, 8.6, 9.2 | 7.9, 8.3, 8.4 |
| The last prefetch step compares no key, and prefetches the key, the reference counts and the cache entries | 0.93, 0.92, 0.90 | 1.01, 0.96, 0.97 |
| A fetch holds its first read inline, and prefetches its callback | 0.86, 0.85, 0.83 | 0.97, 1.01, 1.00 |
| The allocation cache keeps 4,096 blocks and 512 KiB per size, instead of 1,024 and 256 KiB | 0.84, 0.80, 0.79 | 0.99, 1.02, 0.99 |
| The eviction queues use their ends without a search | 0.74, 0.76, 0.72 | 1.01, 1.00, 0.99 |

| Second series; ratio to the last row above | Misses | Rewrites |
|---|---|---|
| `prefetch_address`, which GCC cannot delete | 1.03, 0.99, 1.01 | 1.01, 1.01, 0.99 |
| The commit and the reply of a write prefetch what they release | 1.02, 1.00, 0.96 | 0.96, 0.97, 0.99 |
| An allocation prefetches the next free extent of its size | 0.99, 1.01, 0.97 | 0.93, 0.95, 0.99 |
| The allocation cache has 256 KiB per size again, to save memory | 1.07, 1.03, 1.05 | 0.97, 0.92, 0.97 |
| **All of them, in a third series, to the code before** | **0.82, 0.75, 0.80** | **0.94, 0.93, 0.92** |

- **GCC 12 had deleted every prefetch of the hash indexes.** It takes a function that only reads and prefetches for a pure one. So the groups of [batched-operations.md](batched-operations.md#changes) presumably had
  their gain from the mirror's prefetches and from searching early. We found it when a new prefetch changed nothing, and `objdump` did not show it. The first change had restored most of them by accident.
  `prefetch_address` has no gain by itself, but the prefetch of an extent exists only with it.
- The two prefetches for writes are each within the noise. Only their sum is outside it.
- An inline `NodeSet::contains`, 3% of a write's instructions, changed no time by more than the noise in four runs, and was reverted.
- A heap in huge pages (`glibc.malloc.hugetlb=1`) gave 0.92 and 0.94 in one run. It was not pursued: the heap trimmer returns single pages, and a new huge page can [take 9.5 ms](huge-pages.md).
- An idle daemon executes 5.77-5.79 million instructions per second, and 5.73-5.86 before. Its CPU time was 1.4-2.3% of a core against 1.3-2.4%, higher in five of seven pairs.
- On 16 simulated nodes, both traces gave the same report as before, to the last digit.

On an *idle* 32-core guest, `coblob-peers --seconds 0.5 miss-batch async-write` alternated between 1139511d and db2a2035, which also has unrelated changes. Each ratio is the median
of the ratios within its run. Valkey's own time for the misses varied from 1.6 to 2.9 ms, so the two best ratios for misses overstate the gain.

| | Before | After |
|---|---|---|
| 1,000 misses, ms | 8.0, 7.7, 5.6 | 6.6, 5.3, 4.6 |
| Valkey's time, to coblob's | 0.23, 0.33, 0.31 | 0.25, 0.43, 0.54 |
| Asynchronous writes, thousands/s | 196, 193, 200 | 223, 248, 236 |
| To Valkey's rate | 0.66, 0.77, 0.62 | 0.70, 0.78, 0.84 |
| Thousands per CPU-second of the daemons; Valkey has 134-162 | 70, 76, 73 | 78, 87, 82 |

Two earlier changes had overlapping ranges. The same probe gives the CPU time without each, as a ratio:

| Without | Misses | Rewrites |
|---|---|---|
| The allocation cache | 1.36, 1.38, 1.40 | 1.18, 1.20, 1.24 |
| The lists of free extents, and so their prefetch | 1.01, 1.04, 0.98 | 1.06, 1.11, 1.07 |

**Still without a gain of their own:** the compiler flags of [batched-operations.md](batched-operations.md#changes), which showed none; the four small changes in one row of
[message-cost.md](message-cost.md#changes); the [copies of new small values](hot-placement.md#options); and the [help with huge pages](huge-pages.md). They were timed only together with others.

## The same calls from C, Python and asyncio

`client_benchmark` and `time_round_trips.py` alternated three times, and the puts of 64 MiB ran apart. C has means and rewrites its keys; Python has medians and writes each key once.
[batched-operations.md](batched-operations.md#python-and-asyncio) has the first four rows from an idle guest.

| 512 B unless stated | C | Python | asyncio |
|---|---|---|---|
| Miss, µs | 91, 90, 72 | 66, 74, 72 | 78, 69, 73 |
| `put`, µs | 68, 81, 82 | 142, 132, 128 | 149, 131, 141 |
| `get_many` of 1,000 misses, ms | 7.2, 7.1, 6.3 | 6.8, 6.2, 9.9 | 6.8, 7.9, 8.5 |
| 1,000 `put_async` and `flush`, ms | 11.5, 11.9, 10.2 | 11.1, 11.9, 7.9 | 15.4, 14.5, 10.7 |
| 1,000 `put` from 64 writers, ms | 37, 29, 25 | 38, 35, 27 | 29, 24, 19 |
| `put` of 64 MiB, ms | 36, 36, 38 | 44, 48, 45 | 44, 47, 42 |

The 64 writers have a client each in C, and are threads or tasks of one client in Python. The lone `put` of C rewrites one key, so it keeps one owner, which may be the local node.
