# A daemon deleted the disk log of another cluster

**Found by** a model tester, with two clusters of equal node names and one copied `persistence.directory`.

**Cause.** The loader compared only the node name. It took a lower node ID than the saved file's for an obsolete log, and merged a higher one.

**Fix.** A log whose cluster ID differs from the saved file's stops the start. `repair-etcd --new-cluster` changes the ID of a node, so the two are accepted if
the tokens of their lineage prove that one writer descends from the other. Without a saved file, the log is the node's identity, and the admission refuses it as before.

**What failed.** The first version refused a node's own log beside a file from before its join, whose cluster ID is 0. That file's record log has the ID.
`test_planned_stop_without_the_log_does_not_hide_it` showed it.

**Test.** `LogOfAnotherClusterIsRefusedUnlessItsWriterSharesTheLineageOfTheSavedFile`.
