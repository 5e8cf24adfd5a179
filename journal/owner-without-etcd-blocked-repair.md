# An owner without etcd blocked the repair of its shards

Found by a model tester, on real processes.

**Symptom.** One node lost only its connections to etcd, and a backup of its shards crashed. No put succeeded in 41 s,
although etcd and spares were available.

**Cause.** Only the owner replaces a backup, and its swaps never arrived. It kept sending heartbeats, so nobody replaced it.
Its drains and its records of full replication had the same dependency, and so had a takeover by backups without etcd.

**Fix.** `RecordProposer` sends a swap that etcd has not answered within a retry timeout to a random responsive peer, which
proposes it and returns the stored record. It sends no copy while etcd confirms the node's other swaps.

**A bug in the first fix.** A model tester found that such a node then never exited on SIGTERM. It handed over its shards
through peers, the balancer did not know of the drain and returned them, and each change counted as progress. Changes now
count only once etcd lists the node as draining, so it saves its replicas after `drain_timeout` (`DrainWithoutEtcdEnds`).

**Rejected.** A takeover by a backup that suspects the other backup would cover only this case, and would start terms
whenever two members disagree about a third.

**Cost.** One retry timeout for each record of such a node. While etcd is down or stalled, each pending swap is repeated
by a peer too.

**Tests.** `OwnerWithoutEtcdReplacesACrashedBackup`, `BackupsWithoutEtcdReplaceACrashedOwner`; mutation
`proposal_needs_a_connection_to_etcd`.
