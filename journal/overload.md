# Overload

Every timeout in the first protocol assumed that lateness means loss or failure. Under overload each reaction added load.

| Observation | Cause, by reading the code and counters | Change |
|---|---|---|
| `storm_local.toml` under `SCHED_FIFO`: write p50 640 ms, 12% of reads within 1 µs | Each late answer started a link probe through a random node, and a direct resend on a new connection. Late sharers lost their leases and forwarded all reads. | Budgets for probes and resends. When more sharers are late than failed relays explain, resends and lease exclusions wait longer. The suspicion timeout follows the median heartbeat gap. Afterwards: 4.1 ms and 99.6%. |
| `isolate.toml` at load average 100: 253 takeovers, starting before the fault; 111 MiB/s per node instead of 35 | Heartbeats queued behind data. Writes and logs were resent whole. A fetch retry discarded the slow reply. A backfill left its source after 375 ms and started again. | A separate connection for heartbeats and leases. Retries ask before they repeat bytes. |
| The same run reported `data_lost` with no crash | An incomplete joiner evicted both complete members and gave up after 2 s. | It waits while the owner is responsive, and a loss needs dead holders. |
| 400 machines: 259,000 refusals on one node, 56 MB/s sent per node | A write refused by a full log was resent with its value every 64 ms. | Inquiries after refusals too. |

After all four, `reference_local.toml` (fewer tables) on 6 shared cores kept its write rate with no failover and no failed
write, at 72% of reads within 1 µs. The changes were not measured one by one.

One change was itself wrong: letting a fetch retry keep its ID allowed two replies to arrive in reverse order, and the
simulator found a P3 violation (seed 3708). Each reply now raises the fetch's version floor.

Not solved: a machine whose network is slow but alive delays every hot write, because it keeps its lease. Taking the
write-hot copies from a repeatedly late sharer is not implemented.
