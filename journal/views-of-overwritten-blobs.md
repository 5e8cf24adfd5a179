# Views of overwritten blobs exceed the memory limit

**Found by** the first version of `tests/faults/test_nearly_full_cluster.py`. Its readers kept views of all blobs from one
`get_many` while writers replaced them. Daemons reached 359 MiB against a limit of 320, and one sample showed 108 MiB of pins
against a budget of 13.

**Cause.** A view of a replica or of a cached copy is free when it is opened. It counts only once the value is replaced or
evicted, and then it cannot be revoked. The budget only refuses further pins.

**Open.** Private copies for all large misses on a node with little free memory would not cover views of replicas, and would
multiply each value by the workers that read it. The remaining option is to count retained pins in the admission of
writes, but then a paused worker could delay other nodes' writes.

**Test.** `tests/known_issues/test_views_exceed_memory.py`, which is expected to fail.
