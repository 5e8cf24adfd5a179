# Current nodes exit as forked if they never read the restored etcd

**Open.** Found by a model tester, on real processes.

**Symptom.** Three nodes followed a restored etcd during a partition, while the current nodes were paused or could not reach etcd. The
current data was put back, and the partition ended. Current nodes then exited as forked, although etcd had their records, and their error
advised a rebuild without their files. In the simulator, the three forked nodes and three of the six current nodes exit.

If the forked nodes had restarted and could not reach etcd, only the current nodes exited, and linearizable reads returned the old value
(4 of 4 runs). Current nodes that had refused the restored etcd exited too, if a forked node learned its record during a later restart of
etcd (4 of 5). These two variants have no test.

**Cause.** Each branch learned its last shard record while the other could not read etcd, so
`BranchArbiter::is_peer_mark_from_outage` is true on both.

**Failed attempt.** A node that uses etcd ignored that rule if its peer does not. The current nodes then continued. But while etcd has
the forked data, the forked nodes meet the same condition, and all three kept running after the partition.
`ForkEndsIfOnlyItsNodesUseEtcd` now tests that case.

**Untried fixes.** Ignore the rule only if the proposal times also identify the peer as the fork; a wrong wall clock would then keep a fork
running. Or compare the ages of the two shard marks, which a record that a node learns late can reverse.

**Test.** The expected failure `CurrentNodesOutlastTheFork`.
