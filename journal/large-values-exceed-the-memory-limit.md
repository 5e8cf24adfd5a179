# Large values exceeded the memory limit

**Found by** a model tester. With the default `memory.total` of 1 GiB, concurrent reads and writes of 128 MiB blobs took a daemon
to 1,155 MiB, against a limit of 1,088. 0.3.0 does that too.

**Cause.** The budgets for writes, replicas' staging, preloads, reads and retained values are separate, and each admits one value
beyond its limit. Also, a value that overflowed to the heap counted only at the next measurement, the arena's free pages were
returned only after that, and compaction held a second copy of it.

**Fix.** The budgets still order the operations. Each also calls `MirrorWriter::make_room` just before it allocates, which compares
the process's pages with the limit, returns free pages, and has the cache evicted if that can be enough. Appends and recovered logs
do not wait, because the writes that hold the memory may be waiting for their commit.

Two nodes that each hold their own write may have no room for the other's. The worker's staging file keeps the value, so a write
that is refused while its node is short of memory releases its copy and starts again after a random delay.

| Option | Verdict |
|---|---|
| Admit any value while a budget is below its limit | Worse: a model tester saw the bug with 64 MiB blobs in 4 of 4 runs instead of 1. |
| One budget for all | Not built: it deadlocks. |
| Admit an own write only if a second value of its size fits | Not built: a full default node could not overwrite 256 MiB. |
| Release the values that are retained for other nodes' pulls | Not built: an append with two large values could pull them forever. They expire within 4 s. |

Peak MiB above `memory.total` with one writer and two readers on each node, in one run of 15 s on a busy machine:

| Nodes, total, values | Before | After | Puts before, after |
|---|---|---|---|
| 3, 1 GiB, 256 MiB | 162 | 6 | 8, 4 |
| 5, 256 MiB, 5 to 64 MiB | 83 | 46 | 98, 74 |

**Cost.** Near the limit, large writes and reads wait, and a write can be copied several times. A value that cannot fit beside the
replicas and the open views now fails instead.

**Test.** `tests/faults/test_large_values.py` reached 204 of 128, 204 of 192 and 352 of 320 MiB without the fix.

**Simulator.** It refuses every third pull of a node with little staging memory, until all faults end. The first version stopped
these refusals early, after untraced failures. With refusals that never end, 4 of 3,000 seeds fail as `no_progress`:

| Seed | All faults end | The failing write | Attempts | Refusing member, in rotation |
|---|---|---|---|---|
| 583 | 3.4 s | 10.0-17.6 s | 34 | 4, 2, 1 |
| 647 | 4.0 s | 17.8-25.4 s | 34 | 2, 4, 1 |
| 653 | 2.3 s | 24.0-31.7 s | 32 | 4, 3, 5 |
| 1398 | 8.1 s | 17.2-24.9 s | 34 | 5, 2, 4 |

In each trace it is the final check's write, and no other value is staged. The three counters are out of phase, so the injected fault
hits one member in every attempt, and the write correctly ends as `resource_exhausted`. The checker demanded progress "without
faults" during a fault that never ended. The other members release their copies on purpose, because keeping them deadlocks two writes.
