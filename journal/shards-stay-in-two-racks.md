# Some shards stay in two racks after a node of a nearly full rack restarts

**[Fixed later](placement-table.md).** Found by a model tester, on real processes.

**Symptom.** In racks of 5, 4 and 3 nodes, the smallest was 96% full. One of its nodes crashed and restarted. One or two of 96 shards then kept two
replicas in another rack, in 3 of 3 runs. With the cluster 55% instead of 72% full, none did.

A second tester filled racks of 10 and 2 nodes until a put failed, and drained and restarted one of the two. Then 8 to 25 of 96 shards had all
replicas in one rack, against 11 to 18 before the balancer's last two fixes. In 3 of 6 runs, records still changed after a minute. That is not traced.

**Cause**, by reading. `Balancer::separate_neighbors` ranks the distance in name order before the replica count. For those shards it always
proposes a full node, which refuses, and never the restarted one.

**Untried fix.** Skip the targets that have refused. The balancer does not learn of refusals.

**Test.** The expected failure `ShardsReturnToARestartedNodeOfANearlyFullFailureDomain` shows the same effect with racks of 3, 3 and 2 nodes.
Its cause was not traced, and may be the margin of memory that a move needs.
