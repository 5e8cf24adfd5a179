# Cached reads of background calls asked the daemon at the limit on views

**Found by** a model tester. On default nodes, an asyncio `get_many` of 450 cached blobs of 1 MiB read 92 through the daemon. The blocking call and 0.3.0 read none.

**Cause.** The lookup of background calls (batches, snapshots and waits) treated a refused pin as a miss. Only the blocking path copied the value from the mirror.

**Fix.** Both use `copy_cached_value`.

**Cost.** The calling thread makes these copies, as it does for a single asyncio `get`.

**Test.** `test_asyncio_batch_copies_cached_blobs_at_the_limit_without_the_daemon` fails without the fix.
