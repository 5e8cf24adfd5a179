# The client was not exception-safe

A model tester found that under `RLIMIT_AS` a put that gave `out_of_memory` took effect, the next call crashed, and
`bad_alloc` on the background thread aborted the worker. An exception from `should_interrupt` left a publish running, which
then stored later bytes. Requests were registered and encoded in steps that could each throw, and completion allocated too.

- A request allocates before its frame is queued, and moves through intrusive queues afterwards.
- A message that cannot be allocated is omitted; the status stays.
- A reply without memory for its payload is skipped, and a lost event becomes a gap.
- Scope guards cancel the requests of a thread that unwinds.

Catching `bad_alloc` around the background loop was rejected: only completed writes free memory, so a retry would wait for itself.

Two leads from the same tester proved real. A second concurrent `close` returned before the callbacks had run, and now waits.
A child that was forked during a handshake kept the new sockets, and so the parent's pins and subscriptions; it now closes them.

Tests: `request_failure_test.cpp`, `subscription_failure_test.cpp` and `ChildClosesTheSocketOfAnUnfinishedHandshake` in `tests/client`.
