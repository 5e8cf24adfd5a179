# `put_table` changed four kinds of pandas data and refused a fifth

**Found by** a model tester, partly with a fuzzer. The second and the last case were regressions since 0.3.0.

| Trigger | Effect and cause | Fix |
|---|---|---|
| `groupby(dropna=False)` on a categorical of integers above 2**53 with a missing key | The restored MultiIndex gave rounded floats. The check knew only the code -1, but this level contains NaN. | Refused, as without the categorical |
| A frame without columns whose labels or index name need metadata | It lost its rows, because `replace_schema_metadata` takes the row count from the columns | The row count is kept |
| A column of dtype `S` | pyarrow cut each value at its first NUL byte | Converted as objects |
| A pandas 3 `Series` of dicts with dates and datetimes | The time was dropped, because a `Series` bypassed the checks of a frame's column | Checked, and so refused |
| Zoned intervals and a label that is not text | Refused, because the check of the labels converted an empty chunk | The check converts one row |

A second model tester found that a `Series` still lost its index, large integers and time zones in lists. These are now refused.
Checking it as one column of a frame missed the time zones, because its fields become columns.

**Tests.** The last six of `tests/python/test_python_table_fidelity.py` fail without the fixes.
