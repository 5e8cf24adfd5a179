# Work follows measured capacity

**Problem.** [Without the recovery mode](no-recovery-mode.md), 400 simulated busy nodes served 78.7% of the reads against a floor of 87.4%, and
changed 14,510 records in 60 s. A node was either healthy or slow, a slow one lost all its replicas, and its successor was chosen blindly.
On 400 real machines, 106 nodes got 311 verdicts in a minute: a machine without work looked healthy, and got its shards back.
A replica move there copies 470 MB, while a change of owner copies nothing.

[docs/placement.md](../docs/placement.md) describes the result.

## Which signal

Stolen CPU time predicts delay in the recording. A machine was over 250 ms late in 0.01% of its seconds with under 10% stolen, in 2.7% with
40-50%, and in 22% with over 60%. We replayed policies on its first 70 s, without the protocol:

| Who gives up ownership | Owners | Their mean delay | Over 250 ms late | Nodes that lose it in 60 s |
|---|---|---|---|---|
| Nobody | 100% | 28 ms | 1.9% | 0 |
| 100 ms late for 5 s | 91% | 15.6 ms | 0.35% | 40 |
| 100 ms late for 1 s | 79% | 10.2 ms | 0.04% | 87 |
| Late for 5 s, or 40% less CPU time than the mean | 79% | 10.9 ms | 0.08% | 78 |
| The same with 30% | 73% | 9.9 ms | 0.06% | 96 |
| The same with 20% | 65% | 9.0 ms | 0.05% | 123 |

We chose 35%. A fast reaction to delay alone does as well, but it would move shards for each hiccup of a healthy machine.

## Steps

`coblob_simulator load --nodes 128`, one run each, with a floor of 85.7-85.8%. Runs of similar versions differ by about one point and by 25% in
their record changes. Other work landed between the rows, so only the first two isolate a change.

| Version | Measured | Reads served | Failed writes | Hot write p50 / p99 | Record changes per second |
|---|---|---|---|---|---|
| Verdicts | 20 s | 77.4% | 0.02% | 1.2 / 5.4 s | 95 |
| Levels, and successors by capacity | 20 s | 82.0% | 0 | 1.0 / 3.0 s | 56 |
| Directory transfer, and other thresholds | 15 s | 80.2% | 0 | 0.9 / 2.8 s | 57 |
| The successor answers misses; separate scores for CPU and delay | 15 s | 81.9% | 0 | 1.0 / 2.5 s | 51 |
| Read leases; waits for sharers do not count | 15 s | 82.4% | 0 | 0.9 / 2.6 s | 58 |
| Only a growing backlog counts | 15 s | 81.9% | 0 | 0.9 / 2.8 s | 74 |

**Handovers were half of the remaining gap.** Prompt nodes spent 2.5% of their workers' time in misses of over 100 ms on a shard with a new
term, 390 ms on average. The new term needs an answer of the weak former owner, and one blocked new key stops all workers of a node.
The successor now answers under its backup lease, and backups redirect: 0.2-0.7% remained.

## Results

Slot 1500 was not used for tuning.

| `coblob_simulator load` | Measured | Reads served; floor | Waiting for cached keys: all; not late | Failed writes | Hot write p50 / p99 |
|---|---|---|---|---|---|
| `--nodes 128` | 15 s | 81.9%; 85.7% | 1.8%; 0.2% | 0 | 0.9 / 2.8 s |
| `--nodes 128 --start-slot 1500` | 15 s | 84.7%; 86.5% | 1.9%; 0.2% | 0 | 0.9 / 2.9 s |
| The same with `--subscribe` | 15 s | 97.9% | 2.0%; 0.1% | 0.02% | 1.0 / 3.6 s |
| 400 nodes | 15 s | **64.1%**; 86.2% | **14%; 13%** | **0.12%** | 1.1 / 3.7 s |

On a later recording of the same kind, 128 nodes served 83.8% of the reads against 80.3% with verdicts and a floor of 87.8%, with 301 instead of 746 record changes.
They failed 0.065% of the writes instead of 0.046%; all 13 came from writers that were late themselves.

**400 nodes miss the goals.** The three periods of 5 s served 45%, 64% and 83%, with 250 record changes per second. An earlier version served 57%, 80%, 83% and 85%.
Of the workers' time, 13% went to prompt nodes that waited for 2 s and more for a late owner whose shard changed its epoch, but not its owner.
We infer that both backups of those shards were weak, so that the late owner first had to get a spare, and that this request competed at random with
the 1,300 replicas of the slow nodes. Such requests now have their own budget. With it, the same periods served 59%, 79% and 84%.
Over 60 s, 400 nodes served 82.4% against 78.7% with verdicts, failed 0.026% of the writes against 0.061%, and changed 11,422 records against 14,510. Hot writes took
1.3 / 6.3 s against 1.3 / 9.0 s. Nodes that were not late waited 1.7% of their time for cached keys against 0.44%, most of it in the first period. That run also has the
read lease, the directory transfer and the connection budget. [docs/performance.md](../docs/performance.md#busy-machines-simulated) has the subscribed load and the calm day.

## What failed

| Attempt | Result |
|---|---|
| The run-queue delay of the last 0.5 s | On five saturated cores, equal daemons became weak in turn: 1,389 record changes in a run of 18 real nodes. With the minimum over 5 s there were 578, of which 480 evacuate the lossy domain. |
| No grace for a new owner | After a takeover under a packet limit, each successor became slow in turn, and 72% of the reads were served instead of 95%. Only takeovers get the grace. |
| A score in proportion to any wait | A hot key that fills its owner's link moved from node to node. Without another sign, a wait counts from 3 s. |
| Peers' link backlogs count as a node's own waits, as before | A wait of 3.3 s circulated between nodes long after an overload, and made four of them slow. |
| One witness suffices against any node that lacks CPU time | With 400 nodes, 71 were slow at once. Many answered promptly: they had inherited a backlog, owned a hot shard, or were blamed by a slow owner. 128 nodes did not show this. |
| Exclude a late node from leases | The read lease does that. |

## Other results

- **A lossy domain.** Six of 18 real nodes lose 30% of their packets. They hold no shard afterwards, and from 20 s on the median of each second's
  longest write is 1.3-1.4 s, in two runs. The first 10 s have stalls of 6-8 s.
- **Rebalancing overshot** because the balancer forgot its proposals, and took replicas from nodes at their share. With etcd up to 1 s late, the return of one of
  16 nodes takes 98 records, and 290 if proposals are forgotten. The minimum is 80.
- **A backup that ignores appends** is replaced within 1 s instead of 3 s on a quiet network.

## What stands in the way

- With two weak backups, a late owner must itself store three records before it can hand over.
- With 400 nodes, 37 to 63 are slow at a time, and many of them answer promptly. Their replicas cause most record changes.
- An owner that becomes 700 ms late still delays writes for seconds. It cannot be told from one that is 600 ms late for 2 s, which must keep its shards.
- The balancer counts shards, not their load. The hottest shard adds half of a node's messages, so it overloads a successor that loses 20-30% of its CPU time.
- Most skipped reads are on late nodes themselves, as in the floor. The rest is the owner's round trip instead of the fastest replica's.
