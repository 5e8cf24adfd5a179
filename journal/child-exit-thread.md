# The exit thread of a `multiprocessing` child dropped writes or deadlocked

A model tester found two regressions of the first fix for [dropped asynchronous writes](dropped-asynchronous-writes.md), which
started a thread that joined the application's threads and then waited for the writes.

| Trigger | Effect | Cause |
|---|---|---|
| A thread of an executor forks a child that has a non-daemon thread | 88 to 192 of 300 writes were stored, without a message | `threading._shutdown` raises in such a child, so `os._exit` followed without a join of the exit thread |
| A thread of the child joins all other threads | The child never exited | That thread and the exit thread joined each other |

The package now wraps `threading._shutdown`, the last step of a child, and waits for the writes on the main thread, also if
that function raises. It needs no thread and no finalizer. If the package is imported after that step has begun, each
asynchronous write waits for its outcome.

The cost is a dependency on two private names of CPython, tested with 3.10, 3.11 and 3.14. Waiting in a finalizer needs neither, but
`put_async` would then block, also an event loop, for the whole life of a child whose work runs in threads.

Tests: the endings `child_of_executor_thread` and `joining_thread_in_child` in `tests/python/test_python_closing.py`.
