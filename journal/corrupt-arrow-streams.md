# `put_table` published corrupt streams

A model tester found that `put_table` acknowledged tables that read back with other numbers, with fewer rows, or not at
all. An ordinary Polars join sufficed.

| Symptom | Cause | Fix |
|---|---|---|
| Other numbers or missing rows | Arrow's C interface imports an empty array with its offset but without buffers. The IPC writer then computes a negative length | Every array is rebuilt at offset 0 before the writer sees it |
| Other list elements with pyarrow 14 to 17 | The writer assumes that the first list offset is 0 | The same |
| An unreadable `pd.cut` column | IPC cannot describe a dictionary of an extension type, and `to_pandas` ignores the logical type of categories | An extension type around a plain dictionary. It also keeps periods and time zones |
| Addresses for a Polars `Object` column | Polars exports the pointers | Refused by name |
| Changed pandas objects | pyarrow coerces them to one type | Compared after the conversion, and refused by name |
| Changed or unreadable pandas labels | pyarrow records them as text | The pandas metadata gets their values and dtype. See also [pandas-labels-refused.md](pandas-labels-refused.md) |
| No categories in an empty table | No batch was written, and so no dictionary | Empty chunks are written |

The common cause was that nothing checked the stream. It is now read back and compared with the input before `publish`.
`Array.equals` alone would refuse every NaN and accept a changed sign of zero, so both sides are compared as integers.

The minimum of pyarrow is now 21. The rebuild needs `Array.from_buffers` for views, and version 19, which was tried first,
crashes when it exports an extension type over a view.

Of 6,000 seeded tables with up to three levels of nesting, one is refused although its stream is right: Arrow's comparison
fails for a dense union of run-end encoded dictionaries. pyarrow 21 to 25 cannot write an extension type over a union, a
null or a run-end encoded array; the comparison refuses these.

The cost, in milliseconds for `put_table` on three local nodes of a busy machine. Each figure is the median of three
alternating runs:

| Table | Before | After |
|---|---|---|
| 5 columns of 10 floats | 0.32 | 0.75 |
| 4 columns of a million floats | 19 | 20 |
| 5 columns of 100,000 floats in 1,000 batches | 10 | 119 |
| A million Polars strings of 20 bytes | 33 | 109 |
| 200 batches that share 100,000 Polars categories | 367 | 1,442 |
| 100,000 `date` objects in pandas | 4.2 | 12 |
| 100,000 Python lists of 10 floats in pandas | 34 | 685 |

Tests: `tests/python/test_python_table_fidelity.py`, which `scripts/test` also runs with the oldest NumPy and pyarrow.
