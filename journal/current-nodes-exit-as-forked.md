# Current nodes exited as forked if they never read the restored etcd

**Found by** a model tester, on real processes. No release has it. **Open** where the records of one shard cannot order the branches.

**Symptom.** Three nodes followed a restored etcd during a partition, while the current nodes were paused or could not reach etcd. The
current data was put back, and the partition ended. Current nodes then exited as forked, although etcd had their records, and their error
advised a rebuild without their files.

If the forked nodes had restarted and could not reach etcd, only the current nodes exited, and linearizable reads returned the old value
(4 of 4 runs). Current nodes that had refused the restored etcd exited too, if a forked node learned its record during a later restart of
etcd (4 of 5).

**Cause.** Putting the current data back also makes etcd lose records. Each branch had learned its last shard record while the other could
not read etcd, so `BranchArbiter::is_peer_mark_from_outage` was true on both.

**Fix.** A node that meets that rule continues if two independent orders both put the peer's branch later, on the shard of the peer's mark:

| Order | What can reverse it |
|---|---|
| By the monotonic clocks, this node learned a record after the common ancestor before the peer learned its mark. | A peer that learns its record late |
| `find_forked_shard` identifies the peer's record as the fork by the proposal times. | A wrong wall clock |

It then lists that mark in its greetings, and each node with that mark exits. So the rule still ends one side, also if the forked nodes have
restarted and know no outage. The error no longer advises a rebuild without the node's file. It advises a restart on the current data, whose
admission refuses a forked node.

**Failed attempt.** A node that uses etcd ignored the rule if its peer does not. But while etcd has the forked data, the forked nodes meet
the same condition, and all three kept running. `ForkEndsIfOnlyItsNodesUseEtcd` tests that case.

**Cost.** Up to 512 bytes of memory for each shard that has changed, and up to 16 hashes in a greeting. A forked node may need a second
handshake to exit. If a wall clock is wrong and a current node also learns its record late, during an etcd outage of the forked nodes, both
orders are reversed and the current nodes exit.

**Still open.** The rule acts as before if a wall clock is wrong, if the current nodes had not completed a replacement in that shard before
the peer learned its mark, or if a branch is 32 epochs past the common ancestor. The greetings then match those of a current node that meets a
fork.

**Tests.** `UnobservedRestoreScenario`, in which four tests fail without the fix and two fail if either order decides alone, and
`test_current_nodes_that_never_read_the_restored_etcd_outlast_the_fork`. `CurrentNodesOutlastAForkWithASlowWallClock` is expected to fail.
