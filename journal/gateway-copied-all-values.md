# `EXISTS` and `MGET` copied all their values into the gateway

**Found by** a model tester. One `EXISTS` of 96 values of 16 MiB took 1,345 MiB of private memory.

**Cause.** A read of several keys takes a snapshot, which held every value. Beyond the node's limit on views, those are private copies.

**Fix.** The snapshot keeps values of 16 MiB in total, and only the version and size of the others. A command reads such a value when it needs it, and starts again if the version has changed. So the limit
on a reply applies before the next value is read. A short `GETRANGE` copies its bytes instead of keeping the value. The tester's `EXISTS` takes 17 MiB, and the refused `MGET` 308 MiB.

**Rejected.** Two passes of `stat`: it gives no version for an absent key, and would add a round trip to each `MGET` with misses.

**Cost.** Values beyond the first 16 MiB are read once more, one at a time, and such a request leaves the event loop.

**Test.** `test_reads_of_many_keys_keep_few_values_in_the_gateway`.
