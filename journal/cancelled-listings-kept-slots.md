# Cancelled listings blocked their client

**Found by** a model tester. After 300 cancelled `stat`, `list` or `subscribe` calls to a paused owner, reads of healthy
shards timed out.

**Cause.** Only reads of values could be cancelled in the daemon.

**Fix.** Every request that waits for other nodes and changes no blob is cancelled in the same way.

**Test.** `test_cancelled_calls_to_a_paused_owner_do_not_block_the_client`.
