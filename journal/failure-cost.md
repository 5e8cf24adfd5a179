# The cost of a failure in a large cluster

In 0.4.0 the busiest node passed 1,900, 4,800 and 9,100 packets in the second after one crash among 100, 400 and 1,000 simulated nodes, and the loss of a
third took up to 26,800 etcd transactions. `FailureCostTest` counts the packets by type. At 400 nodes, the new owner had 400 term notices, 824 answers
and 817 revalidation messages for one or two shards. Each proposer also had its own transactions: an intent, a swap and the end of the history for each shard.

## Results

One run each, under the light reference load. *Before* already has the storage-node quorum, and its single failure is a crash. *Now* has a pause and omits
the writes of large values, whose preloads take two packets per sharer with or without a failure.

| Nodes | 100 | 400 | 1,000 |
|---|---|---|---|
| One failure at 9,000 packets/s: busiest node, before | 2,929 | 3,858 | |
| Now | 2,418 | 2,725 | 3,329 |
| The busiest node just before the takeover, per second | 1,020 | 1,180 | 1,700 |
| Longest write, before; now | 0.76; 1.05 s | 1.25; 0.95 s | 1.06 s |
| A third crashes: etcd transactions, before; now | 1,419; 120 | 6,547; 381 | 440 |
| Longest write, before; now | 0.82; 1.01 s | 4.8; 1.14 s | 1.13 s |

The 4.8 s were lapse queries, which the read lease has replaced. The last two figures for 1,000 nodes precede the batching of requests below.
On real processes, 18 nodes on four busy cores, a paused third stalled writes for 1.07 to 1.24 s.

## Decisions

**Shard records go through the first root.** By itself that took 1,419 transactions to 107. Batching on each proposer alone would leave three for each node, about
2,000 at 1,000 nodes before any read. The first version made the root the hot spot: 15,400 packets in a second at 400 nodes and 40,700 at 1,000. The consents of
spares arrive one by one, so each record had its own packet, and each reply named pending entries, which the proposer then requested. With one packet
per 62 ms while a request is open, and replies that name only the effective position, 400 nodes have 9,200.

**Lease reports are the answers.** We compared three encodings on paper:

| A report has | Problem |
|---|---|
| For each term, the nodes that have answered | 500 KB per announcement after the loss of a third of 1,000 nodes |
| One position up to which all terms are checked | One unavailable shard holds up the barriers of all later ones |
| Its position, and the union of the unchecked shards and of the nodes that have any (chosen) | A node with any unchecked shard counts as unanswered for all that the others list. The barrier awaits those others anyway. |

**Hot keys are not revalidated.** The sharers of other keys do not grow with the cluster, because the shards do. A sample finds the hot keys, and the new owner imports
them as if they came from a directory. A relay grid for revalidations would have needed a second merging protocol. We first sent the notice before the old owner's lapse was proved.
It could then name no key, so after a killed process every node revalidated. Naming keys earlier is unsafe: a sharer can lapse, miss the round, and get another lease from the old owner.

**The notice names versions.** At first a sharer skipped every named key, and relied on the new owner's round. But its report answers all earlier terms too. An owner that
committed a write behind its barrier, paused and was replaced could then acknowledge that write while the round was still in flight: a stale read. A review of the two rules
together found it, and no seed had. A sharer now skips only a copy that has the named version. The round usually arrives a lease cycle earlier, so `FailureCostTest` keeps its counts.

The two passes through a tree cost 0.2 s of write stall from 32 sharers on. At 400 nodes that is less than the direct notices took.

## What remained

- The busiest node is now a root. Its confirmation rounds and their notices grow with the square root of the node count, as the lease trees do: 1,191 `RecordNotice`s
  at 1,000 nodes. One crash still takes 115 record changes.
- `TakeoverUnderAPacketLimitStallsWrites` still stalls for 3 s at 2,000 packets/s. Its busiest node has 660 packets of invalidations, 270 heartbeats, 280 of
  the lease trees, 260 link probes and the confirmation rounds, but no notices or revalidations to speak of.
- After the loss of a third, the first root exceeds 9,000 packets in a second from 400 nodes on. That was not run under a packet limit.
- A listing after a takeover awaits the last batch of each sharer. Batches now grow on a long path, to 4,096 keys per round trip. To remove that wait, the backups
  would have to remember the keys of unsettled writes.
- With subscriptions, every node registers with each new owner.
- A crashed node stayed in the roster until it was [forgotten](departed-nodes.md), and a repair does not restore the first placement.

## The root's packets

One failure among 1,000 nodes later took 3,103 packets at a root, of which 1,223 were `RecordNotice`s. About 1,000 went to all nodes: a collector kept the targets of its round at the
cluster's start until it next counted a quorum itself. Without those, and without the notices to group leaders, the second after the failure had 1,955 packets at the busiest
of 100 nodes and 2,552 at that of 1,000, of which the lease trees take 240 and 680 also without a failure. The budget of 4,000 targets a second gives a larger cluster fewer
rounds, so their packets do not grow. The leaders' notices, about 200 at 1,000 nodes, returned: without them a failover in a small cluster took up to 50 ms longer.
With them, 1,000 nodes have 2,815 packets, and the longest write takes 1.22 s.

The loss of a third had never run under a packet limit. These are single runs of 400 nodes:

| At 9,000 packets/s | Longest write | Time without a lease | etcd transactions |
|---|---|---|---|
| Each proposer sends to the first root | 3.05 s | 1.95 s | 832 |
| Four nodes store the records, each those of 100 proposers | 1.87 s | 1.45 s | 3,057 |
| The root holds an entry for up to 16 ms, and sends at most 500 replies a second | 2.28 s | 0.84 s | 554 |
| Group leaders pass the requests on every 31 ms, with that limit on replies | 1.98 s | 0.66 s | 1,257 |
| **The last two together** | **1.63 s** | **0** | 625 |

With several writers, each falls behind the others and announces that to the roots. A first relay proposed each record again as its own, and took 1,005 transactions
at 100 nodes instead of 93; the present one keeps no state. Without a limit, the relay lowers the root's busiest second from 9,030 packets to 4,804. A hold for every request added up to 90 ms to a single failover, so a leader's first 32 packets
now pass at once. The final code takes 1.73 s and 939 transactions at 400 nodes. With the hold, 1,000 nodes took 2.37 s and 629 transactions, and kept their leases.

**Direct rounds after a takeover.** With 100 nodes, the new owner of the hottest key had 3,302 packets in its first second, against a limit of 3,000. Six
[direct rounds](hot-write-hops.md), about 1,150 packets with their answers, coincided with 803 heartbeats, which it sends early for each record change. Other builds had 2,118 to
3,469. It now uses relays for one second after a takeover: 2,144 packets in that second, 2,533 in the busiest, and the same longest write of 1.02 s. We did not try fewer early
heartbeats, which we estimated to save only 300 packets. Direct rounds still vary with the writes, and their budget permits about 8,000 packets a second.
