# Storm tuning

Unless noted, runs used 32-vCPU AMD EPYC guests, A to D. Storm runs measured 4 s, about 1,200 writes, so p99 is noisy.
D's host was contended: its vCPUs waited 158 s during 58 s of storm runs, against 1-6 s on the others.

## Write stall under a pause

`faults/pause.toml` stalled for 0.85 s in two runs and 1.11-1.29 s in seven, five of those with 20 large writes/s.

- **Wrong guess: large writes.** Making silent sharers leaves of the preload tree changed 1,166, 1,131 and 1,109 ms to
  1,152, 1,210 and 1,108 ms. Large writes stalled for at most 570 ms either way. It is kept, without a measured gain.
- **Cause: handovers.** The late writes had epoch 1 and ended together. The balancer answered the failover with handovers
  while the paused node still held a lease. It could not confirm them, so the new owners waited for P + L.
- **Fix.** A handover requires that each possible reader was announced as a requester within L/4. With 20 large writes/s
  on a loaded machine: 873, 870, 847 and 871 ms, and 846 ms for `kill_two.toml`. A handover in the first 200 ms or so of
  a pause can still exceed 1 s.

## Batching

Socket writes per node and second, without the 135 for leases, and write p50 / p99 in ms:

| Guest, relays per row | Steady | Latency | 200 ms bursts | 1 s bursts |
|---|---|---|---|---|
| A, all | 360 | 5.4 / 14.3 | 115 | 107 |
| A, all, fixed chains | | | 114 | |
| A, 4, fixed chains | 352 | 4.9 / 10.6 | 82 | |
| A, 1, fixed chains | 342 | 4.5 / 11.9 | 50 | |
| B, all | 362, 360 | 4.2 / 10.8, 4.2 / 12.2 | | |
| B, 4 (chosen) | 355, 358 | 3.9 / 8.3, 4.0 / 10.4 | 82 | 66 |
| C, 4 | 349 | 5.6 / 14.7 | | |
| C, 2 | 347 | 5.0 / 14.8 | | |
| C, 4, chains of 2 | 427 | 5.4 / 14.0 | | |
| C, 4, chains of 7 | 325 | 5.1 / 10.4 | | |
| D, 4 | 331, 332, 314 | 12 / 62, 12 / 84, 21 / 78 | 90 | |

Fixed chains, whose members do not depend on the relay, gave nothing. Frames fall only to 0.71-0.76 of the steady count.
With four relays, each sends about twice the mean hot bytes. On D the probe gave 3.3 / 7.2 (`grid1`) and 14.4 / 28.8
(`direct1`), so the latency target is missed.

## 1,000 idle nodes

| Cumulative change, one run each on B | User cores | System cores |
|---|---|---|
| None | 5.51 | 5.51 |
| Fewer temporary node sets, one request batch | 5.10 | 5.87 |
| No tick between heartbeats while idle | 4.23 | 5.29 |

The last row gave 5.29 and 7.38 on D. The target of 8 cores is missed. Under `coblob bench`, which samples each daemon's
status, the last change gave only 14.6 to 14.2 cores.

One 1,000-node run on C, with 60 blobs and 50 writes/s, used 30 cores and had not ended after 90 s. The cause is unknown.
On a loaded machine a start was incomplete after 27 s, with 1,012 etcd timeouts. Its top protocol functions were
`NodeSet::find_position` and `FailureDetector::are_members_dead`, which status reports call for every shard.

## Scans of all shards

Three paths took time proportional to the shard count on every node: a status summary, each change of the etcd revision, and each
lease summary that lacked any owner. The last one made lateness feed itself. All three were removed together (27b5270), and
the 1,000-node run that had not ended then gave 12.3 / 37.2 ms. With less CPU than their idle demand (1,000 nodes on 8 cores,
400 on 4), nodes still did not become ready in 70 s.

## Second attempt at the p99

Half of the daemons' time is in user mode, about 48 µs per wake-up, and no function has more than 1.3% of the machine. A
scheduler trace showed 3,000 run queue waits above 1 ms per second, ten per write, at 60% utilization. Runs on a shared guest,
where the unchanged code gave a p99 of 13-17 ms:

| Change | Daemon cores per node | p99, ms |
|---|---|---|
| `-O2`, link-time optimization, static libstdc++, no PLT (not kept) | 0.040 against 0.041 | 12.6, 18.4 |
| The same with profile-guided optimization (not kept) | 0.037 against 0.036-0.043 | 19.1, 20.2 |
| Leases eight times as long, as an upper bound | 0.033 | 13.1 |
| No scans of all shards | 0.039, 0.041 against 0.039, 0.042 | 12.2, 15.5 |
| Also synchronized heartbeats and an index of owned shards | 0.037 | 15.1, 14.3 |
| The same under `SCHED_FIFO` | 0.050, 0.055 | 22.0, 44.6 |

Alternating on a quiet guest, where the grid floor was 5.6-6.1:

| Version | p99, ms | 1,000 idle nodes, cores |
|---|---|---|
| 0be6f72 | 12.1, 10.4, 11.5 | 10.9, 10.1, 9.6 |
| 529f9e9 without relay batching | 10.1, 11.5, 10.4 | |
| With batching | 10.7, 10.0, 12.3 | 8.4, 11.2, 10.5 |
| Batching, one relay per row | 9.8, 10.9, 10.7 | |
| Batching, two relays, chains of 7 | 11.5, 10.7, 9.8 | |

None of these differences exceeds the variation. A later series on another quiet guest gave 8.6, 7.7 and 8.4 idle cores. On the shared
guest, synchronized heartbeats alone took idle use from 14.0 to 11.5 cores, and all changes halved the context switches (203,000 to
95,000 a second). The index of owned shards gave 8.6 and 11.2 cores against 11.0 and 10.7, so no clear gain.

## Relay batching

A relay can hold new rounds until its previous batch is answered. 80 nodes on 16 machines, 1,500 hot writes/s, one run each:

| Relays per row | Hot write, ms | Other writes, ms | Socket writes/s per node | Daemon cores per machine |
|---|---|---|---|---|
| 4, no batching | 61 / 147 | 30 / 99 | 2,560 | 1.13 |
| 4 | 74 / 147 | 25 / 76 | 1,967 | 0.85 |
| All | 74 / 145 | 31 / 88 | 2,262 | 1.02 |
| 1 | 60 / 114 | 22 / 62 | 1,671 | 0.83 |
| 1, no chains | 59 / 123 | 23 / 69 | 1,667 | 0.88 |

In the simulator, two paused nodes in one row delayed writes of keys that they did not share by 42-88 ms. So it is off by default.
