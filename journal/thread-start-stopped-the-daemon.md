# A thread that could not start stopped the daemon

**Found by** a model tester. While another process had used up `RLIMIT_NPROC`, one write of 256 KiB made daemons exit.

**Cause.** The threads for transfers and copies started on first use, and the exception left the control loop. From
`Worker::~Worker` it would have aborted the daemon without a save.

**Fix.** They start with the daemon.

**Cost.** Eight more threads in a daemon that has never handled a large value.

**Test.** `test_large_write_needs_no_new_thread` in `tests/faults/test_exhausted_resources.py`.
