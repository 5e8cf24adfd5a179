# The exit dropped the writes of a client that another thread was finalizing

**Found by** a model tester. With `multiprocessing.pool.ThreadPool` and one client in each thread, as few as 1,329 of 2,000
asynchronous writes were stored, with exit code 0 and no message, in 2 of 5 runs. 0.3.0 has it too.

**Cause.** The exit handler found the clients through weak references. Those expire before the finalizer waits for the writes, and
the interpreter does not wait for a daemon thread.

**Fix.** A native registry has each client's connection and failure log until its finalizer has finished.

**Test.** The ending `exit_during_finalizer` in `tests/python/test_python_closing.py`.
