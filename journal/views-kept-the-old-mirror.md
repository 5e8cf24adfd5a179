# Open views kept the whole mirror of a stopped daemon

**Found by** two model testers, one of whom held model weights through a rolling restart.

**Symptom.** 80 MiB of views kept 564 MiB of a 1 GiB node's shared memory after a restart, and a paused worker without views kept all of it.
That memory stayed charged to the daemon's cgroup, so the kernel killed each new daemon.

**Cause.** One mapped page keeps a whole memfd. A worker copied its views only up to 64 MiB, and the daemon freed nothing.

**Fix.**

| Case | Change |
|---|---|
| The daemon stops | `MirrorTrimmer` frees every page that the [last scan](views-in-a-stop-during-a-load.md) found unpinned. It runs when the last value is released, because the save and the disk log's thread read values until then. It needs nothing of the workers, so it covers paused ones and the library of 0.5.0. |
| Pinned pages remain | The next daemon counts them as its own memory where its cgroup has no room for both, and so caches less. The limit on views had already set that much aside beside the replicas. |

**Rejected: always copying.** 32 workers that share 2 GiB of weights would need 64 GiB after each planned restart.

**Undone: copying after a crash.** Each worker copied all its views, 8 MiB at a time, while the rest fitted in its free memory. But all workers
share that memory: a model tester ran 32 with views of 96 MiB in one cgroup, and the kernel killed 8, while 18 still mapped the file.

**Still open: a crash beside a paused worker, or beside views above 64 MiB.** Only that worker can unmap the file.
With the accounting alone, the next daemon survived, but took shards and then refused their puts. So it
now waits, and logs the cause, while the remains leave less than `memory.replicas`. A second process that holds the mirror, the regions and the
sockets could trim after a crash. It was not built: it dies with a container, and outlives a killed daemon in its cgroup, which tools do not expect.
Two more designs were not built. One copy that all workers share needs a file that each can write, so one worker could change the views of another. The next daemon could trim the file if each worker
held byte-range locks on its pinned pages, but a forked child shares those locks with its parent, and a wrong lock would zero an open view.

**Cost.** The code of a hit is unchanged.

**Tests.** `tests/faults/test_views_across_restarts.py` and `ClosedMirror.*`.
