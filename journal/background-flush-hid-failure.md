# A background task's `flush` hid a failure from `wait_for(client.flush())`

A model tester started a task that flushes after a write. The task raised the failure, and the writer's
`wait_for(client.flush())` then succeeded. Before Python 3.12, `wait_for` creates a task too, and the failure log treated all
tasks that inherit the writer's context alike.

A context now records the writer's write count, so a task never consumes the failure of a write that started after its
creation. And a task whose coroutine is `flush` itself gets a failure even if another kind of task has raised it.
`create_task(client.flush())` is indistinguishable from `wait_for(client.flush())`, so only the first of two such calls raises.

The cost is one update of a context variable for each asynchronous write.

Test: `test_background_flush_does_not_hide_a_failure_from_wait_for` in `tests/python/test_python_write_reports.py`.
