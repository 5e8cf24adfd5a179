# Placement by read rate

**Problem.** `reference_local.toml` has 1 GB per node. On `reference_node.toml`, with 32 workers and 14 GB per node, 4-10% of
the reads took more than 1 µs, beside 0.6-1.6% for `read_floor`. In a probe on a contended host, scattering the values over 8 GiB
took slow reads from 22% to 65%, while two pointer indirections added 8 points. A worker makes three reads per wake-up, so
nearly each read walks page tables that only this worker uses, and in a guest each level needs a walk of the host's tables too.

**Method.** Whole runs differ by more than most changes: the same code gave 3% and 10% slow reads on two hosts. So each of the
four daemons of one run got another placement, and the workers switched between variants of the hit every 100 ms. The tables
show the share of reads above 1 µs. Figures are comparable only within a run; two equal nodes differed by 0.2 points.

## Options

| Option | Verdict |
|---|---|
| Allocate all values of up to 64 KiB in one 512 MiB region | A prototype took 94.5-95.6% within 1 µs to 95.8-96.9%, with the old benchmark. It ignores read rates. |
| Move hot blocks with the compactor | Not built. A block is shared with a replica and with transfers, and the hole that it leaves cannot be returned to the kernel. |
| Copy hot values, in tiers by reads per byte | Chosen. |
| Also copy new small values while the last tier has room | Kept, because keys that are read too rarely to be ranked have many reads together. No separate figure was recorded. |
| Map hot large values a second time in each worker | Not built. It needs no memory, but a protocol for remapping in every worker. |

## Runs

Run A had a prototype of the large copies in a zone of up to 1,000 MiB. Its reads are a mix of four inline variants.

| Placement | All | curves | weights | positions | tables | intermediates |
|---|---|---|---|---|---|---|
| No hot zone | 22.7 | 18.2 | 15.6 | 27.2 | 56.0 | 38.7 |
| Copies of up to 128 KiB | 9.7 | 3.3 | 28.6 | 8.0 | 42.5 | 21.9 |
| Up to 1 MiB | 9.8 | 3.5 | 31.2 | 8.2 | 35.5 | 22.6 |
| Up to 64 MiB | 8.1 | 3.5 | 13.3 | 8.5 | 33.3 | 25.5 |

The small copies made the weights slower. Our explanation: each gibibyte of the mirror has its own page of page-table entries,
and the reads of the curves had kept that of the weights warm. Run B has the large tier as it is now, and mostly the
[thread's record of large values](inline-hit.md):

| Placement | All | curves | weights | positions | tables | intermediates | Resident GB |
|---|---|---|---|---|---|---|---|
| No hot zone | 20.3 | 16.1 | 11.5 | 25.8 | 50.5 | 36.4 | 14.20 |
| Small tiers | 8.7 | 2.6 | 19.8 | 9.7 | 39.6 | 25.7 | 14.86 |
| **Small tiers and the large tier** | 7.3 | 2.5 | 12.1 | 8.6 | 33.5 | 24.3 | 14.96 |
| The same, with the index in the header's first 16 MiB (not kept) | 7.3 | 2.6 | 11.2 | 9.2 | 32.6 | 24.0 | 14.89 |

The nodes store different amounts, so the last column is only a rough comparison. Wrong guesses: that the index would gain from
sharing a cache line of page-table entries with the header, and that it would gain from half its size. In run C, two nodes with
twice the index's load factor gave 9.6% and 9.8%, and the other two 9.8% and 9.6%.

The limits of 1/32 and 1/56 of the stored bytes keep the growth of memory below 5%.

## Whole runs

`reference_node.toml --tls --set warmup_seconds=0`, alternately with 77da84c on guests that ran nothing else. That commit's
benchmark was changed to link `libcoblob.so` and to omit its fence. `read_floor 4 32 1000 1 5` followed each run. No run had a
violation. The new versions include the changes of [inline-hit.md](inline-hit.md) and [huge-pages.md](huge-pages.md).

| Guest | Version | Within 1 µs, % | Floor, % | p50, ns | Floor, ns | Resident GB per node |
|---|---|---|---|---|---|---|
| 1 | 77da84c | 75.03, 91.07, 89.71 | 98.08, 98.45, 98.98 | 703, 551, 567 | 340, 330, 300 | 14.30, 14.46, 14.47 |
| 1 | Small tiers, inline hit, `prefetchw` | 95.34, 95.54, 96.78 | 98.22, 98.49, 99.15 | 383, 383, 343 | 370, 320, 300 | 14.75, 14.77, 14.82 |
| 2 | 77da84c | 92.72, 96.17, 94.96 | 98.53, 99.41, 99.10 | 527, 411, 491 | 320, 260, 300 | 14.39, 14.49, 14.49 |
| 2 | Also the large tier and the thread-local prefetches | 96.51, 95.98, 97.98 | 99.08, 98.27, 99.19 | 363, 371, 331 | 290, 330, 280 | 14.96, 14.99, 15.05 |

The target was twice the floor's slow reads. On guest 2 the ratio fell from 5.0, 6.5 and 5.6 to 3.8, 2.3 and 2.5. The ratios of
the new version on guest 1 were 2.6, 3.0 and 3.8, so whole runs do not resolve the last changes; the floor alone varies by a
factor of three.

The same series showed two costs. `coblob-peers` with a million keys had misses, because an entry is now charged 640 bytes and
its cache no longer held them; it now has a larger one. The mean read of the intermediates, which is almost all misses, rose
from 13-16 µs to 17-18 µs. That was not traced to one of the many changes since 77da84c.

## Unread copies

With 8,000 tables per node, the spare room of the last tier filled during the preload, with values that were then hardly read: that tier served 2.6% of the reads of `tables`.
A value that is read a few times does not repay a copy, so it stayed in the arena, where 40 to 65% of the hits were slow. Now a value that is stored or read competes for the last two tiers by rank, without
having to repay the copy. One of three nodes kept the old rule, in the setup of [reader-addresses.md](reader-addresses.md):

| | Old node, two runs | The two new nodes |
|---|---|---|
| Slow hits on `tables`, % | 22.2; 18.2 | 19.7, 19.7; 15.5, 15.5 |
| All slow hits, % | 2.87; 2.25 | 2.73, 2.81; 2.03, 2.09 |
| Control thread's cores under a reduced `misses_local.toml`, three runs | 0.471; 0.426; 0.481 | 0.481, 0.477; 0.429, 0.421; 0.484, 0.482 |

The other groups did not change. `HotZoneTest.ReplacesUnreadCopiesAfterOneRead` fails with the old rule.
