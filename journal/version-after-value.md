# `get` printed the version after the value

**Found by** a model tester. It took `--print-version -o /dev/stdout` into a pipe; `snapshot` did the same.

**Cause.** Standard output was flushed first only if the output path led to a regular file.

**Fix.** It is always flushed first.

**Test.** `test_version_precedes_the_value_in_a_pipe`.
