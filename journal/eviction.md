# Eviction and the refill limit

**Problem.** The main number counts reads, not bytes, and value sizes span five orders of magnitude. Invalidation also
removes entries, which makes a queue-based policy forget the hottest keys.

**Decision.** Rank entries by decayed frequency x miss cost / size, keep the frequencies of removed keys in a ghost
table, and give new entries a FIFO queue of 1/32 of the budget.

`mirror_benchmark --benchmark_filter=miss_ratio`: 100,000 keys, Zipf 0.99, 4 million requests. Each cell is the
percentage of misses for: 512 B values with data 10x the cache; 512 B to 64 KiB at 10x; the same at 50x. The policy's
parameters are repeated misses per epoch and item, hits per epoch and item, and the divisor of the FIFO queue.

| Policy | Static | 25% scan | Popularity shifts | Newest is hottest |
|---|---|---|---|---|
| S3-FIFO (our implementation) | 27.8 22.8 36.2 | 45.4 41.0 52.0 | 29.3 25.2 36.8 | 29.0 23.9 37.4 |
| 4, 256, 32 | 26.4 15.9 29.1 | 43.8 28.6 45.7 | 31.6 23.7 34.8 | 31.1 24.0 40.3 |
| 2, 32, 32 | 27.0 16.1 29.6 | 44.7 29.4 46.5 | 29.6 21.8 32.5 | 27.9 19.9 35.4 |
| **1, 256, 32** | 27.6 16.4 30.1 | 45.6 31.4 46.8 | 29.3 21.2 32.0 | 27.9 18.8 33.5 |
| 1, 256, 10 | 27.8 16.8 30.6 | 45.8 32.2 47.2 | 29.5 21.3 32.2 | 28.3 18.7 32.8 |
| 1, 32, 16 | 28.0 16.7 30.5 | 45.9 32.1 47.1 | 29.5 21.1 32.1 | 28.2 18.6 32.8 |
| 0.5, 256, 32 | 29.0 17.4 31.5 | 47.0 34.4 48.2 | 29.9 20.5 32.4 | 29.2 18.9 32.9 |

With equal sizes the chosen row ties with S3-FIFO; the gain comes from knowing sizes. The parameters were chosen on
these same traces, and the byte miss ratio was not measured.

**What failed.**

- Aging by evictions let a long scan decay the hot set. Only hits and misses of known keys age it now.
- Collecting read logs only once eviction began lost the reads of entries that index growth had moved: 64 of 300 hot
  entries survived a scan. Logs are now also collected after each 1/64 of the budget is inserted.
- Testing only eviction candidates for a second owner left frequently read replicas charged forever. A cursor now
  reviews all entries.

**Refill limit.** Eight unread refills is an estimate: the coldest `positions` key of `reference_local.toml` has about
six reads per write on a node, so eight writes in a row without a read have a probability near 1e-7. Measured hit
ratios were 99.94% or more for the four groups that are overwritten. No other limit was measured.
