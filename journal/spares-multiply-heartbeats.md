# Replacing a member multiplied the heartbeats of its fellow members

**Fixed.** Found by seed 3 of `CascadeOfTakeoversEndsWithOtherSeeds`, after unrelated changes had altered its course. It served 98.78% of
the reads from 17 to 20 s after one pause, under a limit of 2,000 packets per second.

**Cause.** The first placement gives a node three pairs of fellow members, with eight shards each, and each shard chose its own spare.
Two nodes are in two of those pairs, so one failure raised their heartbeat peers from 8 to about 20. One of them also took over the
hottest key. Heartbeats took 800 to 900 of its packets per second, so its queue stayed full until it was declared slow. Its replacement
gave the next nodes 26 peers.

**Fix.** In a cluster of 32 or more, the shards that keep the same members form four batches, and each batch chooses one spare. Failure
domains, data, name distance, load and the spare's consent count as before; only the hash that breaks their ties has changed.

| 100 nodes, seeds 1 to 24 | Before | After |
|---|---|---|
| Most heartbeat peers of a node | 20-28 | 15-17 |
| Nodes declared slow, in all seeds | 5 | 0 |
| Seeds that miss a bound of the test | 3, 14, 22 | none |
| Reads served in the first 17 s, worst seed | 87.2% | 99.4% |
| Reads served in the next 3 s, worst seed | 98.8% | 99.8% |
| Record changes | 81-94, or 183-280 after a slow verdict | 120-130 |

With 400 nodes, recorded delays and a crash, seeds 1 to 3 served 99.87-99.91% of the reads instead of 99.83-99.90%, and the longest write stall
stayed at 6.2 to 6.7 s. Cached reads waited on one recorded slow machine: in one seed for 25 worker-seconds, instead of in two for 7 and 15.

**Cost.** A spare receives a twelfth of the failed node's replicas for each batch, and at worst three batches unless some spares refuse.
With the default shard count that is two shards instead of one, so its backfill takes twice as long, and it needs that memory until the
balancer has moved the excess. These moves copy about 11 more shards after the repair of 24. With many more shards per node than the
default, the repair used to spread further, so it now takes correspondingly longer.

**Limit.** Further failures, drains and moves for balance still add peers, up to two for each replica.

**Failed attempts.** Undoing the wait before an urgent invalidation changes nothing. Without the probes of data connections seed 3
passes, but seed 16 comes close to the bound. Two batches give 12-16 peers, but twice the concentration and 132-138 record changes.

**Tests.** `FailoverAndRebalancingAddFewPeers`, `FailoverInALargeClusterAddsFewPeersAndSpreadsTheReplicas` and seed 3 fail without the fix.
