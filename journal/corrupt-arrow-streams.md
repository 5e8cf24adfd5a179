# `put_table` published corrupt streams

A model tester found that `put_table` acknowledged tables that read back with other numbers, with fewer rows, or not at
all. An ordinary Polars join sufficed.

| Symptom | Cause | Fix |
|---|---|---|
| Other numbers or missing rows | Arrow's C interface imports an empty array with its offset but without buffers. The IPC writer then computes a negative length | Every array is rebuilt at offset 0 before the writer sees it |
| Other list elements with pyarrow 14 to 17 | The writer assumes that the first list offset is 0 | The same |
| An unreadable `pd.cut` column | IPC cannot describe a dictionary of an extension type, and `to_pandas` ignores the logical type of categories | An extension type around a plain dictionary. It also keeps periods and time zones |
| Addresses for a Polars `Object` column | Polars exports the pointers | Refused by name |
| Changed pandas objects and labels | pyarrow coerces them to one type | Compared after the conversion, and refused by name |
| No categories in an empty table | No batch was written, and so no dictionary | Empty chunks are written |

The common cause was that nothing checked the stream. It is now read back and compared with the input before `publish`.
`Array.equals` alone would refuse every NaN and accept a changed sign of zero, so both sides are compared as integers.

The minimum of pyarrow is now 21. The rebuild needs `Array.from_buffers` for views, and version 19, which was tried first,
crashes when it exports an extension type over a view.

Of 6,000 seeded tables with up to three levels of nesting, one is refused although its stream is right: Arrow's comparison
fails for a dense union of run-end encoded dictionaries. pyarrow 21 to 25 cannot write an extension type over a union, a
null or a run-end encoded array; the comparison refuses these.

Tests: `tests/python/test_python_table_fidelity.py`, which `scripts/test` also runs with the oldest NumPy and pyarrow.
