# Baseline

Later versions are measured against commit `9a61efc2abb531d576669c0f24a4b0e5de05326f`: plain write-invalidate
(`refill = false`) with direct fan-out (`relay_depth = 0`).

```sh
scripts/build && build/bin/coblob bench workloads/reference_local.toml --report report.json
```

The machine was a 32-vCPU AMD EPYC guest that ran nothing else. The runs alternated with commit `8876a23` (refill, relay
grid, value prefetch). After each run, a probe of an ideal cache hit (clock, one index line, hazard pointer, one header
line, first word; huge pages; the same processes and rates) ran for 5 s and gave the floor.

| | Baseline 1 | Baseline 2 | Baseline 3 | `8876a23` 1 | `8876a23` 2 | `8876a23` 3 |
|---|---|---|---|---|---|---|
| Reads within 1 µs | 87.88% | 96.08% | 95.94% | 96.54% | 97.99% | 98.09% |
| Floor | 98.62% | 99.69% | 99.72% | 98.46% | 99.56% | 99.68% |
| Reads answered, of 32,000,000 | 29,875,102 | all | all | all | all | all |
| Hit ratio | 97.39% | 97.69% | 97.69% | 99.86% | 99.86% | 99.86% |
| Read mean, µs | 51.0 | 11.2 | 11.1 | 1.46 | 1.18 | 1.15 |
| Read p50, ns | 463 | 351 | 391 | 443 | 371 | 371 |
| Read p99, µs | 1,540 | 406 | 414 | 1.54 | 1.30 | 1.28 |
| Write p50 / p99, ms | 4.5 / 34.6 | 1.06 / 5.6 | 1.06 / 4.8 | 1.33 / 6.8 | 1.11 / 5.9 | 1.10 / 6.0 |
| Longest write stall, ms | 252 | 159 | 184 | 201 | 181 | 171 |
| Cores per daemon | 0.62 | 0.56 | 0.56 | 0.43 | 0.41 | 0.41 |
| Messages/s per node | 11,671 | 11,828 | 11,827 | 8,183 | 8,188 | 8,188 |
| Peak MiB per daemon | 965 | 973 | 977 | 1,024 | 1,023 | 1,026 |

Every run acknowledged all 148,379 writes and had no violation. During the first pair the host was contended (the vCPUs
waited 125 s during baseline 1, and 1 s during the other two), and the baseline did not hold the offered read rate.

## The baseline needs idle cores

A worker blocks on each miss. With 2.3% misses and 12,500 reads/s, it falls behind once a miss takes 3.5 ms. Three
earlier attempts on a machine that was also compiling (load average 60 to 85) answered 8%, 90% and 58% of the offered
reads, without a violation or a write error. We had expected `nice 19` on the compilers to protect the run. It did not.
