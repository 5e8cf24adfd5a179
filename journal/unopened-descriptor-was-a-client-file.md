# `export -o /dev/fd/3` succeeded without output

A model tester ran `export` and `get` with `-o /dev/fd/3` while that descriptor was closed, as it is under `sudo`. Both exited
with 0. The path was resolved after the client had connected, so the bytes went into the client's staging file. `snapshot` and
`put` had the same mistake.

The commands now refuse a link to a descriptor with `FD_CLOEXEC`, which an inherited descriptor cannot have.

Test: `test_descriptor_that_was_not_inherited_is_refused` in `tests/cli/test_output_files.py`.
