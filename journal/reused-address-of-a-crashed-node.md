# Another cluster at the address of a crashed node blocks the start

**Open.** Found by a model tester, on real processes. 0.3.0 also fails.

**Symptom.** A node crashes and is replaced, and a daemon of another cluster with the same `cluster.name` then runs at its address.
After a planned stop, none of the four nodes starts, and the error falsely suggests that etcd has lost data (2 of 2 runs). Another
`cluster.name` avoids it, unless that cluster runs 0.3.0 (1 of 1 run).

**Cause.** `Admission::handle_probe` ignores another cluster only at the address of a node that is recorded as stopped, and
`start_probes` skips only nodes that were declared destroyed. The record of a crashed node is neither.

**Untried fix.** The tester suggested none. The cause points to extending one of these two filters to crashed nodes, which must
still detect an etcd that has lost its data while nodes run. No fix was attempted, for lack of time.

**Test.** The expected failure `test_start_ignores_another_cluster_at_the_address_of_a_crashed_node` in
`tests/known_issues/test_reused_peer_address.py`. It passes if the other cluster uses another address.
