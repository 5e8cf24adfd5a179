# A put got `out_of_memory` while workers were still making overlays

**Found by** a model developer. `test_views_of_overwritten_blobs_stay_within_the_memory_limit` failed in 2 of 40 runs on busy cores, once at the put of a deleted key.

**Cause.** While retained values exceed the limit on views, replicas grow only into free memory. A trace showed moments without any, beside 60 MiB of views that had no overlay yet, and a member's refusal was final.

**Fix.** If the put fits in `memory.replicas` and the node has excess views, the member answers `resource_exhausted`, so the put is repeated until its timeout, as an overwrite is.

**Rejected.** Counting pending overlays as free memory: a paused worker never makes them, and small values have no other check.

**Test.** `PutWaitsForTheMemoryOfExcessViews`. The process test did not fail again in 77 runs before the fix, so it cannot show the fix.
