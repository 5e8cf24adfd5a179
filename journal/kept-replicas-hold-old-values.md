# A returning node waited for the memory of its own old values

**Symptom.** Four nodes with 128 MiB, of which 100 MiB for replicas, one full shard, and every blob overwritten while a backup restarts.

| Values | Before | After |
|---|---|---|
| 300 kB | The backfill never ended, and nothing was logged. | The whole test takes 4.6 s. |
| 60 kB | The node peaked at 207 MiB, above the total plus 64 MiB. | Within that bound |
| 60 kB, 32 shards, 64 MiB | The substitutes reached 134% of `memory.replicas`. | Within nine eighths |

**Cause.** The kept replica stayed unchanged until the new one was complete, so the node held both values of each changed key. Its consent had
assumed that the two replicas share all values. A node that returns from a partition has the same replicas.

## Options

| Option | Verdict |
|---|---|
| Discard the kept replica when memory is short | Rejected. If both complete members crash, it is the last copy of the unchanged blobs. |
| Drop its superseded values before their successors arrive | Rejected. It would show an absence that never existed, and a salvage would lose the key instead of getting an older value. |
| Catch up in place, without a second replica | Not built. Recovery and salvage assume that a replica has no gap between its base and its log. |
| Give the kept replica the newer committed state of each key, as a shared buffer | Chosen. A backfill could always install versions from after the reader's commit, so the kept replica is then like any source that is ahead. |

Only the last one was built. Each of its parts has a scenario that exceeds the budget without it:

| Part | Workload that needs it |
|---|---|
| Adopt the blobs of pages and of new log entries | Overwrites |
| Erase the keys that a complete source does not list, 1,024 per event | A generation is deleted and another one written |
| Defer grown values to a second pass | The new generation sorts before the old one |
| Start second passes after all first passes | The deleted blobs are in other shards |

A first pass for every restart would list all keys twice. So it defers only what exceeds the free budget, and usually is the only pass.
Deferred inline values cross the network twice.

Three details follow from changing a retired replica. The disk log must stop observing it, because a checkpoint is a state at one index. The downtime
of a loaded replica must not shorten the time to live of an adopted blob. And its log epoch no longer bounds the term of its blobs, so a
node that has any replica from an unknown term serves none of that shard.

**Cost.** Four nodes with 600,000 small blobs, of which 1,000 change during a restart, on three shared cores. Two alternating runs of three restarts each:
full replication returned after 1.46-2.31 s before and 1.46-1.87 s after, and the returning daemon used 1.12-1.44 s and 1.12-1.29 s of CPU time.

**Not covered.** A replica from before an accepted loss stays unchanged until the salvage has been copied.

## Substitutes

The owner charged an overwrite its growth, which is zero, but a substitute lacks the old value. Charging the whole size at the owner would also refuse
each later overwrite of a hot key. So the member computes what it lacks, beyond its reservation for a backfill, and the owner of an under-replicated
shard asks whenever the whole size exceeds the allowance.

These copies first could use the whole repair margin. Nodes then reported up to 113.0%, probably because of uncommitted overwrites, and had no memory left for a
repair. They now get half of it.

**Tests.** `KeptReplicaScenario.*`, `test_overwrites_during_a_restart.py`, and five mutations in `restart.toml`.
