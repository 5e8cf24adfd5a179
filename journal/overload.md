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

A machine that is slow but alive is the subject of [slow-sharers.md](slow-sharers.md).

At six times the reference writes, 16 machines counted 8.4 million refusals for 0.9 million writes (answers to inquiries
counted too). A refused write now also waits 0.5 ms for each pending write of its node. In one 40 s pair of `overload.toml` on
8 cores, which includes all changes from 0be6f72 to 1aad748, acknowledged writes went from 19,300 to 21,900 a second and the
longest stall from 12.6 to 11.3 s. The newer run had incomplete replication for 1.4 s without a takeover, probably from
replacing a lagging backup. The run on 16 machines was not repeated.

Is overload self-sustaining? Five runs of `storm_local.toml` confined the 400 control threads to four cores for 10 s. They had
146-261 takeovers and no violation. In four, the records stopped changing 6-11 s after the release, but for one late change. The
first had 1,057 handovers, against 299-567, and incomplete replication for 21 s; its logs were not kept. A balancer that
overshoots because its map lags is a guess.
