# With three racks, a spare stayed overfull after a crash

**Found by** a model tester, on real processes, while it tried to break the [batches of spares](spares-multiply-heartbeats.md).

**Symptom.** One of 35 nodes in three racks crashed while the replicas were 82% full. One node of that rack then stayed at 101-110% of
`memory.replicas`, and 10-21% of the puts of new keys failed until the crashed node returned. That happened in 3 of 5 runs with the batches.
Without them, 0.5% of the puts failed in 1 of 5 runs.

**Cause.** The balancer's only target was the emptiest node of the cluster. That was in another rack, where each shard already had a
member, so no move was possible. The batches only enlarged the excess.

**Fix.** A backup can also move to the emptiest node of its own failure domain.

**Cost.** A cluster with few failure domains now makes those moves. Puts can still fail between the repair and the moves.

This fix gave [an older bug](refused-moves-caused-endless-moves.md) a further trigger.

**Test.** `ReplicasEvenOutWithinTheFailureDomainOfACrashedNode` fails without the fix.
