# Large values exceed the memory limit

**Found by** a model tester. With the default `memory.total` of 1 GiB, concurrent reads and writes of 128 MiB blobs took a daemon
to 1,155 MiB, against a limit of 1,088. 0.3.0 does that too.

**Probable cause.** The budgets for writes, replicas' staging, preloads, reads and retained values are separate, and each admits
one value beyond its limit.

A version that admitted any value while a budget was below its limit made this worse: a model tester then saw it with 64 MiB blobs
in 4 of 4 runs instead of 1. A value that does not fit is now admitted only while the budget is at most half full.

**Open.** One budget for all would deadlock: two nodes that each hold their own write could not receive the other's.

**Test.** `tests/known_issues/test_large_values_exceed_memory.py`, which is expected to fail, shows it with a single value.
