# Writes failed long after `/ready`

**Found by** a model tester, who stopped and started a cluster with persistence on slow disks.

**Symptom.** All nodes were ready, but most shards refused writes for 3 to 20 s.

**Cause.** After a planned stop each replica needs a new checkpoint, and an owner admits no write until one disk has it. `/ready` had its own list of
conditions, without that one.

**Fix.** Owners count the shards for which no working disk has a checkpoint, the lease trees sum the counts, and `/ready` fails while there is one.
An owner that still recovers its log counts too. Without that, another node could get its first lease a cycle before the count.

**What remains.** The writes still wait. Counting the saved file as the checkpoint would admit the first write, but the bound of `max_lag` would refuse
those 5 s later. Ending the wait needs a log that continues its streams across a restart.

**Test.** `AllNodesKnowThatAShardAwaitsItsFirstCheckpoint`.
