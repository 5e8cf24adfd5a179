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

**Connections that outlast the partition.** A developer's repeated runs showed no handshake after a short partition in 2 of 70
runs, and both branches kept serving. A node that cannot use etcd now also sends its greeting with each reply to a request for
records. `ForkEndsOnTheConnectionsFromBeforeThePartition` tests that. It [did not suffice](fork-on-open-connections.md).

**During the partition**, ending the fork through etcd [was unsafe](fork-key-stopped-the-current-cluster.md).

**No fix is possible** while no current node runs. In one run, the other nodes crash at the time of the snapshot and etcd restarts. In
another, they continue, and are paused when etcd is restored. The three nodes receive the same bytes in both. They must take over in
the first, in which only two members of the shard have crashed, and any read that they answer is stale in the second.

**Waiting does not help** either, since the partition can outlast any limit. A takeover that needs all but two of the recorded nodes
would stop the three of six nodes in the test, but not three of five, whose two peers have replaced the third member by a node that
joined after the snapshot. To those three, that is two crashes, after which P7 requires a takeover without an operator. The rule would also
stop all failovers of a large cluster while three nodes are down. The documented procedure avoids the case: it restores no older
snapshot, and a rebuild requires that the cut-off nodes are stopped or declared. A [false declaration](false-declaration.md) remains.

**One peer can stop a majority**, as a model tester found by reading, if it alone learned a lost shard record during the majority's
outage. That stays. Its greeting is the same if two unreachable nodes acknowledged writes with it, and then the majority serves stale
values. The nodes keep their replicas, and start again once that peer is stopped.

**Tests.** `tests/operations/test_forked_cluster.py`. The expected failure `tests/known_issues/test_partition_across_a_restore.py`
shows the time before the fork ends.
