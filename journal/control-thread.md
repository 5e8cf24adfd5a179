# The control thread: priority and bounded work

One thread renews leases and answers invalidations, while workers use every core. All figures are from a 32-core
virtual machine that other jobs kept at a load average of 45 to 110. Compare only rows of one table.

## Priority

A probe had shown equal wake-up latency for nice -10 and `SCHED_FIFO`, so the first guess was that nice is enough. It
is not: a nice value counts only inside one autogroup or CPU cgroup.

Sequential 512 B writes to 4 nodes that share 6 cores with 6 busy loops; three alternating runs, in µs:

| Policy | p50 | p99 | p99.9 |
|---|---|---|---|
| inherit | 186, 177, 226 | 1714, 597, 2051 | 4800, 4768, 5351 |
| nice -10 | 170, 189, 225 | 498, 1327, 3792 | 4285, 5151, 6658 |
| 100 µs slice (`sched_setattr`), set from outside | 168, 137, 161 | 664, 572, 1218 | 3746, 4002, 3891 |
| fifo | 301, 291, 310 | 988, 445, 555 | 4211, 785, 702 |

The short slice needs no privilege and was slightly better than `inherit` in each run, but kept the tail of 4 ms. It is
not implemented.

`coblob bench workloads/reference_local.toml --set duration_seconds=8 --set warmup_seconds=3 --daemon-set
scheduling.policy=POLICY`, with refill; five alternating pairs. In the first three, each daemon had its own session and
`fifo` used demotion (below). In the last two, the daemons shared the workers' session and `fifo` used yielding.

| Policy | Reads within 1 µs, % | Write p50, ms | Write p99, ms |
|---|---|---|---|
| nice | 90.6, 93.5, 66.9, 82.7, 51.5 | 21.2, 10.1, 16.0, 15.5, 28.8 | 199, 43, 199, 106, 294 |
| fifo | 91.0, 93.9, 89.0, 83.5, 85.0 | 4.7, 2.2, 1.3, 2.8, 2.4 | 110, 40, 13, 69, 112 |

## `SCHED_FIFO` under overload

Twelve control threads on two cores, 100,000 writes/s to 300 keys that all nodes read, 500,539 writes in total. A busy
loop at normal priority on the same cores records its longest wait. Two runs each.

| Variant | Failed writes | Longest wait of the busy loop, ms |
|---|---|---|
| nice | 216,247; 185,503 | 139; 121 |
| fifo with demotion: normal priority for 50 ms after 2 ms without blocking | 495,004; 500,049 | 471; 151 |
| fifo with no guard | 0; 0 | 956; 960 |
| *After the protocol got its overload back-off:* | | |
| nice | 0; 0 | 379; 355 |
| fifo with `sched_yield` once per millisecond | 895; 4,249 | 950; 950 |

Demotion was the first design and the worst. The daemons that kept `SCHED_FIFO` starved the demoted ones, which were
then suspected. The failovers also exposed a false `data_lost` for shards whose replicas were only slow.

Yielding shows no gain in this test. It stays because without it one daemon that never blocks holds its core against
all others. No variant of `fifo` protects normal processes, which get only the kernel's 5% reserve. So the default is
`nice`, which is safe with any number of daemons, and `fifo` is for deployments with one daemon per machine.

## Work on the control thread

- **HTTP** uses Boost.Beast's parser on the event loop. cpp-httplib would need threads, and would have to pass each
  request to the control thread anyway. An idle daemon has 3 threads and 2.4 to 2.7 MiB of anonymous memory in a
  cluster of 250.
- **Status** for 1,000 nodes and 8,000 shards (810 kB; formatting only, best of 30) took 22 ms as a JSON tree and takes
  3.9 ms with the arrays formatted directly. The summary takes 0.04 ms and the metrics 0.14 ms.
- **The last poll of a batch** is an `epoll_wait` that finds nothing. It costs 0.2 µs in a loop, and Asio cannot report
  an empty queue without it, so it stays.
