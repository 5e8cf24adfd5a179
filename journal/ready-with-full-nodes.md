# `/ready` succeeds while full nodes refuse puts

**Found by** a model tester. Not fixed.

**Cause.** Readiness counts the shards that refuse all writes. A full node refuses only the puts that do not fit.

**Why it stays.** A node has no threshold at which it is full, because that depends on the size of the put. All nodes write to its shards, so
all would be unready, and a rolling restart that waits for `/ready` would stop. `CoblobReplicaMemoryLow` and `CoblobWritesFailing` report it.
No fix was built.

**Test.** `tests/known_issues/test_ready_with_full_nodes.py` is expected to fail.
