# Drained nodes served old values on a restored etcd

A model tester restored etcd from the backup of a full stop, since which one node had stayed off. Two drained nodes joined
that node, and 55 of 100 linearizable reads returned overwritten values.

**Cause.** Only the saved file carried a node's knowledge over a restart, and a drained node has none.

**Fix.** Such a node keeps its last record in `last-record.bin`, and its next admission requires that record. The file applies only
to its own history of etcd, so a rebuild needs no cleanup. A node also writes it when it joins, for the case of a crash.
A snapshot from between that start and the crash stays undetected by it, as does any snapshot by a new node.

**Cost.** One small write at each start and after a drain. A node that ran on a restored etcd needs the file removed
once the current data is back.

**Test.** `test_node_without_a_saved_file_refuses_an_older_etcd`.
