# The expiry index copied each key

**Found by** a developer who repeated the stop of [three full nodes with long keys](save-exceeds-memory-limit.md).

**Symptom.** In 1 of 9 runs on busy cores, a daemon reached 1,094 MiB, where the limit is 1,088. With values of 1 byte, keys of 1,000 bytes
and a time to live, no stop is needed: full nodes of 512 MiB reached 623 MiB once all keys were read, and one reached 662 MiB when the others stopped.

**Cause.** The peak came within 0.2 s of the signal, when the nodes handed their shards to each other, and not in the save. The new owner builds
directories, for which it normally evicts cached copies. But the cache was already at its minimum: the index of expiries had a second copy of
each key, which `memory.replicas` does not count. Replicas of 281 MiB took 518 MiB, and 290 MiB without a time to live.

**Fix.** Both indexes of a replica share one `SharedKey`. Counting the key twice was not built: full clusters would exceed their budget after an upgrade.

| Highest peak of three daemons, MiB | Before | After |
|---|---|---|
| 1 GiB, before the stop | 1,055 | 897 |
| 1 GiB, ten stops at a load average of 93 to 208 | 1,065, 1,066, 1,062, 1,062, 1,062, 1,064, 1,064, 1,072, 1,076, 1,073 | 941, 936, 945, 942, 946, 940, 976, 936, 946, 944 |
| 512 MiB and values of 1 byte, after the reads | 624 | 443 |
| The same after two nodes have stopped | 662 | 488 |

None of those ten stops exceeded the limit before the fix either.

**Cost.** A key above 15 bytes has a header of 8 bytes, and each index entry is 16 bytes smaller.

**Test.** `test_full_nodes_with_long_expiring_keys_stay_within_the_limit` reached 402 MiB without the fix, where the limit is 384.
