# Lease renewal

## Problem

Every node caches blobs of nearly every owner, so cache leases exist between all pairs: 159,600 at 400 nodes. Before any
product code, the message-only probe (`tools/probes/fanout.cpp`) showed what renewing them directly every 500 ms does to a
hot write through the relay grid (p50 / p99, ms):

| | 400 processes, one machine | 400 two-core machines |
|---|---|---|
| Grid alone | 1.8-2.3 / 3.6-6.6 | 22 / 68 |
| With all-pairs renewal | 16-20 / 34-58 | 63 / 211 |

Two more targets constrain the answer. A stall of at most 1 s needs P + L below about 900 ms. An idle cluster of 1,000
processes must use under 8 cores, which at 30 µs per message is 266 messages per node and second.

## Options

These were compared by arithmetic; only the last was built.

| Option | Messages per node and second, 1,000 nodes, L = 500 ms | Verdict |
|---|---|---|
| Direct, three renewals per lease | 12,000 | Far above the budget. |
| One frame per grid neighbor per tick | 62 neighbors. Request and grant take two ticks each, so the tick is about 60 ms: 1,000 | Above the budget. It fits only with L near 2 s. |
| One membership lease per node, from a few guardians | about 20 | An owner must get the guardians to block a sharer before it can wait it out, and a sharer keeps serving blobs of an owner that it cannot reach, which breaks P4. |
| Leases in etcd | about 1 | Whole seconds, 2 s at least, and reads would stop when etcd does. |
| Pairwise leases, merged as bitmaps in three trees | 72 on average; about 750 for a root or group leader | Chosen. |

The trees keep the meaning of a pairwise lease: an owner can withhold it from one sharer or for one shard, and a dead owner
grants nothing. The cost is age. A lease is two cycles old when it arrives, so the cycle is L / 6.

One tree would stop all leases when its root pauses. Three keep leases flowing through any two failures with no election on
the critical path.

## Details that followed

- A node that always reports late would never get or give a lease, its blobs would be uncached everywhere, and it would
  become slower still. So an announcement repeats three cycles, and late reports count.
- If every node that hears too few roots became one, an overloaded cluster would start 1,000 trees. Candidates wait in
  rank order, two cycles apart.
- The starting design ended a lease *session* when a sharer timed out, and revalidated all of its copies. Keeping the list
  of missed keys (bounded, then whole shards) is less state, and a resumed node keeps its other copies.
- The starting design had L = 1 s, P = 750 ms and a 400 ms suspicion timeout, for a stall of 1.75 s. The defaults are now
  500, 350 and 250 ms.
- A summary that lacked one owner used to write a deadline for each of up to 8,000 shards, on every node, up to 100 times a
  second. Grants are now kept and combined into the common deadline. Deadlines per shard are written only when less than L / 3
  of it remains, and at most 12 times per L. Evaluating a grant later is safe because it equals a delayed message.

## Leases lapsed while an owner replaced a backup

Commit 7b6f8d8 failed 4 of 20,000 seeds with `healthy_lease_expired`. In each, a backup was silent, so its owner had no
ownership lease and withheld the shard until the backup was replaced. The check was right.

| Seeds | Why the replacement was late | Change |
|---|---|---|
| 4729, 15862 | Two roots had failed, and one witness needs twice as long. The first spare was the other failed node, and the second was asked 62 to 94 ms later. | Ask the second spare at the next tick. |
| 7215 | Pulls waited for the paused node. Eight pulls counted as a saturated link, which doubles the suspicion timeout. | A pull counts once its peer has sent a frame since it began. |
| 9304 | A resumed node caused a burst of 15 pulls. The verdict of congestion lasted until the next fault. | Two ticks within one lease must each find eight. |

That pulls raised the congestion flag is inferred from the traced requests; the flag has no trace line of its own.

The margin was also one cycle less than it looked. Six cycles per L would let a lease outlast three withholding reports, but
the holder subtracts 1% for drift, so the lease ended about 2 ms before the next grant arrived. Six cycles now take 0.96 L,
which costs 4% more lease messages.

| Version | Failures among the node-fault seeds of 0 to 199,999 |
|---|---|
| Before | 27 |
| Second spare, and counting of pulls (not measured apart) | 4 |
| Also 0.96 L | 0 |

The effect of the stricter pull count on a bulk load over real links was not measured. By estimate, a lapse remains possible
if both backups are roots and fail about 150 ms apart, because the two gaps in the ownership lease then add up. A message
that grants the shard to all nodes right after the repair would gain one more cycle; it was not built.

## Two levels at every size

Below 32 nodes the trees were flat, so small clusters, the scenarios and the process tests ran other code than large ones. The groups now always have the square root of
the node count, and a root never leads one. A confirmation round of a small cluster takes a third round trip; all scenario and timing tests kept their bounds. A root still
addresses a group of up to six nodes directly if the other trees use all its nodes.
