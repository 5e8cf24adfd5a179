# Files of 0.4.0 were refused for good after ten minutes

**Found by** a model tester, who started some nodes later than `protocol.departed_node_retention` in the upgrade. They waited with "etcd was restored from an older state".

**Cause.** A file of 0.4.0 has no position in the record log, so each of its records must have a successor in etcd. The cluster deletes the records of departed nodes,
and the check took a missing record for a regression.

**Fix.** A missing node or removal record is accepted if its ID is at most the last deleted ID. Release 0.5.0 stores that ID too, and a refused daemon changed no file, so
nodes that it has refused join once they are upgraded. The shard records are still compared, and they are what reveals another branch.

**Rejected.** Keeping the records until all nodes of 0.4.0 have returned: a drained node may never return, and it would not help where they are already deleted.

**Test.** `test_nodes_that_start_after_the_deletion_of_departed_nodes_use_their_files`.
