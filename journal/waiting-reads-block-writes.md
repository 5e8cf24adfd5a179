# Waiting reads blocked the writes of their client

**Found by** reading. 300 asyncio reads with `min_version` kept the same client's write, which they awaited, from being sent.

**Cause.** A channel sends at most 255 reads, and stopped at the first further one in its queue.

**Fix.** Writes pass the requests that wait for the read window. They use the daemon's last slot, one at a time.

**Test.** `test_waiting_reads_do_not_block_the_write_that_they_await`.
