# A table slice stored the rows that it excluded

A model tester found the strings of all excluded rows in the blobs of Polars slices and joins, dense unions and list views.

The compaction skipped a view array whose rows had as many bytes as its buffers, and counted inline and repeated strings.
It relied on `take` and `concat_arrays` for the other two types, which keep unused ranges or lack views. Arrow's writer also
pads a sliced buffer with the bytes of the following rows.

Views, list views, dense unions and pruned dictionaries now keep the union of the ranges that their rows refer to, so rows
that share bytes still share them. Any other sliced array is copied. A cast through `large_binary` was no alternative: it
multiplies shared bytes. [corrupt-arrow-streams.md](corrupt-arrow-streams.md) has the cost.

Tests: `test_selection_stores_no_excluded_string` and `test_seeded_arrow_tables` in `tests/python/test_python_table_fidelity.py`.
