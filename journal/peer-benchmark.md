# Benchmark beside LMDB and Redis

`build/bin/coblob-peers` starts each system, runs them alternately, checks the values and prints ratios. Absolute times
on the shared guest moved by 60% between runs; most ratios moved far less.

## What counts as equal work

- **LMDB** renews one reused read transaction per read. A transaction that stays open is cheaper but returns old values.
- **Redis** gets `SET` and `WAIT 2` pipelined. CPU time is summed over all three servers, as it is for three daemons.
  Its replication uses the host's congestion control, while coblob and the bare floor use Reno on loopback, which is
  worth about 20 ms per 64 MiB here (transport.md).
- **Reads** are reported twice. Percentiles include one clock reading, about 30 ns, on both sides, which lowers the ratio
  of a 50 ns read. The loop mean has none, but lets the processor overlap consecutive reads.
- **A miss** is measured on 16 nodes, so that the owner is remote for 15 keys in 16. The floor is a Unix socket round
  trip around a TCP round trip, both blocking. It has one owner, whose caches stay warm.
- **Scaling** is also compared with workers that each read their own unwritten key, which separates the cost of sharing
  from that of hyperthreads and other jobs.

## First results

Speedups, each the median of three runs. A was on a heavily loaded machine, B on a lightly loaded one, and C followed B
as an unprivileged user, with 100,000 keys instead of a million.

| Row | Target | A | B | C |
|---|---|---|---|---|
| Warm view, 300 keys, Zipf: loop mean; p50 | 3 | 2.61; 2.34 | 3.09; 2.31 | 3.00; 2.41 |
| Warm view, 1M keys, Zipf: loop mean; p50 | 2 | 5.29; 3.42 | 4.99; 4.19 | 3.74; 4.25 |
| View of 64 MiB against 512 B | 1 | 1.00 | 1.03 | |
| Rewritten hot key, per worker against one worker: 16; 32 workers | 1 | | 1.01; 0.77 | |
| Miss against two bare round trips | 0.67 | 0.51 | 0.81 | 0.70 |
| 512 B writes per server CPU-second | 2 | 1.17 | 1.44 | 1.54 |
| 64 MiB write | 4 | 4.11 | 11.25 | 4.12 |
| Reads within 1 µs after 2 MiB of computation (LMDB: 20 to 29%) | | 96.6% | 98.5% | 95.3% |

At 32 workers the hot key reached 0.97 of the unshared keys, so the machine is the limit there.

Daemon CPU time for small writes, in the conditions of A: 19% sending replies to workers, 13% TCP sends, 9% reads, 6%
`epoll_wait`, 1.5% `epoll_ctl`, and 46% in user space with no dominant function (the replica's B-tree 7%, the arena's
B-trees 7%, `malloc` 5%).

The 64 MiB write took 41 ms in B, but 113 to 295 ms in other runs, and single ratios went as low as 2.0. In a profile of
the slowest, the daemons' largest cost by far was zeroing pages as the arena grew for the first time.
