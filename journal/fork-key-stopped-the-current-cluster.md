# A starting node stopped the healthy current cluster

**Found by** a model tester, on real processes, in the fix for a [fork after a restart](fork-after-a-restart.md). No release has it.

| Trigger | Symptom |
|---|---|
| One node that ran on a restored etcd had a clock that was 1 h behind. After the current data was back, a forked node started. | All current nodes exited, and advised a rebuild without their files. It returned 40 of 40 old values. |
| A cluster was recovered on a snapshot with `declare-destroyed`, and a declared node booted with its file. | All nodes exited. |

**Cause.** A node whose records began earlier by their wall-clock times stored the key `fork` in etcd, which ended all nodes that read it.
Neither the times nor a file can show which branch the operator uses.

**Fix.** The key is removed. Running nodes stored it on the same evidence, so they no longer do either. The starting node refuses, and
keeps its file. Requiring the clocks of two nodes and exempting declared nodes was rejected: nodes can share a wrong time source, and a
snapshot cannot declare a node that it does not know.

**Cost.** Forked nodes again serve until a current node reaches them or the current data is back, and the start of a node with a current
file does not end them. The expected failures `test_partition_across_a_restore.py` and `test_snapshot_without_running_nodes.py` show that.

**Tests.** `test_file_from_a_fork_with_a_slow_clock_stops_no_current_node` and `test_file_of_a_declared_node_stops_no_node_on_the_snapshot`.
