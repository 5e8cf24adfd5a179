# `put_table` refused ordinary pandas frames because of their labels

A model tester found the first two cases. A sweep of group-by and pivot operations over 16 key types showed the third.

| Frame | Cause | Fix |
|---|---|---|
| `groupby(pd.cut(...)).agg([...])` | The check of the labels called `to_pandas` before the interval categories had their extension type | The labels are recorded last |
| `set_index(0, drop=False)` | pyarrow gave the index and the column the same field name | pyarrow gets the index names as text |
| Labels that are intervals or times, nested with a time zone, or dates mixed with text, as after `pivot(...).reset_index()` | `to_pandas` casts text to one dtype per level, and no built-in dtype parses these | They are stored as JSON, which the dtype `coblob.pandas_label` decodes |

The cost is that `get_table` imports pandas for a table of the third kind, and that a reader without this package needs
`to_pandas(ignore_metadata=True)` for it. Categorical labels return with their values, but not as a categorical.

Tests: `test_pandas_round_trip` and `test_new_process_reads_interval_labels` in `tests/python/test_python_table_fidelity.py`.
