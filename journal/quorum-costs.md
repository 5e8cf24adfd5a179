# What the quorum costs

A shard record now takes effect only once a majority holds it ([record log](record-log.md)), and a node serves only with a
[quorum lease](quorum-lease.md). The targets were: no violation under the reference load, a write stall of at most 1.2 s when
one node pauses, and reads and writes while etcd is down. All three are met. The failover takes about 0.1 s longer.

## Method

0.4.0 (cc2063b) and 0.5.0 (64eb74d, before its release) alternated for three rounds on an otherwise idle 32-core machine, with
default settings. Each round ran:

```sh
for run in reference_local:8 faults/pause:18 faults/kill_etcd:15; do
  build/bin/coblob bench "workloads/${run%:*}.toml" --set warmup_seconds=2 --set "duration_seconds=${run#*:}" --report report.json
  tools/probes/summarize_reports.py report.json
done
```

Each cell lists all three rounds in order. No run had a violation, a failed write on a healthy node or a read error on one.
The machine is virtual. *vCPU wait* is the time that its CPUs waited for the host during a round of 67-77 s; the first round of
0.5.0 took 109 s because it included the dataset benchmark.

## Reference load

| `reference_local` | 0.4.0 | 0.5.0 |
|---|---|---|
| vCPU wait of the round, s | 602, 18, 87 | 231, 108, 1 |
| Reads within 1 µs, % | 98.22, 99.13, 98.07 | 98.06, 98.61, 99.29 |
| Read p50, ns | 331, 291, 351 | 343, 331, 251 |
| Read p99, ns | 1,183, 967, 1,215 | 1,199, 1,087, 911 |
| Write p50, ms | 2.10, 1.18, 2.79 | 4.52, 1.41, 1.11 |
| Write p99, ms | 11.27, 3.38, 10.75 | 18.09, 4.39, 3.05 |
| Daemon cores per node | 0.489, 0.460, 0.500 | 0.492, 0.481, 0.450 |
| Messages per node and second | 8,668, 8,699, 8,651 | 8,597, 8,693, 8,701 |
| Lease messages among them | 174, 174, 174 | 175, 172, 172 |
| Record changes | 0, 0, 0 | 0, 0, 0 |

Every median of 0.5.0 for latency and CPU lies within the range of 0.4.0, and it has both the slowest and the fastest writes.
Each version reached 99% only in its round with the least vCPU wait. Three runs with this variance cannot show a small cost.

## One node pauses for 10 s

| `pause` | 0.4.0 | 0.5.0 |
|---|---|---|
| Longest write on a healthy node, ms | 1,154, 813, 865 | **966, 958, 932** |
| The same for the small groups, ms | 1,154, 813, 865 | 966, 958, 929 |
| Longest write that ended in the second second of the pause, ms | 1,154, 33, 36 | 169, 150, 146 |
| Longest write that ended in the first second after it, ms | 598, 268, 286 | 178, 217, 54 |
| Longest write that ended in the fifth second after it or later, ms | 65, 9, 10 | 126, 127, 152 |
| Reads served on healthy nodes during the pause, % | 97.24, 99.57, 99.54 | 99.54, 99.61, 99.05 |
| Record changes during the measurement | 123, 133, 146 | 136, 150, 150 |
| Record changes afterwards | 99, 86, 86 | 86, 78, 85 |

Every run had 8 takeovers and 16 backup replacements, and reads were normal 1 s after the pause. The median stall rose by 93 ms;
the design had estimated 190-280 ms. The further stalls of 0.13-0.17 s appear in every run of 0.5.0. They are probably other
record changes that wait for their majority, but were not traced.

## etcd is down for 10 s

| `kill_etcd`, all nodes | 0.4.0 | 0.5.0 |
|---|---|---|
| Reads served during the outage, % of 16.0 million | 100.00, 100.00, 100.00 | 100.00, 100.00, 100.00 |
| Writes acknowledged during the outage; 74,332 were offered | 74,394, 74,335, 74,333 | 74,331, 74,362, 74,331 |
| Longest write of the run, ms | 77, 15, 13 | 13, 31, 12 |
| Record changes | 0, 0, 0 | 0, 0, 0 |

A write counts in the second of its acknowledgement, so the count can differ from the offered one without a failure.

## Dataset commits

The [target](datasets.md) is a commit p99 within three times that of a hot `put`. `client_benchmark` of 0.5.0 ran
`dataset/publishers/plain_put` and `dataset/publishers/cpp_commit` at the same time for 35 s, each with its own five nodes on its
own four cores. There was time for only one run, in the first round.

| | Plain put | Commit of five values | Ratio |
|---|---|---|---|
| p50, ms | 0.68 | 2.19 | 3.2 |
| p99, ms | 1.39 | 3.93 | **2.84** |
| Bytes for five curves | 146,300 | 174,100 | 1.19 |

No read missed. The target is met by 5%, which one run does not establish. On a busy machine the ratio was 1.8.
