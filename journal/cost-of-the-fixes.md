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

## With the later fixes

Two more series of three alternating pairs, near the end of the fixes. The host was contended, except in the third pair of the first series.
No run had a violation.

| In order of the runs | c0bff55 | 0.4.0 |
|---|---|---|
| Wait for the host's CPUs, s | 196, 477, 0; 245, 172, 89 | 336, 114, 1; 54, 50, 34 |
| Reads within 1 µs, % | 94.71, 95.83, 99.22; 97.90, 97.69, 98.47 | 97.46, 99.09, 99.29; 98.75, 98.72, 98.77 |
| Put p50, ms | 9.83, 26.5, 1.10; 4.52, 3.11, 2.23 | 5.83, 1.23, 1.11; 1.38, 1.44, 1.36 |
| Delete p50, ms | 8.78, 23.9, 0.98; 4.03, 2.79, 2.02 | 5.90, 1.21, 1.08; 1.34, 1.41, 1.33 |

The differences follow the contention, so they show no gain. The one quiet pair agrees with the table above.

At 11c607c, three more pairs had no violation and 98.94, 99.23 and 99.09% of the reads within 1 µs, against 98.91, 99.05 and 99.19%.
Their write latencies were not recorded.

## The release

Three alternating pairs of c0bff55 and 6f9db65, with no violation and no failed call. Only the third pair had an uncontended host.

| In order of the runs | c0bff55 | 6f9db65 |
|---|---|---|
| Wait for the host's CPUs, s | 153, 15, 1 | 54, 21, 1 |
| Reads within 1 µs, % | 98.67, 99.12, 99.27 | 98.89, 99.11, 99.27 |
| Put p50, ms | 2.75, 1.25, 1.13 | 1.47, 1.29, 1.15 |
| Put p99, ms | 15.7, 4.26, 3.57 | 6.23, 4.92, 3.47 |
| Delete p50, ms | 2.49, 1.13, 1.02 | 1.46, 1.26, 1.11 |
| Daemon CPU, cores per node | 0.503, 0.453, 0.444 | 0.475, 0.471, 0.459 |

In the last two pairs, deletes take 9-12% longer and the daemons use 3-4% more CPU time. Three pairs at 628e24b had put medians of 1.74, 1.18 and
1.11 ms against 3.11, 1.18 and 1.11 ms for c0bff55, and each node sent 6% more messages.
