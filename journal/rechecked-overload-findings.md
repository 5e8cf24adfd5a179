# Rechecked findings of earlier releases

A model repeated these in the simulator, with `LoadSimulation` and the reference groups. It charges no CPU time, so a CPU shortage
was a series of random pauses of the control thread. "Did not show" holds only for these runs.

| Earlier finding | Attempt | Result |
|---|---|---|
| Reads nearly stop on saturated links when CPU is short | 16 nodes, full write rate, all at 200 Mbit/s with a 200 ms queue for 6 s, paused for a third of each 100 ms; seeds 0-1 | Did not show: 92.5-97.3% served, and 99.96% or more 4 s later. Without pauses, 98.9-99.97%. Up to 206 writes failed in one second. |
| Misses after a partition has healed | 20 nodes, five cut off for 7 s; from 2.5 to 14.5 s after the healing; seeds 0-3 | Seed 0 had 97 ms of worker time without a lease, the others none. Not traced. |
| Healthy nodes lose copies during another's fault | 16 nodes, full write rate, 6 s; one at 100 Mbit/s, 600 ms late, mostly paused, or draining; seed 0 | Did not show, nor in `timing_test`. |
| A stall of 5.2 s with 5 of 40 nodes cut off | The same; seeds 0-3 | Did not show: 757-790 ms. |
| Jitter passes for a full link | `congestion_test --gtest_filter='Known*'` | Known issue: a backlog of 3.6 s. |
| Healthy nodes are declared slow | 16 nodes, 30% of the write rate, one paused for a third of each 100, 300 or 600 ms for 12 s; seeds 0-1 | Did not show: no record changed. |
| Long rebalancing after a CPU squeeze | 40 nodes, all paused for about 60% of each second for 10 s; seeds 0-2 | Replication was complete within 0.45 s. 313-799 records changed during the squeeze, and 267-522 in the next 10 s. |
| Slow machines fail writes | 40 nodes, 20% of the write rate, 25 s of the recorded trace from slots 3200 and 3900 | No write failed, and replication was complete. From slot 3900 one waited 6.8 s, which is a known issue. |
| Nodes never become ready without CPU time | Real processes; see [connection-storm.md](connection-storm.md) | One cause is fixed. A saturated machine still shows it. |

Not attempted: the listings that follow a gap in every subscription, the stalls with 10 million blobs or 8,000 shards, and the unknown
outcomes at 50 Mbit/s.
