# Nodes that were cut off across a restore of etcd kept serving after the partition

**Found by** a developer, on real processes.

**Symptom.** Three nodes that were cut off from all others and from etcd since its snapshot took over shards on the restored etcd,
and served 40 of 40 old values. They continued after the partition had ended.

**Cause.** Until they reach another node, they receive exactly what they would if the others had lost etcd instead, and must then
take over. No rule can prevent that. Afterwards, each side only rejected the other's connections.

**Fix.** `BranchArbiter` decides in the handshake which side has followed the restored etcd, and those nodes save their replicas
and exit. Each greeting has the sender's last shard record and its age. A node exits if the records contradict, and

- it lacks the peer's record, which the peer learned while this node could not read etcd, or
- the peer lacks this node's record, which it learned while etcd lacked records that the peer has since found there again.

**Rejected rules.** Stopping the side that agrees with etcd stops the current side after the data is put back. Stopping both lets
one node that started on a restored etcd stop the cluster.

**Cost.** The greeting is larger. A current node that could not read etcd from before a restore until after the current data was put
back also exits if it meets such nodes. It keeps its replicas, and can start again.

**Still open**, by reading: the outages are known only to the process, so nodes that restarted during the partition continue, as do those
whose [peers restarted](fork-after-a-restart.md). So do
those whose outage had no failed read and lasted under two poll intervals, those whose peers changed no shard record, and those whose records [contradict none](fork-of-a-shard-record.md).

**Tests.** `tests/operations/test_forked_cluster.py`. The expected failure `tests/known_issues/test_partition_across_a_restore.py`
shows the time before the partition ends.
