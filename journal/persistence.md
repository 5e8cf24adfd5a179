# Surviving a power loss

A power loss of all nodes lost every blob. The first design gave each shard a checkpoint file beside one log per node, loaded them as a
rolled-back incarnation, and let a node with a failed disk drain. Reading it against the salvage code, and then simulating it, changed it in
these ways. [docs/persistence.md](../docs/persistence.md) has the result.

## What was wrong with the first design

| First design | Failure | Now |
|---|---|---|
| A loaded incarnation is a predecessor | `ClusterMap` counts predecessors as stopped, because only a stopped daemon could save a file. The workers of a killed daemon still read, so 136 of the first 300 seeds failed with `false_lapse` or `stale_cache`. A copied disk also ended the wait for a displaced node. | `NodeRecord::crashed_predecessors` |
| An existing `replicas.bin` takes precedence | The file stays for a while after a planned restart. A power loss then would drop the durable writes since the restart. Preferring the log instead would turn a lossless file into a loss. | Both are loaded, and share equal values. |
| A checkpoint has the log epoch of its last entry | A removed member's replica in memory can have a later epoch and fewer commits. It won the salvage, and its uncommitted put restored a key after a durable delete. | A checkpoint is never a log tail. The salvage takes the highest commit index. |
| Only blobs are logged | The retry of a conditional put failed after the salvage, although its value was visible. | Write results are logged too. |
| A complete replica is checkpointed | A backfill installs the effects of entries that the joiner has not committed, so its blobs are no prefix yet. | `Replica::is_exact` |
| A node with a failed disk drains | Disks fill up together. All nodes would drain, find no room for their saved files, and stop serving. | The node keeps serving and repeats its checkpoints. Writes are refused only if all disks of a shard fail. |
| The owner delays acknowledgements beyond `max_lag` | Those writes are committed, so they end as `outcome_unknown` and fill the memory. | The owner refuses them before it orders them. |
| The files have no records | After the loss of etcd, a forced repair had no holders to name. | The log has the record log, entry by entry. |

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do checkpoints go? | Into the log, among the entries. One sync covers both, and a checkpoint cannot become durable before the entries that it overlaps. | A file per shard needs an order between syncs of different files. It would keep checkpoints out of the way of durable writes; instead, a scan adds only 256 KiB per batch while one waits. |
| How does an owner learn of the disks? | It asks, and normally only itself. | Reports after each flush would add about 80 messages per second and node at the reference size, for nothing while the owner's disk works. |
| Who enforces `durable` across a failover? | The writer ignores a reply without the flag. | A flag in each log entry would change the saved file and each append. A sync of the shard after an ordinary write costs two round trips instead of one. |
| How does `sync_writes` travel? | As a listing without keys, so that the fan-out, its retries and the cache nodes are reused. | |
| How is the age of inherited entries known? | It is not: a new owner waits for one sync. | An append time in each entry. |

## Measurements

`tools/probes/time_persistence.py`, three nodes on three cores of a virtual machine with one ext4 disk. Other jobs kept its load average at
40 to 65 on 32 cores, so a single `fdatasync` took 0.4 to 3 ms from one run to the next, and only the ratios within a run mean much.

| Median, in µs | Ordinary put | `fdatasync` | Durable put |
|---|---|---|---|
| Logs in memory | 245-248 | 8 | 541-582 |
| One log on the disk, a quiet run | 287 | 527 | 1,366 |
| One log on the disk, a busy run | 315 | 2,906 | 3,692 |
| Three logs on the one disk, quiet runs | 266-308 | 449-510 | 1,428-1,731 |

The first row is the protocol's cost: 300 µs for one more round trip and two thread wake-ups on each member. The target of 1.5 ordinary
puts plus one sync leaves 125 µs for that, and is missed. The round trip follows from logging only committed entries. Avoiding it would
mean that backups log entries before their commit, and that a recovery decides on uncommitted entries from the disks.

A small batch is followed by 256 KiB of zeros, so that later syncs need no commit of ext4's journal. Alternated in one loop, a sync after
an append of 1,100 bytes took 289, 520 and 1,347 µs, and one after an overwrite 161, 489 and 595 µs. Three concurrent syncs took three times
as long as one either way, so a cluster on one disk shows no gain (1,473 µs against 1,428-1,731).

| Load of a node at 85% of `memory.replicas` | Size | Time relative to `dd iflag=direct` | Peak resident memory of `memory.total` |
|---|---|---|---|
| Disk log, values of 1 MiB | 896 MiB | 0.66, 1.10, 1.71 | 965 of 1,536 MiB |
| Disk log, values of 4,000 bytes | 425 MiB | 1.46, 1.67, 2.32 | 517 of 768 MiB |
| Saved file, values of 1 MiB | 717 MiB | 0.60, 1.17, 1.73 | |
| Saved file, values of 4,000 bytes | 336 MiB | 1.38, 1.61, 1.75 | |

The peaks include the salvage and the new checkpoints, after which the logs had at most 1 MiB of page cache. A salvage gives all blobs new
versions, so the backups receive all values again; they share the buffer of each value that their loaded replica has. The saved file took four times
`dd` with one thread. Its checksum stays sequential, on the thread that parses the records.

