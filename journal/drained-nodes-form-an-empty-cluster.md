# Nodes without a saved file formed an empty cluster on an emptied etcd

A model tester stopped a cluster that had grown from three to six nodes, and started it on an empty etcd. The three nodes with
saved files exited. The three drained ones created a cluster, answered `not_found` for 20 of 20 acknowledged blobs, and took a
`put --if-absent` of an existing key. Crashed nodes did the same.

**Cause.** The admission used the cluster ID in `last-record.bin` only if etcd held that cluster.

**Fix.** A node whose `last-record.bin` names a cluster exits if etcd holds none or another. It does not register, because a new node would
count it toward `cluster.expected_node_count`. A file with another `cluster.name` is ignored.

**Cost.** A deliberate re-creation, or a move to another cluster of the same name, must remove `last-record.bin`, as it must remove `replicas.bin`. The tests
that register a crashed node in an empty etcd now remove that file.

**Limit.** Nodes that have neither file, such as new ones or those that drained under 0.3.0, cannot distinguish an emptied etcd from
a first start. Enough of them still create a cluster, which the other nodes refuse. No fix is possible, because a first start must succeed
without an operator. `tests/known_issues/test_blank_nodes_on_an_emptied_etcd.py` shows it.

**Tests.** `test_nodes_without_saved_files_refuse_an_empty_etcd`, `test_crashed_nodes_create_a_cluster_with_another_name`,
`test_crashed_node_refuses_a_cluster_that_new_nodes_created`. The simulator has no `last-record.bin`.
