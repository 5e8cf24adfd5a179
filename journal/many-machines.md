# Runs on many machines

The machines were virtual, on a tunneled network with a 3 ms round trip. The tunnel runs on each machine's own cores: on
one sampled machine it had used five times the daemon's CPU. Under load, single machines lost their links to most others
for a minute or more, and four disappeared.

All runs, in order. Unless noted: `reference.toml` on two-core machines, plain TCP, `SCHED_FIFO`, and from run 2 on every node relays.
"Long leases" are L = 3 s, P = 2 s and a 1.5 s suspicion timeout.

| Run | Setup | Result |
|---|---|---|
| 1-3 | 9 machines; tables up to 256, 32 and 8 KiB; the last two with 5 ms ticks; the last with CUBIC instead of BBR | 73%, 83% and 85% within 1 µs; write p50 51, 45 and 43 ms at 32 MiB/s per node. The congestion control was a wrong guess: round trips were 20-55 ms. |
| 4 | 400 machines, default leases, tables up to 32 KiB | Ready in 3 s. Loaded 4.4 million blobs, with 1,350 of 3,200 shards reconfigured. A weight did not arrive in 30 s, which ended the run. |
| 5 | Long leases, 1,000 tables per node | The same failure. A 500 ms stall discarded a partial transfer and failed its whole subtree. |
| 6 | Transport timeouts scaled with the suspicion timeout | Collapsed at the full rate: 3.7% within 1 µs, 1.6 million failed writes, 767 takeovers. Nothing stale, but 3 blobs were unreadable in the read-back, which counts as a violation. A sampled node later showed full replication. See [overload.md](overload.md). |
| 7 | A quarter of the writes | Ended during loading, when two machines lost their links. |
| 8 | Resumable transfers, inquiries; values other than curves up to 4 KiB, weights up to 2 MiB | Did not start: the same two machines, which were then replaced. |
| 9 | The same, full rates | 149,000 writes/s but 24.7 million reads/s, 60% within 1 µs, hot writes 0.9 / 4.6 s, 1,299 unknown outcomes, no violation. Five machines lost links. |
| 10 | A fifth of the other writes, a quarter of the blobs, 5 ms ticks | Held: see docs/performance.md. |
| 11 | The same under faults | No violation. During the 10 s partition of five machines, some shard was unavailable throughout, and the workers blocked on it. We did not find out whether all its members were among the five. |
| 12, 13 | 1,000 nodes on 395 and 394 machines | Invalid: the launch script made most nodes advertise another machine's address. Thousands of failovers made etcd time out, which led to staggering the reads after a record change. That change has no measured gain. |
| 14 | 1,000 nodes on 125 six-core machines | Held: see docs/performance.md. |
| 15 | 5 eight-core machines, 3.75 GB of primary data each (a first start had the same wrong addresses) | Loading caused 3 needless takeovers with default leases. Three copies were restored 31 s after a crash. |

The probe with the hot traffic alone gave 22 / 48 ms on the 400 machines. A probe run with all-pairs traffic at the
product's message rate, meant to show the network's limit, did not connect in time and gave no result. So the claim that
the network limits runs 6 and 9 rests on the tunnel's CPU use and its lost links, not on the probe.
