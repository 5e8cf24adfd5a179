# Python's blocking `flush` timed out beside a thread that kept writing

**Found by** a model tester, with a round trip of 1 ms. The caller's own writes had long been acknowledged.

**Cause.** It first called `Client::flush`, which waits for an instant without any asynchronous call.

**Fix.** It uses only the barrier behind the earlier writes, as the asyncio client does.

**A tester broke the first fix.** A `close` in another thread aborts the barrier before the writes have recorded their failures, so `flush` succeeded.
After an aborted barrier it now also calls `Client::flush`, which a closed client ends at once.

**Tests.** `test_flush_does_not_wait_for_the_later_writes_of_another_thread` and `test_flush_raises_the_failure_of_writes_that_a_close_ends`.
