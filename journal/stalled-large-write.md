# A stalled large write blocks large writes to healthy shards

**Found by** a model tester's reading, and then reproduced. With all members of one shard paused, a write of 12 MiB to it made
a write of 8 MiB to a healthy shard fail as `resource_exhausted`, on nodes of 256 MiB. With 9 MiB, both succeed.

**Cause.** A write keeps its part of `memory.staging` until it ends, and the budget admits a value beyond its limit only while it is at
most half full.

**Fix.** Writes to a shard with a silent or missing member have a second budget of the same size, and their own 16 MiB per channel. While any
write waits, the daemon checks the shards every 50 ms and moves the writes between the budgets, the started ones first. One that does not fit the second budget
stays in the first.

| Option | Verdict |
|---|---|
| Release the value and restart the write | Its attempt at a silent owner is not refused, so it could take effect twice. |
| Release only the reservation | Stalled writes could then evict the whole cache and fill the node. |
| Call a write stalled by its age | On a slow link every write is old. |
| Let a new write take the second budget at once | Failed: a write that had started before the failure then found no room there, and kept blocking the first. |
| Start no write to an unavailable shard | It would not learn `data_lost`, and those that had started would still block. |

**Cost.** During a failover, a node can hold twice `memory.staging` of its workers' values. Each still waits until it fits in `memory.total`.

**Tests.** `tests/faults/test_stalled_large_write.py`.
