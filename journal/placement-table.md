# One placement function over a table of all nodes

**Problem.** The owner, the spare and the balancer each chose members from what they knew, and none knew the memory of others.

| Symptom in 0.4.0 | Cause |
|---|---|
| A node with `memory.replicas = 1` took shards, and their puts failed. | An empty spare accepted any shard, any spare accepted an empty shard, and the balancer evened out counts. |
| A failover or a drain put all three replicas into one domain: 19 of 20,000 seeds, and both cases of a test on real processes. | The owner asked the next spare after 15 ms, or 125 ms in a drain, and took the first consent. It also preferred any healthy node to a slow one. |
| The smallest of three racks refused puts in a half-empty cluster. | Nothing took replicas from a full node. |
| Shards did not return to a restarted node of a nearly full rack. | The balancer kept proposing a full node. |

**Design.** `choose_member` orders the nodes of a `PlacementTable`; [docs/placement.md](../docs/placement.md#choosing-a-spare) lists the criteria.
The balancer filters the candidates by whether a move is an improvement, and calls the same function.

| Decision | Alternative | Reason |
|---|---|---|
| Each lease cycle carries the memory of 16 nodes. | The whole table in each cycle | By calculation, 400 rows of 24 bytes would be 300 kB/s for each node and 20 times that for a group leader. One tree refreshes 400 rows in 2.3 s. |
| The spare checks the fit that the owner expects, and its refusal reports the real one. | Trust the table | All shards of a failed node choose at once from the same table. The fits also replace the passes that halved a margin. |
| The second domain is a rule, and the third a preference. | Three domains as a rule | [One small rack then limits the cluster](last-node-of-a-rack-refused-puts.md). With two domains, the loss of one loses no data. With only two racks, the smaller still limits the capacity. |
| The owner awaits a responsive node of the second domain for 4 N. | Without a limit | A node can take part in lease cycles while no request reaches it, and writes wait meanwhile. |
| A joiner whose shard has outgrown its memory since the consent skips its backfill, and is replaced. | A check before the proposal | That misses the writes during the swap. |

**What failed.**

- A tight margin of a 16th of the node's share of free memory let a rolling restart at 65% fill a rack's last node to 97-98%. It is now 5% of the
  limit, within bounds that follow the share.
- The balancer does not know the sizes of shards. It first drew one between zero and twice the mean. Small shards then found room one by one,
  and each caused further moves: 63 record changes between 30 and 40 s after a crash, against none with the mean.
- The wait for a silent spare began again after the intent, which expired after 1 s, so by reading the failover would never have ended. The deadline now passes to
  the next epoch, and the intent lasts longer during a search.
- The first monitor reported the records that the fault injector forges, in 52 of 20,000 seeds. It now checks only records that follow a search.

**Results.** 60 simulated clusters of 6 to 24 nodes, in one to four domains and 30-68% full, stopped moving shards within 11 s of a crash.
No node ended above 94%. `coblob_simulator load` on 128 nodes for 30 s, with three seeds, shows no difference:

| Trace | Version | Reads served | Failed writes | Longest stall | Record changes |
|---|---|---|---|---|---|
| Calm machines | 0.4.0 | 99.89-99.93% | 0 | 2.6-3.4 s | 123-129 |
| | This | 99.90-99.92% | 0 | 3.1-3.5 s | 124-131 |
| Busy hosts | 0.4.0 | 98.72-98.90% | 0 | 2.6-3.2 s | 336-400 |
| | This | 98.83-99.10% | 0 | 2.6-3.0 s | 386-389 |

**Costs.**

- The code was meant to shrink. Placement, balancer, reconfigurator, planner and spare memory grew from 1,386 to about 1,560 lines, with the
  table, the weights and the relief of full nodes.
- A failover waits for a late node if only such nodes can give the shard a second domain, or have room.
- A slow node keeps its backups if it is the only one of the second domain.

**Open.** The initial placement precedes the first reports, so a small node has an equal share until the balancer has moved it. No standby is
named in advance. A cluster without any room [still refused deletes](full-cluster-refuses-deletes.md).
