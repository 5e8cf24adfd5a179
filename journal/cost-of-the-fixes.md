# What the fixes of 0.4.0 cost

`coblob bench workloads/reference_local.toml` on an otherwise idle machine with 32 cores, alternating c0bff55 and bfb58ab. No run had
a violation or a failed call.

| Three runs each | c0bff55 | bfb58ab |
|---|---|---|
| Reads within 1 µs, % | 99.02, 98.92, 99.19 | 99.15, 99.00, 99.13 |
| Put p50, ms | 1.16, 1.20, 1.13 | 1.15, 1.21, 1.18 |
| Put p99, ms | 6.16, 4.72, 3.54 | 3.57, 3.80, 3.64 |
| Delete p50, ms | 1.05, 1.06, 1.02 | 1.13, 1.18, 1.15 |
| Daemon CPU, cores per node | 0.474, 0.458, 0.445 | 0.464, 0.468, 0.465 |

Only the median of the deletes is outside the range of c0bff55. They now wait until both backups know of their commit.
