# A paused worker made other workers' reads time out

**Found by** a model tester. A worker was paused in a `get_many` that needed private copies, and an unrelated read timed out after 10 s.

**Cause.** Each of its replies waited 250 ms for the worker to read the previous file, and kept its part of the budget for reads meanwhile.

**Fix.** The 250 ms count from the channel's first refused file. Later replies fail at once until the worker reads, and its client repeats them.

**Tests.** `tests/faults/test_file_replies.py`.
