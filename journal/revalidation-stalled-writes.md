# The revalidation of many copies stalled writes

**Found by** a model tester. Four nodes cached 100,000 keys of one shard. After its owner crashed, a write waited 4 s instead of 0.8 s.

**Cause.** A sharer answered the term notice only after its last batch, and each batch of 256 copies took a round trip. The urgent
notice that ends this wait is sent only to one or two remaining sharers.

**Fix.** Batches double up to 4,096 copies. A sharer that still has batches after 1 s of replies ends its old lease and answers.
The sharer decides this, because the owner cannot tell many copies from its own overload, in which the misses of all nodes would add to its queue.

**Cost.** Such a sharer's reads of the shard are misses until its last batch. One batch occupies the control thread up to 16 times as long.

That cut-off caused misses, and was [replaced](revalidation-cut-off-caused-misses.md).

**Tests.** `RevalidationBatchesGrow` and `WriteDoesNotAwaitALongRevalidation`, whose writes took 4 s without the fix.
