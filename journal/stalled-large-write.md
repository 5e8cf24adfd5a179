# A stalled large write blocks large writes to healthy shards

**Found by** a model tester's reading, and then reproduced. With all members of one shard paused, a write of 12 MiB to it made
a write of 8 MiB to a healthy shard fail as `resource_exhausted`, on nodes of 256 MiB. With 9 MiB, both succeed.

**Cause.** A write keeps its part of `memory.staging` until it ends, and the budget admits a value beyond its limit only while it is at
most half full.

**Open.** No fix was built.

| Option | Verdict |
|---|---|
| Release the value and restart the write | Its attempt at a silent owner is not refused, so it could take effect twice. |
| Release only the reservation | Stalled writes could then evict the whole cache and fill the node. |

**Test.** `tests/known_issues/test_stalled_large_write.py`, which is expected to fail.
