# Python's blocking `flush` timed out beside a thread that kept writing

**Found by** a model tester, with a round trip of 1 ms. The caller's own writes had long been acknowledged.

**Cause.** It first called `Client::flush`, which waits for an instant without any asynchronous call.

**Fix.** It uses only the barrier behind the earlier writes, as the asyncio client does.

**Test.** `test_flush_does_not_wait_for_the_later_writes_of_another_thread`.
