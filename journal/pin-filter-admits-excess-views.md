# False positives of the pin filter admit views above the limit

**Found by** a model tester. On default nodes of 2 GiB with 240,000 open views of 64 bytes, one `get_many` of cached 2 MiB blobs pinned
970 and 862 MiB against a limit of 717 MiB. Overwrites then failed with `resource_exhausted`.

**Cause.** A hit treats a value of any size as already pinned if its one bit in the pin filter is set. 240,000 pins set 60% of the bits.

**Fix.** The filter is now exact. Two values of at least 2^k bytes cannot start in the same aligned 2^k bytes, so each power of two of sizes has a
bitmap over the mirror's offsets. All of them take 128 KiB, in the pin ledger.

| Option | Verdict |
|---|---|
| A Bloom filter per size class | Not built: false positives remain among values of one size. |
| A table of only the largest values | Not built: shared views of the others would become private copies. |
| A bit in each index slot | Not built: each scan would write to the slots that readers compare. |

**Cost.** Values below 2 KiB on a node of 1 GiB, or 64 KiB on one of 32 GiB, have no bit. At the limit, a hit copies them even if another worker pins them.

**Tests.** `test_many_small_views_do_not_lift_the_limit_on_views` and `PinLedger.ValuesThatDoNotOverlapHaveDistinctBits`.
