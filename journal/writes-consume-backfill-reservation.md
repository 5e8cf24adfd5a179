# New blobs consumed a joiner's reservation

Found by a model tester on 0.3.0.

**Symptom.** Workers added keys to a shard while its backfill was delayed. The joiner ended at 147% of `memory.replicas`.

**Cause.** The reservation was the shard's size at the consent minus all that the joiner held, new writes included.

**Fix.** While a shard is not fully replicated, its owner's heartbeats carry its size, and the reservation follows that.
Subtracting only the backfilled bytes would count each overwritten blob twice, and refuse writes that fit.

**Cost.** One byte per shard in each heartbeat, and eight more during a repair.

**Test.** `SavedReplicaScenario.NewBlobsDoNotConsumeTheReservationOfABackfill`.
