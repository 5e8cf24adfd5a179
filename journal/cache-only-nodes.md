# Cache-only nodes

Every node held replicas, so machines that come and go caused failovers and repairs. Adding 50% of them and removing them abruptly
stalled writes for 4-5 s and, after a rolling restart, lost blobs. [cache-nodes.md](../docs/cache-nodes.md) has the design.

## What the first draft missed

Its rules suffice for one parent. For a child that changes parents, it answered each miss with a new fetch, because the next
parent can have a copy whose invalidation is still on its way. That is not enough:

- A push can carry such a version too. A child therefore gets only the pushes of rounds that started after its service.
- A deposed owner serves fetches until its lease ends. The service therefore starts only when the parent has every record that
  had taken effect before the child ended its earlier leases.
- Events can repeat after a change of parents. The child keeps a floor for each shard, and reports a gap instead.

A child's eviction is only a request, because a reply that renews the copy can be on its way. etcd accepts any client certificate
of the cluster's authority, so that of a child has a private extended key usage. Children export no metrics about the cluster,
whose zeros would silence the alerts that take a minimum.

`child_lease_model_test.cpp` finds a violation without each of its 14 rules. It checks 2.3 million states exhaustively, and
100,000 random runs with three writes. A larger exhaustive run, with 9.8 million states, passed once. Each of the 12 mutations of the
implementation fails a scenario, and 300 random seeds find ten.

## Choices

| Chosen | Instead of | Why |
|---|---|---|
| A `CacheStore` decorator, whose entries can lack a value | Hooks in the sharer, the revalidator and the lease holder | Each existing path that drops a copy or shortens a lease then covers the children. |
| Grants in the parent's frames, converted with the best reading of the child's clock | A request and a reply for each grant | The remainder of a short lease would not cover a round trip and a renewal interval. |
| After a change of parents, a child withdraws its copies and keeps their values for 10 s | A revalidation for each shard | The miss path already does it, with the known version. Keys that nobody reads cost nothing. |
| A TCP stream that the child opens | The peer transport | One order for grants and changes, no node ID, and no open port on the child. |
| A candidate admits a child if it has no more children than the previous one | Gossip of the counts | No new message between storage nodes. 330 children of 24 simulated parents were 11 to 16 for each. |

Ordinary sharers without replicas were not built. Each would need a node ID, grantors and a position in the lease trees, and every
owner would wait for it.

The children's seeds found a bug in the simulator: a wake-up was lost if it was requested during a late pause.

One of the first 45,000 seeds found a stale read in the decorator. A copy that only children held was marked for a revalidation, and a reply of a
backup replaced it. The parent's mirror got a new entry without a mark, the children dropped their copies, and the new owner never tracked the key.
A refill from the old owner does the same. The mirror's entry now starts marked. Refusing that entry instead would have kept the key out of the
parent's cache after a handover, which leaves the marks in place.

## Simulated growth

The run with 400 storage nodes in [performance.md](../docs/performance.md#cache-only-nodes) is short, because a simulated second takes
36 s of CPU time. Its children therefore join at five times the planned rate, and their empty caches cause nearly all unserved reads.
With 64 storage nodes, 800 children, 160 that join in 60 s and 80 that vanish, the storage nodes served 99.27% of their reads and the
children 99.78%. The parents of both runs end up 94% full. In a third such run, a write on a child waited for 2.4 s, probably for a parent.

## Not covered

The seeds with faults of storage devices or operator errors have no children. The simulator's models of CPU time and packet loss
do not apply to the streams. Only the frames of children have a fuzzer, and not those of parents.
