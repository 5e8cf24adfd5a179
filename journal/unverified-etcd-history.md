# Nodes did not verify which etcd data they used

Model testers found five symptoms. A failover wrote to an empty etcd, so a wiped member in a cut-off rack gave shards a
second owner. One wiped member stopped all failovers although two had the data. With lower revisions, after a rebuild or
a copy of the keys, declared nodes kept serving and no swap matched again.

**Cause.** A swap compared only its own key, and an empty etcd satisfies "absent". The regression check compared values
but not revisions, and the client stayed with any endpoint that answered.

**Fix.** Each swap has a guard: the history ID, the node's own record with its token, and the newest known record. Reads
carry the history ID and that record. An endpoint that fails the guard is skipped. A node that refuses etcd still looks
there for a declaration with its token.

The guard accepts a later revision of the newest record. Equality would be stricter, but in a failover that record is a
shard's, which changes again at once. Two live etcds that both have the current data remain indistinguishable: to the
nodes that reach only one, that is the same as putting the data back.

**Cost.** Up to five more comparisons in each transaction. The first nodes of a new cluster ask every endpoint.

**Tests.** `test_etcd_history.py`, `EtcdGuardTest` and `HistoryScenario`. The simulator reports `unguarded_swap`.
