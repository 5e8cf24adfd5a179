# 1,000 machines

**Question.** 1,000 nodes have never carried a load, and collapsed twice with several daemons on each machine. With one daemon on each, do 324 storage
nodes and 676 cache-only nodes serve 98% of the reads of `elastic.toml`, also while 100 cache-only machines are destroyed? One machine cannot
say: it lacks the CPU time, and the simulator's parents and children have no real TCP or TLS. A rehearsal on twelve machines checks the scripts, and how much of the load one core carries.

At most 500 machines were available. The first run therefore has 144 storage nodes and 356 cache-only nodes, one on each machine. It asks what children cost
their parents on real machines, and what the loss of 100 of them does to the others. It cannot show what only 1,000 machines do.

## 500 machines

**Method.** One run of `elastic.toml` at the commit "Reduce the run of cache-only nodes to 500 machines", with TLS, default settings and the full rates per node. It had
500 tables per node instead of 8,000, and 16 workers instead of 32, because the cache-only machines had one core. The storage machines had four. The hosts withheld 10%, 38% and 68% of the
CPU time of the median, the 90th-percentile and the worst storage machine. After 21 to 25 s, 100 cache-only machines were destroyed; the figures are those of the other 400. There was no violation and no failed write.

| | Load | Preload | The job, 60 s | Read back |
|---|---|---|---|---|
| Result | 16.5 s | 36 s | **95.3% of the reads served** (target 98), 93.3% within 1 µs | 17 s |
| Half, 90% and all storage machines done | 15.1, 16.1, 16.5 s | 12.1, 15.9, 31.6 s | In the last 20 s they missed at most 0.3%, 20% and 83% of their reads | 5.8, 8.3, 16.9 s |
| The same for the cache-only machines | | 10.5, 14.4, 36.4 s | 0.02%, 2.5% and 55% | |
| Of a storage machine's four cores: daemon, tunnel, stolen, idle | 0.61, 0.35, 0.66, 1.85 | 0.70, 0.48, 0.64, 1.57 | 0.57, 0.51, 0.65, 1.27 | 0.48, 0.37, 0.60, 1.95 |
| The last storage machines had lost | 6-58% | 51-67% | 48-70% | 58-65% |

| | Storage nodes | Cache-only nodes | Limit |
|---|---|---|---|
| Reads served; within 1 µs | 91.7%; 88.5% | 98.0%; 96.9% | `read_floor` on the idle storage machines: 93.4% |
| Workers wait for new keys; for all else | 40%; 0.3% | 6%; 0.2% | |
| Hot write, p50 / p99 | 0.39 / 1.34 s | | The probe on the storage machines alone: 0.42 / 5.7 s, with 82% in time |
| Any write, p50 / p99 | 60 / 730 ms | | The probe: 22 ms / 3.1 s, with 97.9% in time |

- **The loss of 100 machines is not visible.** The others served 93.4% of their reads before it, 95.2% in the ten seconds around it and 96.6% afterwards. The longest hot write of each second
  was 1.3-2.6 s before, and 1.7-2.4 s during it.
- **A child is cheap:** its daemon used 0.075 cores. A parent with 2.5 children used 0.57, as a storage node without any did in [the earlier run](where-the-time-goes.md).
- **Children stay with a weak parent.** Two idle children served 51% and 61% of their reads, because their parent had lost 58% of its CPU time.
- **Weak storage machines** own no shard, yet their control threads run for 0.25-0.40 cores, and they serve 2-45% of their reads. With 16 workers, a miss blocks twice the share of a node's reads.
- **Shards still move:** 1,294 record changes in the measured minute, 757 of them in its first 20 s. In every second around the fault, some write took 1.7 to 6.7 s.
