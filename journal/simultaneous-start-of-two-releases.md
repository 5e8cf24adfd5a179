# Daemons of two releases that started together all kept running

A model tester started four upgraded daemons and an old one while etcd was paused. All five registered, and the old one
only logged rejected connections.

**Cause.** The admission probed only the nodes in its snapshot, and only until one answered.

**Fix.** The first registration with a token requires that no record has changed since its snapshot, and the admission
probes up to 24 running nodes without a token. An old daemon that registers later cannot read the new record and exits,
although it has changed its own by then.

**Cost.** Daemons that start together in a new or upgraded cluster can repeat their admission. A silent node without a token
delays each start by one probe timeout until it is declared destroyed.

**Tests.** `HistoryScenario.EarlierReleaseThatRegistersDuringTheAdmissionIsDetected` and
`test_one_release_exits_if_both_start_together`.
