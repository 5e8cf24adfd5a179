# Two clusters of one name merged

A model tester created a cluster again while one node of the old one was paused. After it resumed, linearizable reads
returned the old cluster's values.

**Cause.** The handshake compared only the cluster's name and the receiver's node ID, and each etcd counts IDs from 1.

**Fix.** Both sides send their history ID, cluster ID, token, registration and newest record, and both check them. Rejecting
every peer whose record is not yet known would be simpler, but each start would then make its peers read etcd.

The first version compared the token only with a current node record. The simulator then connected a node of a restored
etcd whose name had meanwhile been registered again, so the name's earlier incarnations count too.

**Cost.** Peer message version 5. A node that knows nothing newer than the snapshot cannot tell the branches apart.

**Tests.** `test_node_of_a_discarded_cluster_is_rejected` and `HistoryScenario.NodeOfARestoredEtcdIsRejected`. In every seed,
the simulator runs the check for each pair of daemons, and reports `peer_rejected` or `histories_merged`.
