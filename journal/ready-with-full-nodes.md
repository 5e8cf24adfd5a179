# `/ready` succeeds while full nodes refuse puts

**Found by** a model tester. Not changed.

**Cause.** Readiness counts the shards that refuse all writes, deletes included, which is what the operations manual means by a shard that
refuses writes. A full node refuses only the puts that do not fit, so a model developer judged that no promise is broken.

Three nodes of 32 MiB refused the 184th put of 100 kB. They then took 70 puts of 1 kB and three of 1 byte. After each refusal, an overwrite of 100 kB
and a read succeeded. So did a delete at the end, and a new put after it.

**Why it stays.** The tester's test needed `/ready` to fail from the first refusal, while those calls succeed. All nodes write to the shards of a full node, so
all would be unready, and a rolling restart that waits for `/ready` would stop. `CoblobReplicaMemoryLow` and `CoblobWritesFailing` report it.
So this is the intended behavior, which the operations manual now states, and no longer a known issue. The daemon did not change.

**Test.** `tests/operations/test_ready_with_full_nodes.py`.
