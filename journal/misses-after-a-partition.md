# Cached reads miss after a partition has healed

**Found by** the call recorder on 20 nodes, and traced by a model in the simulator. Not fixed.

**Symptom.** Five of 20 nodes are cut off for 7 s. In two of eight seeds, one of them lost its leases on single shards for up to 80 ms each,
4 to 5 s after the healing.

**Cause,** in seed 0. That node had been declared slow and backlogged by the end of the partition, and such a verdict lasts for at least 8 s. The balancer meanwhile
hands shards back. A new owner's first notice to a backlogged node is urgent, which ends its inherited lease, so its reads wait for the revalidation.

**Why it stays.** That notice keeps writes from waiting for a node whose link is really full, and the verdict on such a node must not need its answers.
No fix was built. Whether the recorded misses on real processes had this cause is unknown.

**Test.** `HandoversAfterAPartitionDelayCachedReads` is expected to fail.
