# A flush succeeded after the write of its child task had failed

**Found by** a model tester, and a known issue of 0.5.0. A handler started a put through `asyncio.gather` and flushed. Another handler's
`flush` came first and took the failure, so the writer's succeeded although its key was absent. Threads of an executor did the same.

**Cause.** Python does not record who created a task or thread, and the failure of a foreign write was raised only once.

**Fix.** The first `flush` that sees such a failure hands it to each thread and task that exists then, since the creator is among them. Each
raises it in its next `flush`, unless the writer has flushed meanwhile.

An [earlier prototype](repeated-failure-hid-a-new-one.md#failed-attempt-for-the-writes-of-child-tasks) did much the same, and failed under
`wait_for(client.flush())`, whose task is new. The first fix here recorded the calling task when `flush` was looked up. A tester broke that with a helper coroutine
and with `to_thread`. Now each existing task also gets a mark in its context, which whatever it starts inherits, and the first `flush` with that mark raises too.

A `flush` of a blocking client outside the event loop, as in `to_thread`, at first found none of that loop's tasks. The first write of each task now records its loop.
A task that runs during that `flush` gets its mark at its next suspension, because an entered context cannot be changed from outside.

That missed the tester's own case, whose writes start in `to_thread`. No public call lists the loops, so `flush` also reads asyncio's private set of tasks.
A search of the heap would hold the GIL in each failing `flush`, and the frames of other threads are unsafe to read on free-threaded Python. Neither was built.

**What remains.** Python 3.14 keeps no such set. There, a loop is unknown if it has no asyncio client and all its writes start in other threads.

**Cost.** With 100 handlers that write in child tasks, one failed write makes all 100 flushes raise. That was the reason to drop the prototype,
but a needless error can be retried, and a false success loses a write. A handler that calls `put_async` itself and flushes first is not affected.

**Tests.** `test_no_flush_hides_the_failure_of_a_child_task_from_its_creator`, `test_flush_of_a_blocking_client_in_another_thread_hides_no_failure_from_a_task` and `test_no_flush_hides_the_failure_of_a_child_thread_from_its_creator`.
