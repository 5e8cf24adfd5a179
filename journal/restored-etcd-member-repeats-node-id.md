# A restored etcd member gave a starting node the ID of a running one

**Found by** a model tester, before the release. Release 0.3.0 did not skip endpoints, so its daemon exited here.

**Symptom.** One of three etcd members was restored from an older backup, as a cluster of its own. A new node registered
in the other two with the ID of a running node.

**Cause.** The daemon took its ID and its snapshot from the restored member, which has the same history ID. Its read of a
running node's newest record then failed the guard there, moved to a current member and passed. The registration followed
it. Nothing tied an ID to the etcd that gave it, so a timeout or a hedged request could have had the same effect.

**Fix.** The transaction that increments the node counter also stores a random value in `node_allocations/NAME`. Every
request of the admission, and the registration, requires that value and its revision. The daemon therefore judges the etcd
that gave its ID, and exits if that is outdated or if only other ones answer.

**Cost.** One more etcd key per node name.
Of two daemons that start together with one name, the first exits unless it has already registered.

**Tests.** `test_starting_nodes_skip_a_restored_member` in `tests/operations/test_etcd_history.py`,
`HistoryScenario.IdFromARestoredEtcdIsNotRegisteredInTheCurrentOne` and `EtcdGuardTest.OnlyAnotherDaemonReplacesTheAllocationProof`.
