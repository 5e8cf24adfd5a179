# Benchmark and checker

## Checking every read without a history

`reference.toml` makes 2.8 billion reads and 10 million writes. The checker has to cover them on machines with two cores
and 8 GB, outside the timed section. The first three options were rejected on estimates and not built.

| Option | Problem |
|---|---|
| Log every read and check afterwards | 220 MB per node and run, and no bound in a 30-minute run. It survives as `--history`. |
| Load the last acknowledged version from shared memory before each read | Exact and cheap, but only on one machine. Runs on several would need a second checker, which CI would exercise less. |
| Send all records to the coordinator | About 2 GB through one small machine, and the records of a destroyed machine are gone. |
| **One observation per worker and version** | Chosen. |

Only the latest read of a version can prove it stale, so a worker keeps one entry per key and sends it when the version
changes. Write records go straight to the machines that read the key. A local run is the case of one machine with a clock
error of 0. The price: most violations appear only at the end, and memory grows by about 40 bytes per write.

A read verifies three words, since 64 MiB cannot be verified 10,000 times a second. The first and last word catch any
value with one tear; the random word and the full read-back catch damage in the middle. These loads and the entry evict
up to three cache lines per read. What that costs the next read has not been measured.

Planted errors are tested twice: in unit tests for each rule, and on real processes by damaging values from another
client, resuming a daemon that the benchmark believes paused, and giving two machines separate clusters. A run of 100
machines on loopback, with clocks up to an hour apart, had no false violation at a measured clock error of 3 ms.

## Figures that were wrong at first

- **Achieved write rate.** It counted every write that was due in the measurement and acknowledged at any time. An
  overloaded cluster showed 100,000/s achieved of 100,000/s offered, with a median latency of 5.9 s in a 6 s run. It now
  counts acknowledgements inside the measurement.
- **Time to full replication.** It ran to the last under-replicated sample, and gave 16 s for every 10 s fault. The
  timeline showed three copies again within 1 to 2 s; the rest was the balancer moving shards back. It now ends at the
  first complete sample.

## Faults under the reference load

Commit `8876a23`, `workloads/faults/`, one run each on an otherwise idle 32-vCPU guest. There was no violation, and no
refused read or failed write on a healthy node.

| Workload | Longest write stall, ms | Healthy nodes' reads within 1 µs | Takeovers |
|---|---|---|---|
| `kill_two` (contended host) | 853 | 95.52% | 16 |
| `kill_during_recovery` | 1,250 | 97.61% | 20 |
| `pause` (contended host) | 1,300 | 97.44% | 8 |
| `pause_daemon` | 1,160 | 98.09% | 8 |
| `isolate` (contended host) | 847 | 97.99% | 8 |
| `isolate_from_peers` | 874 | 98.24% | 8 |
| `cut_link` | 503 | 98.07% | 0 |
| `cut_link_one_way` | 504 | 98.08% | 0 |
| `rolling_restart` | 496 | 97.96% | 0 |
| `kill_etcd` (contended host) | 196 | 98.46% | 0 |
| `pause_etcd` | 188 | 98.30% | 0 |
| `kill_worker` | 191 | 98.10% | 0 |

On a machine with no idle core, an earlier commit stalled writes for 2.5 to 3.5 s, and one run collapsed before its fault
had started: 253 takeovers, every shard under-replicated for 30 s, and `data_lost` with no process killed. It recovered
when the load ended, with all data. A saturated machine gives useless timings, but it finds such feedback loops.

Five minutes of random faults on `tests/bench/small.toml` (mean gap 4 s) applied 40 faults with no violation. Another 21
were skipped, so `random.toml` has a mean gap of 12 s, above the 7 s that rebalancing took under the reference load.

## Overload

`overload.toml` ran for 600 s at 30,000 writes/s, on five cores that compilers shared, so the sustainable rate varied and
the offered rate was not exactly twice it. The cluster acknowledged 8,290 writes/s (247 to 23,172 by minute). There was no
violation, crash, takeover or backup replacement. The five daemons together held at most 1,021 MiB in the first minute,
1,146 in the second, 1,186 at the peak and 1,112 in the last. Half of all writes ended as `outcome_unknown`: the queues
hold more than can finish within the timeout.
