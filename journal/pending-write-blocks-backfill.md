# One pending write blocked a later backfill

Found by a model tester on 0.3.0.

**Symptom.** While one put waited, its node wrote 850,000 times to another shard. That shard, with one key, never regained
three copies after a crash.

**Cause.** Replicas keep the result of each write until its node has no earlier one pending, and that counted the writes to
all shards. The last backfill page carried all results, and the transport dropped it silently above 16 MiB.

**Fix.** The oldest pending write is tracked for each shard. Results can still accumulate behind a write to the same shard
until its timeout, so they are paged like blobs. The transport logs an oversized message.

**Cost.** One more index entry for each pending write.

**Tests.** `WriteResultScenario.*`.