| `reference_local.toml`, three alternated runs of 3 s on an idle machine | Without persistence | With it |
|---|---|---|
| Reads within 1 µs, % | 98.79, 98.49, 99.11 | 98.81, 98.87, 98.31 |
| Write p99, ms | 3.21, 7.27, 2.95 | 4.33, 4.19, 4.72 |
| CPU of the daemons, cores | 0.473, 0.495, 0.462 | 0.492, 0.491, 0.499 |

The reads differ by less than the runs do, which cannot resolve the target of 0.1 points. The median write p99 rises by 35%, against a
target of 10%. The cause has not been measured; all nodes share one disk there.

### A second series

Three rounds on an idle 32-core AMD EPYC guest, 6 s of `reference_local.toml` each. The write path was not changed for it.

| Time that the guest's CPUs waited for the host | Write p99 without persistence, ms | With it | With the disk thread at `SCHED_IDLE` |
|---|---|---|---|
| 4 s | 3.15 | 3.34 (+6%) | 2.85 |
| 30 s | 3.41 | 3.80 (+11%) | 5.70 |
| 141 s | 3.44 | 4.98 (+45%) | 3.31 |

The differences follow the host's contention, which also moved the reads within 1 µs by up to 0.8 points. So the cost is probably near the target, but these runs
cannot show it. `SCHED_IDLE` has no clear gain, and busy workers would starve the log, so it was not kept.

With one log on the disk, an ordinary put took 294-379 µs, a sync 235-324 µs and a durable put 800-1,014 µs: 10-18% above the target in each of nine
samples. With three logs on the disk it was about 30% above. The sync itself has no headroom: in one loop an overwrite took 161-176 µs with `fdatasync`,
154-174 µs with `RWF_DSYNC` and 148-180 µs with `O_DIRECT` too. What remains is the round trip after the commit.

At 85% of `memory.replicas`, with values of 1 MiB, the background load of a log took 0.64-0.98 times `dd`, and that of a saved file 0.68-1.12 times. The socket
listened after 0.04-0.13 s. Sampled resident memory plus the page cache of the files peaked at 1,233 of 2,048 MiB. No run had a cgroup limit.

### Profiles

The machine had a load average of 25 to 175 for these, so they compare CPU time, or builds that took turns within one run.

| Guess | Finding |
|---|---|
| The log delays the control thread | No. Under the reference rates on four nodes, `perf` put about 0.5% of that thread's samples in the log and the flush tracker. |
| The disk thread disturbs the others | It took 9% as much CPU time as the control thread. Three quarters of that allocated, filled, wrote back and dropped pages of the page cache. |
| File metadata slows the sync | No. The two `stat` calls before a write and the one after it take 10 to 30 µs with cold caches. |
| The probe favors the ordinary put, which follows no idle time | Hardly: in quiet rounds, one after a sync took 10 to 40 µs more. But it hid the worse case. In a series of equal calls an ordinary put takes 150 µs, because its threads poll, and a durable one took 1.7 times the target. |
| Messages | Each backup sent a report before its flush too, because it had forgotten its last one. That woke the owner twice for nothing. |
| Wake-ups | A trace of the system calls shows them in sequence: the backup and its disk thread before the sync, and after it the backup, the owner, the gateway and the caller. |

| Change | Before | After |
|---|---|---|
| `O_DIRECT` from one buffer of 4 MiB: CPU time of the disk thread per byte, values of 16 kB, ns | 0.88, 0.72, 0.84 | 0.45, 0.45, 0.38 |
| The same with values of 8 MiB | 0.75, 0.59, 0.74 | 0.40, 0.35, 0.31 |
| The same: MB/s of a node with values of 16 kB; 8 MiB | 88, 184, 147; 177, 257, 123 | 80, 120, 192; 182, 229, 207 |

The next table has one log on the disk and two in memory, on four cores that other jobs hardly used. The builds took turns in six rounds, in which a sync took 290 to
360 µs. It has the median and the range of a durable put in µs, and the range of its ratio to the target.

| Build, each with the earlier changes | Alternating with other calls | In a series |
|---|---|---|
| Before | 1,063 (1,039-1,127); 1.19-1.21 | 980 (922-1,009); 1.59-1.84 |
| `O_DIRECT`, and no report before an awaited flush | 1,029 (917-1,089); 1.11-1.20 | 912 (900-994); 1.67-1.82 |
| The control thread polls for up to 1.5 ms while an operation waits for a disk | 847 (759-960); 1.07-1.13 | 700 (663-751); 1.22-1.41 |

On those cores the target is still missed. Polling also shortened the ordinary put between the durable ones from 370 to 290 µs, which lowered the target. It keeps up to four control threads
busy while a lone durable write waits. With a load average of 140 on the same cores it gained about 10%.

Two more threads could poll. Each would occupy further cores, and neither reached the target, so both commits are reverted:

