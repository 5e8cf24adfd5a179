# One eviction removed most large blobs of a prefix

A model tester put 1,000 blobs of 512 B and then tables of 4 MiB under an evictable quota of 100 MiB. The first eviction left
21 to 25% of the quota, and tables among the newest were gone.

**Cause.** The planner knows only the next blob of each shard, and took it for the size of all. It asked each shard for 5% of
its bytes, and each had to delete a whole table to get there.

**Fix.** An owner stops before a blob of over twice its remaining excess (`EvictionTarget::tolerance_bytes`). The next plan sees
that blob's size and age. The same run now leaves 89%: no further plan follows once the use is below 90%.

| Option, all by argument | Result |
|---|---|
| The owner always stops | No progress if a backup plans for a small blob that the owner passes over because it is cached. |
| The first blob of each request may have any size | Three members repeat a target, so each shard would still lose a table. |
| The first shard of a plan evicts one blob of any size | Chosen. Each plan makes progress, and repeating it has no further effect. |

The field needs cluster version 7. `QuotaScenario.SmallOldBlobsDoNotMakeEachShardEvictALargeOne` shows the bug.
