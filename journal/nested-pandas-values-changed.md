# `to_pandas` changed nested values and coded integers

A model tester found four frames that `put_table` accepted and `to_pandas` did not restore.

- pandas decodes a `MultiIndex` level or categorical labels with a missing entry to `float64`, so 2**53 + 1 was rounded before
  the check saw it. The check now reads the levels and codes, and refuses both frames.
- A list of timestamps lost its time zone, because the check compared `as_py` and not `to_pandas`. It is now refused, as is a
  nanosecond timestamp or duration in a `dict`, which returned as an integer.
- `to_pandas` raised for a nested `pd.ArrowDtype`, whose name pandas cannot parse. The metadata now names `object`.

Tests: `test_refusal_names_the_column_and_keeps_the_previous_value` and `test_arrow_dtype_with_parameters_is_readable` in
`tests/python/test_python_table_fidelity.py`.
