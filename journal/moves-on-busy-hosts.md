# Why shards kept moving on busy machines

**Problem.** With [capacity levels](work-follows-capacity.md), 400 simulated busy nodes served 82.4% of the reads against a floor of 87.4%, and
changed 11,422 records in a minute. At full size, each of the replica moves among them copies 470 MB. [docs/placement.md](../docs/placement.md) describes the result.

## What the reads and writes waited for

We dumped each node's level, load and queues every second, and each read over 100 ms and each slow write, for the first 40 s of the recording.

| Finding | Evidence |
|---|---|
| Shards with two or three slow members caused the first dip to 59%, and one group of three caused all 12 failed writes that we traced. | Its owner, 300 ms late and lossy, needed from second 4 to 14 for a spare's consent and two records. Its two backups were slow too, and had to leave one at a time. |
| 123 nodes became slow. | A replay of the recording without the protocol finds a backlog of over 1 s on about 30 nodes in 70 s. |
| Late nodes made healthy ones slow. | A late node misses the announcements and becomes a root. One such root named six prompt nodes within a second, and nodes used the highest level of any root. |
| Successors became slow. | They owned 16 to 21 shards with 30% of their CPU time stolen, or inherited a backlog, and then lost their replicas instead of some ownership. |
| **The moves caused the slow misses, not the late owners.** | Prompt readers spent 400 s beyond the first 100 ms of their misses. Only 18 s were on shards with an unchanged record, whose backups answer. Each record ended the backup leases, and only the late owner could renew them. |

The last row is from a later version. We had guessed that the hottest shard mattered most, because all workers read it. But a cached key waits only after 4 s without
a lease, while each node misses on every owner about every 3 s.

## Which threshold

The replay gives each node the backlog of a backup, and removes it 1 s after the signal, for good. These are seconds 10 to 70.

| Signal | Nodes removed in that minute | Time of the others with a backlog over 1 s |
|---|---|---|
| None | 0 | 2.5% |
| Backlog of 0.4 s; **1 s**; 1.5 s; 3 s | 27; **18**; 17; 17 | 0.01%; **0.08%**; 0.16%; 0.72% |
| Mean delay of 100 ms over 2 s | 53 | 0 |

A backlog that reaches 1 s nearly always goes on to 3 s, so the lower limit costs no copies. Lateness alone removes three times as many nodes.

## Steps

`coblob_simulator load`, 400 nodes, seconds 10 to 30, with a floor of 86.6%. Each row is one run and includes those above it. A run takes 12 minutes, so the second
row combines several changes. Runs of similar versions differ by about 0.6 points and 1 s of the p99. From the second row on, the simulator gives each node its CPU loss
with an error of up to 30%, which is the variation of the recording from second to second.

| Version | Reads served | Copied replicas | Record changes | Hot write p99 | p99 of `positions` |
|---|---|---|---|---|---|
| Before | 77.0% | 1,710 | 6,060 | | |
| Two roots per level; an overloaded owner only hands over; both slow backups leave at once; the least late member acts; weights | 82.5% | 826 | 3,328 | 3.5 s | 2.3 s |
| Full nodes shed load by utilization; no handover beside a late backup | 81.9% | 580 | 2,682 | 4.1 s | 1.8 s |
| A backup lease lasts for its term | 83.3% | 552 | 2,623 | 3.1 s | 1.5 s |
| Only an owner with a score sheds load | 83.6% | 540 | 2,499 | | |

In the fourth row, none of the 14 hot writes over 2.5 s after second 14 waited for a backlog of over 1 s. Seconds 80 to 110, of which we had looked only at the first nine,
served 86.3% against a floor of 88.3%, with no failed write and 665 copies. The calm day served 98.5% before and after. 128 nodes served 82.9 to 83.5% in every version, so they cannot guide this work.

## What failed

| Attempt | Result |
|---|---|
| Two roots for a level, without exception | Two of three roots heard under half of the nodes for the first 3 s, so nothing moved. Such a root now says so. |
| Average the CPU loss over 1.5 s, because single peaks made 89 of 144 real nodes weak at some time | 400 nodes served 77% instead of 79-81% in the first period, though with other differences. We kept 0.75 s. |
| Replace two slow members at once | No write was lost in 720 simulated pairs of crashes, because removed members keep their data. But one crash of the only complete member stopped all calls on the shard until a joiner had copied it from the slow nodes: 62 s for 24 MB on real processes, with a delay of 300 ms and a copy limit of 1 MiB/s. The seeds check the delay of a failover only without slow nodes. Members now leave one at a time; the figures above were measured before that. The same wait still follows the crash of both complete members: 35 s for 14 MB. |
| Every strained node sheds load | A node that was late for 2 s lost its heaviest shard, and four tests of transient or small delays failed. |
| Any node sheds load while another is weak | The noise of the weights moved shards without end. |
| Always move the replicas of a repair first | Evening out after a failure then gave the two surviving members 21 heartbeat peers instead of 17. The order now applies only while a node is below its share. |

## Other results

- A sixth node gets its share of 8,000 shards within 50 s in the simulator. One handover per 0.5 s would have taken 11 minutes.
- In `plan_moves` alone, a slow node that returns to 40 to 100 nodes gets 24 replicas back with 24 copies, and at most 8 more heartbeat pairs remain.
  With 16 nodes, the rule against neighbors interferes, and about 10 remain.

## What stands in the way

- About 20 machines per minute become unable to replicate, and each costs 28 copies: 13 GB at full size. The simulator counts these copies, but they take no time in it.
  At full size, a second slow member would wait for the backfill of the first joiner.
- A shard whose three members are weak still stalls misses for about 3 s. After a handover only the successor has a backup lease.
- Most of the gap to the floor is the owner's round trip instead of the fastest replica's, because [a backup's answer is not cached](fastest-replica.md).
- An owner that becomes 700 ms late cannot be told from one that is 600 ms late for 2 s, which must keep its shards.
