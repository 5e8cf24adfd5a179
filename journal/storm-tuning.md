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
