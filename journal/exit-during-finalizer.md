# The exit dropped the writes of a client that another thread was finalizing

**Found by** a model tester. With `multiprocessing.pool.ThreadPool` and one client in each thread, as few as 1,329 of 2,000
asynchronous writes were stored, with exit code 0 and no message, in 2 of 5 runs. 0.3.0 has it too.

**Cause.** The exit handler found the clients through weak references. Those expire before the finalizer waits for the writes, and
the interpreter does not wait for a daemon thread.

**Fix.** A native registry has each client's connection and failure log until its finalizer has finished.

A second model tester found that the finalizer could take the failure first, and was then ended by the exit while it printed:
SIGABRT in 6 of 211 runs. The exit now waits for that report.

**Tests.** The endings `exit_during_finalizer` and `exit_during_report` in `tests/python/test_python_closing.py`.
