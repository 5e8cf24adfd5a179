# A separate cluster from copied files and the original block each other's start

**Open.** Found by a model tester, on real processes. It is a regression: 0.3.0 starts in both cases.

**Symptom.** A separate cluster is rebuilt from copies of the saved files, and one of its nodes runs at the address of a drained node
of the original. After a planned stop, none of the original's three nodes starts, and the error advises a rebuild (2 of 2 runs).

In a variant, no address is shared, but the running original has been rebuilt twice since the files were copied. None of the copy's
three nodes starts (2 of 2 runs). It has no test.

**Cause.** `Admission::may_follow_snapshot` takes a daemon with the same cluster ID and a higher node ID for a successor of this
cluster. Every rebuilt copy has both.

**Untried fix.** For another history, also require the greeting's `node_name` to equal the name in the probed record. That narrows
only the first case. No fix was attempted, for lack of time.

**Test.** The expected failure `test_start_ignores_a_copy_of_the_cluster_at_the_address_of_a_drained_node` in
`tests/known_issues/test_reused_peer_address.py`. It passes if the copy uses another address.
