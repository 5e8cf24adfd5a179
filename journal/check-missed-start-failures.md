# `--check` passed although the start failed

**Found by** a model tester. Root had run the daemon once and left its lock files, or `ulimit -f` or `ulimit -v` was
below `memory.total`.

**Cause.** The check took an unreadable lock file as free, and read no resource limit.

**Fix.** It opens both lock files as the start does, tests the permission on a stale socket, and compares both limits
with the memory. The address space that threads and workers need is not known in advance, so any finite `ulimit -v`
gives a warning.

**Test.** `test_file_of_another_user_gives_a_warning` and `test_resource_limit_below_the_memory_fails_the_check`.
