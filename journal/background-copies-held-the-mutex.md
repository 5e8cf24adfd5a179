# Private copies of a batch blocked the client, and a snapshot repeated them

**Found by** a model tester. At the limit on views, `put_async` waited for 243 ms during an asyncio snapshot of 180 MiB. With a key that
changed 20 times per second, the snapshot timed out, and the client completed about 40 puts in 5 s.

**Cause.** `BatchReadCall` copied all values in one step, under the mutex of the client. Each pass of a snapshot, also of a blocking one,
copied them again, so the passes outlasted the interval of the changes.

**Fix.** A batch releases the mutex after each MiB of copies, between two values. A snapshot reuses each copy whose version is unchanged.
The tester's snapshot then finished in 0.1 s, and the longest `put_async` took 30 ms on a busy machine.

Keeping a transient pin until the caller takes the results was not built: one slow miss would keep all those values beyond the limit.

**Open.** The mutex is held for the copy of one whole value, as for a copy that the daemon sends, and for those of all keys that one
`wait_for_any` finds changed. `PrivateCopyOfAWaitDoesNotDelayAsynchronousWrites` is expected to fail. A fix needs copies that span several
steps of a call, or steps outside the mutex, with a pin that survives an abort, a reconnect and a fork. We did not try that.

**Test.** `test_snapshot_at_the_limit_copies_each_blob_once`.
