# Quotas decided on elapsed time instead of answers

Model testers found six symptoms on real clusters, and a model's review of the design found the last one.

| Symptom | Cause | Fix | Scenario |
|---|---|---|---|
| `quota_exceeded` in an empty prefix, 10 of 10 | A refusal assumed that all deletes were reported after one interval. | It counts only shards whose owners repeat a sequence number that the coordinator issued after the write arrived. | `PutAfterDeletesGetsTheirRoom` |
| 28 times an evictable quota during one pause; 2.3 times during a change of another policy | After 250 ms without a grant, each owner admitted the whole room. | An owner spends only credit. A change keeps the counts of the policies whose keys are the same. | `OwnersSpendOnlyTheirCredit`, `ChangeOfAnotherPolicyKeepsTheCredit` |
| Puts passed after `delete_policy` had filled a quota | Credit ended only with a new quota. | It also ends with new keys, or a skipped revision. | `ChangeThatAddsBlobsToAQuotaEndsItsCredit` |
| 1.89 times the quota with three paused nodes | After 3 s, an unheard shard counted as empty. | No credit is added until all shards are reported. Owners keep what they have. | `NewCoordinatorDoesNotTakeAnUnheardShardForEmpty` |
| 32 MiB in a quota of 20 | An overwrite was checked only before its transfer, during which its key was deleted. | It is checked again before it is ordered. | `StagedOverwriteOfADeletedKeyNeedsRoom` |
| Room granted twice | The coordinator forgot the credit of a silent owner, and assumed that each reply arrives. | Reports name the remaining credit. It stays taken until each shard of that owner is reported again. | `CreditOfASilentOwnerIsNotGrantedAgain` |

## Options

Those without a measurement were rejected by argument.

| Question | Option | Result |
|---|---|---|
| Silent coordinator | Admit the room, or a fixed part of it | The excess grows with the number of owners. |
| | Spend only credit | Chosen. Credit is half the free room divided by the nodes, so a prefix with ample room does not wait. |
| Unheard shard | Grant nothing | Chosen. A lost shard stops the growth beyond the owners' credit, if the coordinator changes meanwhile. |
| | Count the previous total | It counts all other shards twice, and stops a prefix that is half full. |
| | Count the fullest shard | Built first, for shards without a responsive member. `quota_overshoot` failed in 2 of 3,000 seeds with policies: an owner that the coordinator did not hear went on spending its credit. Only a replicated ledger would know that. |
| Refusal | Wait for all owners | A silent owner would delay each refusal, and a lost shard prevent it. |
| | Sum the owners that have answered | Chosen. That is a lower bound, so it is always safe. |

The first version gave up its credit as soon as a recall arrived. When the grant came in the same event, the waiting write never got it, and
two writes waited for good (`no_progress` in one of 4,000 seeds). The next report now gives it up (`RecallLeavesAWaitingWriteItsCredit`).

## Cost

| Case | Before | Now |
|---|---|---|
| Paused coordinator, 7 real nodes, 1 MiB into a quota of 1 GiB; one run | 4 ms | 3 ms |
| The same into a quota of 4 MiB, which is beyond the credit | 0.27 s | 0.83 s |
| A refusal on those nodes, median of 200 | 2.9 ms | 2.9 ms |
| 32 simulated nodes, 3,980 refusals | 1.3 s | 2.8 s |
| 4,000 blobs through an evictable quota of 100; of 1,000 | 2.0; 0.37 s | 2.0; 0.36 s |

While a shard has no responsive member, a put into a full prefix can end as `unavailable` instead of `quota_exceeded`. A new coordinator or
a new quota then adds no credit until the shard returns or its loss is accepted. Before, that wait ended after 3 s.

## Checks

The simulator had compared the use with the quota only after the faults. `quota_overshoot` now checks it every 10 ms of each seed, without
a tolerance. `DelayedNodeScenario` pauses each node, and cuts off etcd, just beyond each timeout, and requires exactly the puts that fit to succeed.
The checker of real runs had exempted three kinds of fault, and the 3 s before each put. Both exemptions are gone.
