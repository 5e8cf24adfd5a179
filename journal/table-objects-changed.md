# `put_table` still changed three kinds of objects silently

A model tester found them after [the first checks](corrupt-arrow-streams.md).

| Input | Effect and cause | Fix |
|---|---|---|
| Polars `collect_batches` with an `Object` column | Pointers were stored, because only a `DataFrame` was checked | Any Polars object that exports a fixed-size binary column is refused |
| `numpy.longdouble` among float objects | It was rounded, because the comparison skipped what pandas infers as floating | Only a column of exactly `float` skips it |
| Integer objects beyond 2<sup>53</sup> beside `None` | They were stored exactly, but `to_pandas` converted them to `float64` | The metadata names a nullable dtype. That has no effect in an index, list or `dict`, which are refused |

The cost is a comparison per element for object columns of NumPy floats. Pointers that the caller has already converted to a
pyarrow table or reader are indistinguishable from binary values.

Tests: `test_polars_batches_with_objects_are_refused`, `test_large_integer_object_beside_none_is_not_rounded` and
`test_refusal_names_the_column_and_keeps_the_previous_value` in `tests/python/test_python_table_fidelity.py`.
