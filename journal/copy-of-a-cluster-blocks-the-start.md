# A separate cluster from copied files and the original block each other's start

**Open.** Found by a model tester, on real processes. It is a regression: 0.3.0 starts in both cases.

**Symptom.** A separate cluster was rebuilt from copies of the saved files, and one of its nodes ran at the address of a drained node
of the original. After a planned stop, none of the original's nodes started. With no shared address, the copy's nodes refused to start
if the running original had been rebuilt twice since.

**Cause.** The admission takes a daemon with the same cluster ID and a higher node ID for a successor of this cluster, on an etcd that
a backup has since replaced. Every rebuilt copy has both.

**Failed attempt.** The admission ignored a daemon with another history if it had other etcd endpoints that worked. But a cluster that
was rebuilt in a new etcd sends the same greeting to a node whose config still names the old one, and such nodes then
[served stale reads](old-etcd-beside-a-rebuilt-cluster.md). A refused start is the lesser fault, so the rule was undone.

**No safe fix exists without new input.** A copy and a move to a new etcd consist of the same commands on the same files, and differ
only in whether the operator still wants the old etcd. The starting node must serve in one case, and would serve stale values in the
other. Node names and addresses can change or stay in both. The times of the rebuilds would decide only the second case, and a wrong
clock would then cause stale reads. The operator would have to say that a rebuild makes a separate cluster, with its own cluster ID.

**The error** advised only a rebuild. It now names the node that answered and its address, and gives the remedy for a copy and for
wrong `etcd.endpoints` first. `test_node_refuses_the_old_etcd_beside_the_rebuilt_cluster` tests that.

**Tests.** The expected failures in `tests/known_issues/test_copy_of_a_cluster.py`.