| Commit | Alternating, without; with it | In a series, without; with it |
|---|---|---|
| "Let the disk thread poll between consecutive batches", four quiet rounds | 837, 887, 916, 818; 949, 813, 941, 847 | 708, 791, 690, 807; 711, 687, 697, 642 |
| "Let the caller of a durable write poll", two quiet rounds | The same; 934, 754 (ratios 1.16, 1.14) | The same; 674, 632 (1.18, 1.19) |

Two designs were not built. Asynchronous I/O from the control thread would save one wake-up, but its submission can block on a stalled file system.
Logging an entry before its commit would save the round trip, but a recovery could then publish a write that never committed.

### Recovery in a memory cgroup

Three nodes at 85% of `memory.replicas`, after 0.75 overwrites per blob, each in a cgroup of `memory.total` plus 64 MiB, which is the least that the daemon
accepts. One run each on four busy cores. The peak covers the load, the salvage and the new checkpoints. No process was killed.

| Values | `memory.total` | Rate of the log / `dd` | Peak / `memory.total` | Rate of the saved file / `dd` | Peak with its save |
|---|---|---|---|---|---|
| 50 MB | 1 GiB | 2.60, 0.98, 0.78 | 0.71 | 1.43, 1.36, 0.51 | 1.01 |
| 1 MiB | 1 GiB | 2.35, 1.30, 1.77 | 0.63 | 1.40, 1.04, 0.77 | 0.97 |
| 4,000 B | 512 MiB | 1.16, 0.88, 0.66 | 0.67 | 0.65, 0.59, 0.49 | 0.99 |
| 100 B | 256 MiB | 0.14, 0.34, 0.18 | 0.81 | 0.09, 0.08, 0.19 | 0.88 |

A save leaves its file in the page cache, which the kernel can reclaim. Values of 100 bytes miss the target of half of the disk's rate.

### All changes on an idle machine

Three alternating runs of 1139511d and db2a2035 on an idle 32-core guest, with three samples each. The table has the range of a durable put's ratio to the target.

| Logs on the disk | Calls | Before | After |
|---|---|---|---|
| One | Alternating | 1.12-1.18 (738-1,076 µs) | 0.94-1.05 (581-724 µs); seven of nine are below 1 |
| One | In a series | 1.41-1.80 (712-980 µs) | 1.07-1.37 (551-713 µs) |
| Three | Alternating | 1.28-1.39 (931-1,095 µs) | 1.08-1.24 (737-964 µs) |
| Three | In a series | 1.67-2.12 (904-1,021 µs) | 1.07-1.47 (599-788 µs) |

At 85%, in the cgroups, a log loaded at 1.38-2.08 times the rate of `dd` with values of 1 MiB and at 0.86-1.34 times with 4,000 bytes. A saved file reached 1.25-1.62
and 0.71-1.03. The recovery peaked at 61-66% of `memory.total`, and no process was killed.

| `reference_local.toml` for 10 s, without; with persistence | Write p99, ms | Reads within 1 µs, % | Daemon cores |
|---|---|---|---|
| Calm host | 2.79; 2.98 | 99.07; 98.90 | 0.468; 0.482 |
| Contended host | 3.34; 4.16 | 98.81; 98.49 | 0.480; 0.496 |
| Contended host | 6.29; 4.26 | 98.18; 98.17 | 0.492; 0.496 |

Only the calm run says much: it meets the 10% for the write p99, and misses the 0.1 points for the reads. The cause of that loss is unknown, and these runs do not show that
`O_DIRECT` improved either figure. They end before the first checkpoint is repeated.

### A handover hid the failed disks

`test_failing_disks.py` failed in 2 of about 60 runs on busy cores. The balancer moved a shard shortly before the timeout of a refused put. The new owner had no report
yet and said `unavailable`, which replaced the refusal that named the disks. The gateway now keeps that one.

## Power cuts

`tests/promises/power_loss.py` on five virtual machines of two cores, whose disks dropped all unsynced writes. One run each, with a `max_lag`
of 5 s.

| Load | Acknowledged writes | Lost | Longest lost interval of a writer | Violations |
|---|---|---|---|---|
| Mixed | 13,781 (393 durable, 13,287 synced) | 20, all ordinary | 37 ms | 0 |
| Ordinary writes for 45 s, all disks at 20 IOPS | 73,699 | 3,304 | 2.09 s | 0 |

In the first run, all 786 reads before `accept-data-loss` failed with `data_lost`. Its data was intact after the second run.

## A start without the log

The first design ignored the log beside a saved file of a later incarnation, and took each segment in the directory for the
daemon's own. Both assume that each daemon has seen the log. Random restarts of real processes after a kill of all nodes showed
the first case: daemons started before their volumes were mounted, or with persistence off, and were stopped with SIGTERM. Their
empty saved files hid the logs, which the next daemons deleted, durable writes included.

The log is now also loaded if the shard records in that file name one of its incarnations. Loading it always would be simpler,
but a log from before persistence was turned off could double the memory. The writer also checks before each batch and deletion that
`log.lock` is still the file that it has locked, because a complete drain deleted the segments of a volume that was mounted late.
