# A failed batch read of the C API left its statuses unwritten

**Found by** a model tester. With one NULL key, or without memory, `coblob_get_many` returned an error and emptied the views, but a zeroed
`statuses` still said `COBLOB_OK` for each key. `coblob_get_snapshot` and `coblob_snapshot_get_many` did the same.

**Cause.** The handler of the exception was outside the code that had the arrays.

**Fix.** One function runs the read, catches its exception and fills both arrays.

**Test.** `CApiTest.FailureOfAWholeBatchFillsEachStatus`.
