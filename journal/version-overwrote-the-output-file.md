# `get -o f --print-version >f` overwrote the start of the value

A model tester found that this command exited with 0 and a damaged file. The value and the version were written through two
descriptors, each from offset 0. `snapshot` did the same.

Both now refuse a file that is also standard output, before they change any file.

Test: `test_file_that_also_receives_the_version_is_refused` in `tests/cli/test_output_files.py`.
