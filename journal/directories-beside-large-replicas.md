# Directories did not fit beside large replicas

**Found by** a developer who traced [the excess during a stop](expiry-index-copied-keys.md).

**Symptom.** Three full nodes of 2 GiB with `memory.replicas` = 1,800 MiB and keys of 1,000 bytes reached 2,152 MiB once all keys were read.
One reached 2,184 MiB when the others stopped. The limit is 2,112.

**Cause.** The directories could take an eighth of the total, and more during a takeover. No budget counts them, so they fitted only as long as
the eviction of cached copies could free as much.

**Fix.** They take at most 5/18 of what the node's blobs leave of the total, which is that eighth when the default `memory.replicas` is full. Afterwards the
peaks were 2,004 and 2,049 MiB. A limit derived from `memory.replicas` was not built: it would also cost hits on nodes with free memory.

**Cost.** While blobs take over 55% of a node's total, fewer of its keys can be cached.

**Test.** `test_directories_fit_beside_large_replicas` had 13 MiB of keys in 16 MiB of remaining memory without the fix.
