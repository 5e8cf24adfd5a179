# The exit ended a daemon thread that had taken a write's failure

**Found by** a model tester. A daemon thread waited in `flush` while the process exited: 2 of 8 runs printed nothing and exited with 0.
`close`, `result()` and the asyncio calls had the same fault.

**Cause.** A failure counted as reported once it was raised. The exit then ended the thread before it handled or printed the exception.

**Fix.** Each thread's last raised failure is recorded with a weak reference to its exception. The exit prints it if the thread still runs
and the exception still exists.

The same exits also aborted, in 10 of 120 runs without `PYTHONUNBUFFERED`, which had hidden that from the testers. The failure wakes the thread
and the exit together, and CPython aborts if it ends a thread that holds the lock of `sys.stderr`. In place of the default
`threading.excepthook`, the package now prints a daemon thread's uncaught `coblob.Error` without that lock: 0 of 300 runs aborted.

| Rejected, by reasoning | Reason |
|---|---|
| Print only what is raised after the exit has begun | The failure can be raised just before |
| Block the thread instead of raising | A later exit handler may join it, or use its event loop |
| Let the exit wait for the thread | Its handler may never end |

**Cost.** The failure can appear twice, as the exit's line and as the thread's traceback (93 of those 300 runs). The exit also prints a handled
failure whose exception the application keeps. A daemon thread's own handler that writes to `sys.stderr` can still cause CPython's abort.

**Tests.** In `tests/python/test_python_closing.py`, those with `daemon_thread` in their names.
