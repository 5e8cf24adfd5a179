# A node above its replica limit refused to rejoin

Found by a model in the [review of the tests of 0.5.0](release-test-changes.md).

**Symptom.** A repair had put a node above `memory.replicas`. After its restart with SIGUSR2, some of its shards kept two copies for five minutes.

**Cause.** The rejoin counted as a voluntary move, which may not exceed the limit. But the loaded replicas already took that memory, and the refusal did not end the substitute's delay.

**Fix.** A node that has kept its replica rejoins under the limits of a repair, and no other node competes with it. Ending the delay instead would have copied the shards for nothing.

**Cost.** The node stays above its limit until balance relieves it, as before the restart.

**Test.** `NodeAboveItsReplicaLimitRejoinsAfterARestart`.
