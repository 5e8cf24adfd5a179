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

**Untried.** Comparing node names would fix only the first case, and would miss a rebuilt cluster whose nodes have exchanged addresses.
A full fix needs the operator to say that a rebuild makes a separate cluster, which would then get its own cluster ID.

**Tests.** The expected failures in `tests/known_issues/test_copy_of_a_cluster.py`.
