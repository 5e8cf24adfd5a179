# `dataset commit` stored an empty value from a stream that it had already read

**Found by** a model tester: `--put a /dev/stdin --put b -` stored an empty `b` and succeeded.

**Cause.** The check for a repeated input compared only the name `-`.

**Fix.** It compares the device and inode of each input that is not reopened from its start.

**Test.** `test_commit_refuses_two_values_from_standard_input`.
