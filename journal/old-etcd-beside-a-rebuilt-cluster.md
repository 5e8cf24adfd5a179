# Nodes started on the old etcd beside the rebuilt cluster

**Found by** a model tester, on real processes. 0.3.0 has it too. It had been fixed, and the fix for a
[copy of a cluster](copy-of-a-cluster-blocks-the-start.md) brought it back.

**Symptom.** A cluster was rebuilt in a new etcd. The old one still ran, and three configs named it. Those nodes became ready: 38 to 40
of 40 linearizable reads were stale, and the real cluster lacked all 40 of their acknowledged puts.

**Cause.** `Admission::may_be_own_cluster` took the rebuilt nodes for a separate copy, because they had other etcd endpoints.

**Fix.** The endpoints no longer excuse a daemon that has this cluster's ID.

**Cost.** A copy can block a start again.

**Test.** `test_node_refuses_the_old_etcd_beside_the_rebuilt_cluster`.
