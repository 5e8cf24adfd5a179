# `Transaction.publish` stored later contents of its buffer

**Found by** a model tester. **How it showed:** one buffer of 1 MiB was filled and published for three keys, and all three had the last contents. Up to 32 KiB it worked.

**Cause:** the transaction shared the buffer until its commit, while the manual says that a published buffer can be refilled.

**Fix:** it copies the buffer. Refusing a second `publish` would not have noticed a refill without one.

**Cost:** one more copy of each value above 32 KiB that `publish`, `put_array` or `put_table` adds to a transaction. It was not measured.

**Test:** `PublishedBufferCanBeRefilledBeforeTheCommit`.
