# The arena

**Problem.** Values of 0 B to 256 MiB must take at most 1.2 bytes per stored byte after churn, without permanent
fragmentation.

**One file, not a region per size class.** Separate memfds could be returned to the kernel, but each new one must be
passed to and mapped by every worker before a read can hit it. One file needs one descriptor and makes a location one
word. Its cost: `F_SEAL_FUTURE_WRITE` makes `MADV_REMOVE` fail with `EPERM`, so memory use is the high-water mark.

`mirror_benchmark --benchmark_filter=churn`: log-uniform sizes of 512 B to 64 MiB, 100,000 replacements, 4 GiB stored.

| Allocator | Committed per stored byte | Bytes moved per allocated byte |
|---|---|---|
| Best fit, compaction only when an allocation fails | 1.43 | 0 |
| Optional sweeps when 1/12 is free (30,000 replacements) | 1.14 | 0.81 |
| The same, and blocks may move through private memory (30,000) | 1.38 | 0.03 |
| Optional sweeps when 1/8 is free | 1.16 | 0.44 |
| 1/8, starting only at gaps of a quarter of the largest value | 1.18 | 0.20 |
| **1/12, a quarter** | 1.18 | 0.24 |
| 1/12, a half | 1.29 | 0.03 |

Wrong guess: that best fit alone would stay near 1.1. It gave 1.66, 1.43 and 1.28 for 1, 4 and 11 GiB stored, and 1.88,
1.49 and 1.30 after 7 million replacements. The chosen row gives 1.36, 1.18 and 1.11. At 1 GiB the target is missed:
three free extents of the largest size are already 19%.

These figures leave out the daemon's private memory per value, a few hundred bytes, which matters only for small values.

**Moving a buffer that is being filled.** A move of 256 MiB spans many events. A writer could lock, fill and unlock the
buffer between two steps, so a test of the lock is not enough. The non-const `ValueBuffer::data()` sets a dirty flag,
which cancels the move.

**Stress test.** `mirror_stress --reads 2000000000 --readers 5 --seed 7` checked 2.0 billion reads against 12.1 million
changes, 1.1 million evictions and 33 GB of moves, with no violation. Without the pin it failed within 5,500 reads, and
without the version check within 14,500.
