# Retained values had no byte limit

**Found by** a model tester. A loop that put, read and deleted one blob of 8 MiB took its owner to 895 MiB, with a limit of 320.
With one link cut, the forwarder reached 900 MiB.

**Cause.** An owner keeps each large value that it has named in a reply for 1 s, in case the key is overwritten before the pull
starts. A forwarder does the same. Only the time was limited.

**Fix.** `RetainedValues` releases the oldest values early once those that nothing else keeps exceed `memory.staging`. A pull
that then fails is repeated with a new fetch.

**Test.** `test_owner_frees_deleted_values_that_were_read` in `tests/faults/test_memory_budgets.py`: 217 MiB against a limit of
128 without the fix.
