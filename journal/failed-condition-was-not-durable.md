# The failed condition of a durable write reported a state that a power loss undid

**Found by** a model tester, from a limit in the manual. A key for which a durable delete gave `not_found` returned after a power loss.

**Cause.** The owner waited for the disks only after a success.

**Fix.** It waits for every result of a durable write. From cluster version 7 on, the writer also asks again if a new owner's reply does not
say so; an owner of 0.5.0 never says it for a failure.

**Cost.** Such a failure takes one sync, as a success does.

**Tests.** `FailedConditionOfADurableWriteWaitsForTheDisks`, `InheritedFailedConditionOfADurableWriteWaitsForTheDisks`. In seeds, such a failure
counts as a sync of its shard.
