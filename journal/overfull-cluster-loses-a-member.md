# An overfull cluster of three does not take a removed member back

**Found by** the simulator, as `no_progress` in seed 34163.

**Symptom.** `memory.replicas` is 1,432 bytes, and two nodes hold 2,023. A late swap removes the third from three shards, and it refuses
to rejoin two of them for lack of memory. A key of one expires. Two members cannot commit its delete, so its reads stay `unavailable`.

## Writes exceeded the limit

No repair was involved: the nodes were full 20 ms after the first write. The trace shows the first two causes, and reading found the others.

| Cause | Fix |
|---|---|
| Each member reported its whole free memory, and every owner spent it without asking. 200 concurrent puts to 18 shards reached 288%. | A member reports a *write allowance*: its free memory, at most an eighth of the budget, divided by its replica count. An owner subtracts its uncommitted entries, and asks for consent beyond that. |
| The consent to a small write reserved nothing, so concurrent writes all got the same bytes. | It reserves them until the entry arrives, as for a large value. |
| An overwrite needed no memory, even if its key was deleted before it was ordered and another put had taken the room. | The growth counts from the end of the log, and the owner asks again if it has risen. |
| A spare counted neither reserved nor uncommitted writes. | It counts them, except for [overwrites](uncommitted-overwrites-in-replica-memory.md). |

**A bug in the first fix.** Only 5 of those 200 puts succeeded, because each reserved memory on one member and got `out_of_memory` from
another. A write that lacks only reserved memory now gets `resource_exhausted`, which its origin retries.

**What remained.** A patched simulator reported committed blobs above nine eighths at any instant in 38 of 2,000 seeds before, and in 13 with
the first fix; a blob there is up to half of the budget. A later measurement gave 15, and 8 after one more fix. Those 8 include exceptions that the
patch does not know: three traces show joins without a consent, which the simulator forces, and one suggests an empty node. We did not explain three.

| Cause | State | Test |
|---|---|---|
| A put took the memory of another shard's uncommitted delete, and committed first. | Fixed: a member answers `resource_exhausted`, which the origin retries, if either order could exceed nine eighths. | `PutWaitsUntilTheDeleteWhoseMemoryItNeedsHasCommitted` reached 150% without it. |
| A shard grows after its spare has consented. | [Fixed later](placement-table.md). A check before the proposal would miss the writes during the swap, and starve the moves of growing shards. The joiner would have to refuse its backfill and be replaced. | `ShardThatGrowsDuringAMoveFitsOnItsNewMember` |
| A write waits for one member for over 2 s, and another member's reservation expires. Its consent still counts (seed 481). | Open. A `StageReply` names no request, so the owner cannot tell its age. That needs a change of the message, which we did not try. | `ConsentEndsWithItsReservation`, expected to fail |

## The member did not rejoin

It held both shards as retired replicas, which stay until the shard has three copies. So its refusal saved nothing, and lasted forever.
It now consents if the shard is no larger than its retired replica, once all spares have been asked in vain. It must not consent earlier,
because a spare with room lets it free that replica.

**Cost.** A put that adds bytes takes one more round trip once its shard's uncommitted entries exceed the allowance: with 32 GiB and 24
replicas per node, 94 MiB. `used_bytes` of a node that rejoins can be above nine eighths, because it omitted the retired replica before.

**Tests.** `ReplicaBudgetScenario`. Four of its six tests fail without the change. The other two need the new consent, and fail with
their mutations in `mutations.toml`.
