# Drained nodes served old values on a restored etcd

A model tester restored etcd from the backup of a full stop, since which one node had stayed off. Two drained nodes joined
that node, and 55 of 100 linearizable reads returned overwritten values.

**Cause.** Only the saved file carried a node's knowledge over a restart, and a drained node has none.

**Fix.** Such a node keeps its last record in `last-stop.bin`, and its next admission requires that record. The file applies only
to its own history of etcd, so a rebuild or a new cluster needs no cleanup. A node that crashed still knows nothing.

**Cost.** One small synchronous write at the end of a drain. A node that drained on a restored etcd needs the file removed
once the current data is back.

**Test.** `test_drained_node_refuses_an_etcd_from_before_its_stop`.
