# A failover at the end of a partition hides a fork

**Open.** Found by a model tester, on real processes, after [two fixes](fork-on-open-connections.md) that each ended only some forks on open connections.

**Symptom.** Three nodes had forked a shard on a restored etcd, the current data was back, and their connections outlasted the partition. The owner of
another shard crashed as it ended. A forked node still ran 15 s later in 25 of 27 runs, and in 10 they served stale reads. Without the crash, one
survived in 10 of 70 runs, with no stale read. The survivors exit when they reach etcd. In 4 of 5 runs the current nodes then refused the current
data, which stops failovers; a recovery from that by a restart was not tried. Restarts of all nodes after the fork served the newest value in 12 of 12 runs.

**Cause**, by reading. A forked node adopts the current record of the other shard from a message. That becomes its shard mark, by which
`arbitrate_branches` alone decides. Before it exits, it sends its own lost record, which the current nodes then miss in etcd.

**Untried fixes.** Also arbitrate with the last shard record at or below the map's revision, and ignore a peer's lost record if the proposal
times show that it is from the later branch. Both change which side exits, and there was no time to test that.

**Tests.** The two expected failures of `HiddenForkScenario`.
