# Asynchronous writes were dropped at the end of a process or event loop

A model tester found thousands of `put_async` writes absent, with exit code 0 and no message.

| Trigger | Cause | Fix |
|---|---|---|
| A write in an `atexit` handler that runs after the package's | Nothing waited a second time | After that handler, each asynchronous write waits for its outcome and prints a failure |
| A thread of a `multiprocessing` child outlives the target | The child runs its finalizers before it joins its threads | The main thread waits for the writes [after it has joined the others](child-exit-thread.md) |
| A forkserver child writes during the import of its main module | The child then discards the finalizer | It is registered again after the fork |
| `asyncio.run` ends while a task awaits `gather` of the futures | The cancellation reached the futures, which aborted their writes without a report | Cancelling such a future ends only the wait |

The first fix alone would cover the second trigger, but a child whose work runs in threads would then write synchronously
for its whole life. A future cannot tell an explicit `cancel` from that of `gather`, so a bulk write can no longer be
withdrawn; its timeout and `close(timeout=...)` still end it.

Tests: the endings in `tests/python/test_python_closing.py`, and `test_writes_outlive_a_loop_whose_task_awaits_them` in
`tests/python/test_python_write_reports.py`.
