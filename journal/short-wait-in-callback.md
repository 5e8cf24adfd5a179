# A short wait in a write callback never returned

**Found by** a model tester. `wait_for_change` of an uncached key had a timeout of 50 ms. A callback must not block, but
this call used to return.

**Cause.** A short wait runs on the background thread, which was running the callback.

**Fix.** In a callback, the wait uses a blocking read.

**Test.** `ShortWaitInACallbackReturns`.
