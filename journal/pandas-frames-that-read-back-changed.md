# More pandas frames that to_pandas changed or could not read

**Found by** a model tester. `put_table` acknowledged each.

| Frame | Result | Now |
|---|---|---|
| A `PeriodIndex` or `IntervalIndex`, read in a process that has not converted one | Integers or dicts: pandas registers their Arrow types lazily, which tests in the writer's process cannot see | `get_table` registers them |
| Integers beyond 2**53 in one chunk and a null in another, as the index or in lists; a fixed-size list with a null row | Rounded. The check looked at each chunk alone. | Refused |
| Categories that are zoned timestamps of an `ArrowDtype` | The zone was dropped | Stored exactly |
| A dictionary of zoned timestamps, or zoned objects as categories | The same | Refused |
| Tuples in a categorical or a `MultiIndex`; a tuple as the name of the labels; a named `tzoffset` | `to_pandas` raised | Refused |
| Objects that mix `numpy.datetime64` or `timedelta64` with numbers | pyarrow crashed with SIGSEGV, or stored the duration as an integer | Refused |
| An empty frame of zoned intervals | `to_pandas` raised; 0.3.0 read it | Stored exactly, unless it also has a categorical or an `ArrowDtype`. The first fix removed the empty chunk of a list view too, and pyarrow aborted. |
| A column `__index_level_0__` with pyarrow 21 | The index became a column | Refused |
| `concat_tables` of categoricals of days and of months | The periods changed, because the types compared equal | The types differ |

**Cause.** Each check named one known defect of pyarrow, and nothing tried the conversion back.

**Fix.** Besides the cases above, `put_table` converts the first row back and refuses the frame if that fails or changes its shape.
That costs one small `to_pandas` for each frame.

**Tests.** `tests/python/test_python_table_fidelity.py`.
