# Each handshake of a new cluster decoded the cluster record twice

**Found by** a developer: the long subscription test, with 1,000 simulated nodes, had not ended after 45 minutes.

**Cause.** The greeting that [detects a restored etcd](reused-node-ids.md) names its sender's newest record. In a new cluster that is the
cluster record, which lists the members of all shards. The sender and the receiver each decoded it on the control thread. With 4,000
shards that took 2.3 ms for one greeting, on busy cores, during the start that [handshakes already overload](connection-storm.md).

**Fix.** A node keeps the mark of its newest record, and accepts an equal mark of the cluster record without decoding it. A greeting now
takes 2 µs. The digest of 300 simulator seeds is unchanged.

**Test.** `CpuTimeOfAGreetingDoesNotGrowWithTheShardCount` fails without the fix.
