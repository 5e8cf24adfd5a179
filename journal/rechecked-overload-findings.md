# Rechecked findings of earlier releases

A model repeated these in the simulator, with `LoadSimulation` and the reference groups. It charges no CPU time, so a CPU shortage
was a series of random pauses of the control thread. "Did not show" holds only for these runs.

| Earlier finding | Attempt | Result |
|---|---|---|
| Reads nearly stop on saturated links when CPU is short | 16 nodes, full write rate, all at 200 Mbit/s with a 200 ms queue for 6 s, paused for a third of each 100 ms; seeds 0-1 | Did not show: 92.5-97.3% served, and 99.96% or more 4 s later. Without pauses, 98.9-99.97%. Up to 206 writes failed in one second. |
| Misses after a partition has healed | 20 nodes, five cut off for 7 s; from 2.5 to 14.5 s after the healing; seeds 0-3 | Seed 0 had 97 ms of worker time without a lease, the others none. [Known issue](misses-after-a-partition.md). |
| Healthy nodes lose copies during another's fault | 16 nodes, full write rate, 6 s; one at 100 Mbit/s, 600 ms late, mostly paused, or draining; seed 0 | Did not show, nor in `timing_test`. |
| A stall of 5.2 s with 5 of 40 nodes cut off | The same; seeds 0-3 | Did not show: 757-790 ms. |
| Jitter passes for a full link | `congestion_test --gtest_filter='Known*'` | Known issue: a backlog of 3.6 s. |
| Healthy nodes are declared slow | 16 nodes, 30% of the write rate, one paused for a third of each 100, 300 or 600 ms for 12 s; seeds 0-1 | Did not show: no record changed. |
| Long rebalancing after a CPU squeeze | 40 nodes, all paused for about 60% of each second for 10 s; seeds 0-2 | Replication was complete within 0.45 s. 313-799 records changed during the squeeze, and 267-522 in the next 10 s. |
| Slow machines fail writes | 40 nodes, 20% of the write rate, 25 s of the recorded trace from slots 3200 and 3900 | No write failed, and replication was complete. From slot 3900 one waited 6.8 s, which is a known issue. |
| Nodes never become ready without CPU time | Real processes; see [connection-storm.md](connection-storm.md) | One cause is fixed. A saturated machine still shows it. |
| An overload sustains itself | 144 nodes with the writes of `packet_rate.toml`, 100 packets/s for 5 s and then 2,400; 32 nodes and then 1,600; seed 0 | Did not show: 99.9% or more of the reads were served from 8 and 12 s after the easing. |
| The same, at half that packet rate | 144 nodes at 1,200 packets/s; 32 at 600 to 1,100 | No read was served for 48 s on 144 nodes. But that limit is below the load: without the first 5 s, writes stall too, and 32 nodes stop serving. Known issue: `ExcessPacketsStopCachedReads`. |
| A ninth restart loses the evidence that a spare had no log | 8, 9, 10 and 12 restarts before a late swap and two crashes | Known issue from the tenth: `UnnamedSpareRestartsCleanlyTwelveTimes`. No fix was built, because any longer list has a limit too. |
| The limits of P6 and P7 | A full restart; a crash after a partition; a large value before a revalidation; absences without refills | All four show. Known issues: `KnownDelayScenario`. |

These ran as real processes on eight shared cores, once each unless noted.

| Earlier finding | Attempt | Idle CPU time | Result |
|---|---|---|---|
| Every worker lists after each gap | Five nodes with 3,200 shards and 32 subscribers each, which gives a node as many requests per gap as on 400 nodes; a sixth joins | 42% | Did not show: 2,159 listings in 12 s, the longest 0.94 s, and no failure or failover. The longest write took 151 ms, and 28 ms without listings. A large cluster would send more packets for them. |
| A stall with 10 million blobs | Five nodes with a million cached each; one kill | 0% | Known issue without a test: the longest write took 1.19 s, and the longest batch 259 ms. Not traced. |
| A stall and long rebalancing with 8,000 shards | Five nodes; one kill; seven runs | 2-37% | [One cause is fixed](spare-requests-scanned-all-shards.md). The rest is a known issue without a test. |
| Unknown outcomes at 50 Mbit/s | `congestion_severe.toml` with one worker per node, no weights and fewer reads | About 20% | 6,221 of 53,844 failed writes and deletes, and 23 of 374 in the simulator. A daemon gives that status only for an attempt that it has sent and that was not refused, as the guarantees allow. Known issue: `SevereCongestionGivesUnknownOutcomes`. |
| Overwrites exceed the memory limit after two crashes | Five full nodes of 256 MiB; two kills; 5 s of overwrites, and 5 s more after one node had returned | 42-71% | Did not show: at most 112% of `memory.replicas`, and 165 MiB resident. |
| A fragmented heap refuses writes early | The same nodes, full of 512 B blobs; three quarters deleted at random; puts of 64 KiB | 31-54% | Did not show: the first refusal came at 99% of `memory.replicas`. |
| One crash gives `out_of_memory` below (N - 2) / N | 16 nodes of 64 MiB at 86%; one kill; overwrites and new keys; two runs | 0-4% | Did not show after the kill. In the run that began to load 3 s after the last rebalancing move instead of 8 s, 5% of the loading puts got that status; not traced. |
