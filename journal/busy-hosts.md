# Simulating busy machines

## The run

Release 0.4.0 ran `reference.toml` with 200 tables per node and TLS on 400 four-core machines for 215 s. It is one run, with an
instrumented daemon whose switches changed every 25 s, and no answer was wrong.

The median machine lost 12% of its CPU time, and 51 lost over 30%. Round trips took 16, 123 and 558 ms at p50, p90 and p99. At a typical
instant six machines were over 250 ms late. The fan-out probe, with the same traffic, finished only 85% of its replicated writes in time.

| | Whole run | Default settings, 115 s | No congestion controller or windows, 50 s | Also no slow nodes or link probes, 50 s |
|---|---|---|---|---|
| Reads served | 36% | 43%; 32-60% by period | 9-33% | 12-60% |
| Failed writes | 2.1% | 1.8-2.4% | 2.2-2.4% | 1.6-1.7% |

- Workers waited for leases 25% of their time, for revalidations 19%, and for new keys 33%. Four late owners caused half of that.
- The recovery mode was on in 95% of the node-seconds, and handshakes were late in 48%. See [no-recovery-mode.md](no-recovery-mode.md).
- The worst owner answered heartbeats promptly, but had 22,130 TCP timeouts against a median of 642.
- Hot writes took 1.6 / 8.2 s at p50 / p99. Most writes over 1 s waited for a backup or its window. Twenty owners had half of the failed writes.
- 6,261 records changed, heartbeats rose from 144 to 471 per node and second, and a daemon used 0.65 cores.

`workloads/traces/busy_hosts_*.xz` have 135 s of its delays and stolen CPU time. With the delays alone, the simulator served 98.9% of the reads.

## The model

[docs/simulator.md](../docs/simulator.md#load-on-many-nodes) lists the mechanisms. The full write rate would be 2.7 million messages per
simulated second, so 2% of the writes are simulated, and the others are a background load that follows the placement.

| Parameter | Source |
|---|---|
| 42 µs per message | The probe's 15% of late writes need about 5% of the machines to be saturated. Those lose over 52% of their CPU time, so the load of 11,300 messages per second takes 0.48 cores. A daemon used 0.35 cores on a calm day without TLS, and 0.65 with all its threads in this run. We also tried 31 and 40 µs, as below. |
| 8% loss above 250 ms | The median machine had 3 timeouts per second and sent 6 frames per second to each of 6 late machines. It is an upper bound, because spurious timeouts count too. The threshold is a guess. |
| 4.5 ms per handshake and side | [connection-storm.md](connection-storm.md) |
| 2.3 bulk connections per second | The sizes and rate of `tables` |
| Segments of 60,000 bytes; 15 MB/s per connection | The default MTU of those machines, and their limit in [many-machines.md](many-machines.md) |
| 300 ms of appends in a connection; 100 rounds per second and key; one write per second and key of a late owner | Estimates, not measured |

Each row is one run of the old protocol on 400 nodes, and each includes the rows above it. Rows 4 and 5 also have the new placement.

| Model | Measured | Reads served | Failed writes | What it showed |
|---|---|---|---|---|
| 1. One FIFO CPU queue for all data, 31 µs; 40 µs | 30 s; 5 s | 24-77%; 6% | 0.00-0.07% | A saturated owner delayed fetches by seconds, although a real daemon reads its connections in turn. |
| 2. The backlog is on the replication connections, 42 µs; more writes to late owners | 15 s | 35-58% | 0.01-0.12% | Handshakes were late on only a quarter of the nodes, so roots still declared slow nodes. |
| 3. Bulk handshakes; lateness against the shortest round trip, as in the transport | 60 s | 29% | 0.76% | The recovery mode stays on. |
| 4. Losses limit the congestion window | 60 s | 14% | 0.52% | Appends waited 10 s in a connection, which stalled takeovers. The real windows prevent that. |
| 5. The backlog is in the owners' admission queues; frames share packets | 60 s | 46% | 0.69% | Chosen |

| | Machines | Model 5 |
|---|---|---|
| Reads served | 36%; 43% with default settings | 46%; 18-75% in periods of 5 s |
| Waiting for cached keys; for new keys | 44%; 33% | 14%; 63% |
| Failed writes | 2.1% | **0.69%**; 0.8-1.4% in the last 20 s |
| Hot write, p50 / p99 | 1.6 / 8.2 s | 2.0 / 9.4 s |
| Late handshakes; recovery mode | 48%; 95% | 42%; 69% |
| Heartbeats per node and second | 471 | 390-500 |
| Record changes per second | 29 | 56 |

**The model misses its goal of over 1% failed writes.** The machines had been loading for 40 s and were already in the recovery mode, while the simulation
starts healthy and moves some shards first. Its failures were still rising at the end, but we did not run it for longer. It also puts
too much of the waiting on new keys. We chose among the models with this recording, so the agreement is no independent test.

With 128 nodes, model 1 at 31 µs and models 2 and 3 served 75-81% with the old protocol, because too few handshakes are late for a lasting recovery mode. Small runs therefore
do not show this failure. 400 nodes take 13 to 30 CPU seconds per simulated second on a busy machine. The profile is flat, except that the checker
takes up to 30% when urgent term notices make slow nodes cancel and republish all their leases.
