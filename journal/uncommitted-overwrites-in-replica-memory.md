# Uncommitted overwrites counted as a shard's size

**Found by** model testers, who saw `memory.replicas` at 115-145% in full clusters with failovers, and then by a simulator seed.

**Trace.** Six full nodes with 128 MiB took overwrites while one paused, two crashed and both returned. A patched build reported
the same figure without the log entries, in another run:

| Values | Highest `used_bytes` | Before the faults | Without uncommitted entries |
|---|---|---|---|
| 4 MiB | 142% | 119% | 108% |
| 100 kB | 126% | 115% | 112% |

So repair stayed within its eighth. The rest is overwrites in flight, which count beside the blobs that they replace. They are
real memory, so the figure keeps them. Large ones have passed the check of [the total](large-values-exceed-the-memory-limit.md).

**The bug.** An owner asked spares for that inflated size too. Two members cannot commit their log, so the size never fell: in the
seed, a shard that fitted stayed without a third member and refused all writes.

**Fix.** A spare is asked for the size that the shard has once its log has committed.

**Test.** `ShardSizeScenario.UncommittedOverwriteDoesNotEnlargeTheShard` asked for 2,642 bytes instead of 1,321 without the fix.
