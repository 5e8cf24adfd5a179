# The versions of a salvage hid the age of blobs, and made restarts copy all values

**Found by** model testers. After a recovery, 98% of the evicted blobs were from the newer half, and each restart copied all 50 MB of an unchanged cluster.

**Cause.** A salvage gave all blobs the first version of its epoch, without a commit. Eviction goes by version, so the keys decided. A restarted
member claimed only the values up to its commit version, which is lower.

**Fix.** Evictable blobs get the last 512 versions of the reset's epoch, by the quantile of their earlier version. No write has that epoch. A
sample of under 512 versions gives the quantiles, because an exact order would need a sort of the whole shard in one event. A complete
replica from after the reset claims all versions of that epoch, except during the next salvage, which can take blobs from older replicas.
The same restarts now copy 2,890 bytes.

**Cost.** The salvage of a shard with evictable blobs takes a second pass, and 8 bytes for each of them.

**Tests.** `SalvagesKeepTheOrderOfEvictableBlobs`, `RestartedMemberCopiesNoSalvagedValue`.
