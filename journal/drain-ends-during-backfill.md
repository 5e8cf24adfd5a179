# A drain gave up while its copies advanced

Found by two model testers on 0.3.0.

**Symptom.** When all members of a shard got SIGTERM and its copy took over 10 s, they exited with code 0 and no warning.
The only copies were in their saved files, and the shard answered `unavailable`.

**Cause.** Only a change of a shard record counted as progress, and a backfill changes none until it ends. The drain also
ended at once if fewer than three other nodes were responsive for a moment.

**Fix.** A joiner sends `BackfillProgress` to the draining holders of its running and queued shards while it merges pages,
receives bytes of a large value, or waits for its own rate limit. After the first such message, a silent node has
`drain_timeout` to return. A drain that leaves shards behind logs a warning, which counts those for which it knows no
complete replica on a remaining node. The exit code stays 0, because a stop of the whole cluster ends in the same way.

A third model tester found that the drains still ended at once if one of only three remaining nodes restarted. Once copies
have begun, one remaining node now suffices (`DrainOutlastsARestartOfARemainingNode`).

Counting the pages that the draining node serves would not suffice: the joiner may copy from another holder, or have
the shard in its queue.

**Cost.** A drain takes as long as its copies, without a limit; a second signal ends it.

**Tests.** `DrainScenario.*`.

## Two more faults in the end of a drain

A model tester suspected both, and the simulator showed them.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| One of three remaining nodes is restarted with SIGTERM | The other drains ended with a saved file | It waited for `drain_timeout` like them, so they all gave up before it could return | A node that has not seen three targets during its drain stops at once, as before the first fix |
| A staggered stop of all nodes, while one has been silent | The stop lasted as long as the copies among the stopping nodes, 34 s in the test | The silent node counted as a remaining one | Only nodes that were available during the drain count |

**Cost.** If a staggered stop leaves fewer than three nodes, the last nodes to stop no longer wait for their copies. They save
their replicas.

**Tests.** `DrainOutlastsAGracefulRestartOfARemainingNode` and `SilentNodeDoesNotDelayAStaggeredStop`.
