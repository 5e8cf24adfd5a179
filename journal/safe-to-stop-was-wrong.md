# `Safe to stop` said yes when a stop would fail calls

Found by two model testers on 0.3.0.

**Symptom.** After a stop that the status had called safe, shards stayed read-only because they fit on no node. It also said
yes while etcd was down, and the stop then failed most reads and writes.

**Cause.** The status compared only the sums of used and available memory, with draining nodes included, and ignored etcd.

**Fix.** The lease trees now also carry the free memory of the eight emptiest nodes that do not drain, and the result of the
cluster's latest read of etcd, because one node of a large cluster polls only every few minutes. The status assigns
the node's shards to those eight, largest first. It counts on further nodes only as far as their sum proves that one has
room. A failed read or a problem with the records gives `only for the data`.

**A gap in that fix.** A drain does not follow that assignment, so a small shard can take the only node that has room for a large
one. Of 300 simulated clusters with uneven shards, 95 said `yes`, and 8 of those drains ended with a saved file. Owners move
their shards independently, so ordering the moves would need a coordinator. The status now also requires that no order can block a
shard: one of its spares has room for all shards that it could receive, or the other shards are too small to fill all its spares.
Since a drain can use the [memory for repairs](drain-fills-single-nodes.md), that counts here. Now 91 say `yes`, and all finish.

**Cost.** About 190 bytes in each lease announcement. A cluster of over eight nodes that is nearly full can get a needless `no`.

**Tests.** `StopIsUnsafeIfAShardFitsOnNoOtherNode`, `SafeStopLeavesNoSavedFile` and `StatusNamesTheConsequenceOfAStopWithoutEtcd`.
