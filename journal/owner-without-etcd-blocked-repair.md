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

## Most nodes without etcd

A model tester saw a write wait 3.5 s when a node failed while 6 of 8 were cut off from etcd. In the simulator, with 9 of 12 cut
off, four seeds stalled writes for 7.7 to 10 s, failed three, and let cache leases expire. Each request went to a new random peer, so
each of the several swaps of a failover had to find a connected one again, with a backoff.

A node now keeps the peer that has stored a record, and otherwise tries one more peer in each retry timeout, none twice. The same
seeds stall for 2.3 to 3.8 s, with no failure and no miss (`CrashWithPartialEtcdOutage`). That still exceeds N
(`PartialEtcdOutageDelaysAFailover`, expected to fail). Sending to eight peers at once was rejected without a run, because a stalled
etcd would get eight copies of each swap. A first version, in which only the first proposal searched, took up to 5.7 s.
