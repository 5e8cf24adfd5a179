# Nodes that are slow but alive

Every hot write waits for the slowest of 400 sharers, and a slow node keeps its leases and sends its heartbeats.

## Slow sharers

| Option | Verdict |
|---|---|
| Blame the targets that a round waits for | Not built. One slow relay makes its whole row late. |
| Use the resend timeout as the limit | Not built. It follows the mean latency, which the slow node raises. |
| Exclude for a fixed time | Not built. Each return delays several writes per owner, which keeps the p99 high. |
| A late round starts direct probes, which alone decide exclusion and return | Chosen. |

A sharer used to answer "kept" whenever it had a fetch in flight, so a node that forwards all its reads would never have left
the directory. That answer was unnecessary: a reply that passes the version floor was served after the round started.

16 machines, one with 100 ms added to all that it sends, default leases, 300 hot writes/s, one run each:

| `exclude_slow_sharers` | Hot write p50 / p99, ms | Reads served | Within 1 µs |
|---|---|---|---|
| Off | 112 / 331 | 99.8% | 97.4% |
| On | 12 / 327 | 93.4% | 91.4% |

The price is nearly all reads of the slow node: a sixteenth here, and by extrapolation 0.25% at 400 nodes. The p99 is unchanged
because the node writes or replicates a quarter of these writes; at 400 nodes that is 1%. With `refill = false` the exclusion does
nothing, because a directory entry without sharers is erased together with its write times.

## Slow replicas

In runs 44 and 47 of [many-machines.md](many-machines.md), one machine of 400 could not keep up. The logs of its shards filled, and
0.1-0.25% of all writes failed. Wrong guess: that the machines with lost links were the cause; their counters were normal.

Run 47 also showed that every owner chose the emptiest node as its spare. A node that had lost its shards in a pause was
chosen by nearly all failovers of the next partition. Loads up to the mean now count as equal.

40 machines at the full per-node load, L = 1.5 s, P = 1 s, one 90 s run each: a pause, a partition of five, and then one machine
limited to 230 Mbit/s.

| Commit | Longest stall: pause; partition | Failed writes on healthy nodes | Reads served |
|---|---|---|---|
| 65dd83d | 2.6 s; 8.3 s | 909 | 80% |
| 1aad748: even spares, and a lagging backup is replaced | 2.5 s; 2.5 s | 140 | 87% |
| e142f62: also, two probes above two suspicion timeouts cost a node all its shards for 60 L | 2.5 s; 9.9 s | 681 | 84% |

The last change gained nothing and was reverted. The three runs had 60, 55 and 58 takeovers, so the limited machine probably lost its
shards by heartbeat timeout anyway. The third run also shows that part of the second's gain may be chance. The two changes of
1aad748 were separated only in simulator scenarios.

Not solved: in all three runs the limited machine made some writes time out, and reads fell to a tenth or less for seconds, because
workers block on misses that it has to serve.
