# Tests that the last fixes of 0.5.0 changed, and a test of those fixes

**Problem.** Several changes to replication, persistence and the client landed shortly before the release, and each removed or replaced
expectations. A weaker test could hide a regression.

**Method.** The verdicts are model-reviewed, by a reviewer that wrote none of the changes. They cover each removed or changed line since 1139511d in
`tests/faults`, `tests/promises`, `tests/simulator` and `tests/known_issues`, except those of `run_mutations.py`. No workload changed.

## Weaker

| Test | Change | Verdict |
|---|---|---|
| `test_file_replies_to_paused_workers_stay_within_the_memory_limit` | It counts the files only after the daemon has truncated them. | It tests the truncation, but a cgroup limit acts on the peak, which is still 258 MiB instead of 192 (three of three runs). **Restored** as an expected failure, `test_file_replies_in_transit.py`. That mark is not strict, because the truncation can precede the measurement. |
| `test_ready_with_full_nodes.py` | Reversed: `/ready` must succeed. | A decision, not a fix. Accepted: all nodes would become unready together, although they serve reads and deletes. |
| `check_quotas` (new) | After a failure, it also accepts an exceeded quota around `delay_backups_and_kill_owner`. | The manual permits that after a failover of over 3 s. The exemption also covers the faster failovers of that fault. Kept; the other faults of single nodes are still checked. |
| `test_all_features[large_packets]` (new) | `healthy_node_failed` alone is an expected failure. | It can hide another cause of failed calls in that group, but no wrong answer. Kept, since the known issue has a deterministic test. |
| The mutations `direct_lease_counted_from_receipt`, `lapse_keeps_direct_leases` and `loading_node_refuses_a_backfill` | A scenario must find them instead of a seed. | Accepted. Each scenario fails with its mutation, but the random seeds have a gap there. |
| The mutation `read_before_inherited_entries_commit` | It removes two guards. | Accepted, since they are redundant. No test notices the loss of one. |

## As strict or stricter

| Test | Verdict |
|---|---|
| `LateTransactionNamesNoForgottenIncarnation`, for `UnnamedSpareRestartsCleanlyTwelveTimes` | The same 12 restarts, two crashes and 30 s. It replays real transactions instead of a forged record, checks the version, and fails with its mutation. |
| `test_overwrites_during_a_restart.py`, `DeletesFreeTheMemoryForARepair`, `test_stalled_large_write.py`, `CoversTheFirstPinOfEachWorker` | The same limits or lower ones, with further cases. |
| `GivesFewUnknownOutcomes`, `AppendAgeCountsFromTheEndOfACommonDelay`, `test_first_view_of_a_thread.py`, two tests of `RequestFailureTest` | Only their marks are removed. |
| The scenarios that were changed because their mutation survived | No assertion or limit is relaxed. `RoundThatMergesAPutAndAChangeBringsTheValue` now releases the held answers, and also checks the bytes. |
| The checks of `tests/promises` | The exemptions apply only to `set_ttl`, evictable blobs and the new prefixes. `check_quotas` reports each `quota_exceeded` that `check_availability` now skips, if its call had no quota. |

We ran 15 mutations whose scenario or edit had changed. A scenario found 14, and a seed found the other.

## The fixes on real processes

The daemon was that of db2a2035, on five busy cores. No run had a wrong answer, a lost write or a crash.

| Change | Test |
|---|---|
| Kept replicas adopt newer values | 69 runs with overwrites and deletes during the absence and the backfill, with and without persistence. Then one or both sources, a source and the target, or all nodes were killed, or the target or all nodes restarted. In 55, the returned node was a member and the cluster was under-replicated at that time. |
| A third member joins without memory | Seven runs of up to ten faults on five full nodes. Six ended with two crashes, after which all deletes succeeded and three copies returned. The seventh found the defect below. |
| A slow member is awaited | 16 limits of a link to 5 Mbit/s, half of them with the crash of another node. Three copies returned within 13 s. |
| A new owner's refusal ends a write | The runs on full nodes, and three with a full quota. A linearizable read followed each write. 417 refusals took over 0.3 s, and no refused write was visible. We did not count how many of them needed the cancellation. |
| The daemon truncates unread files | 77,000 values of 1 to 30 MiB with checksums, through C++, Python, asyncio and forks, during 314 pauses of up to 2.3 s. The client of 0.4.0 read 23,000 of them. |
| `O_DIRECT` | 30 recoveries of durable writes after SIGKILL of all nodes: on the machine's disk, tmpfs, overlayfs, ramfs, which refuses the flag, and full tmpfs and ext4 volumes. SIGKILL keeps the page cache, so this is no test of a power cut. |

**A refused rejoin delays the third copy.** A repair can fill a node to 9/8 of `memory.replicas`, but a rejoin after SIGUSR2 may use only the limit. The node
refuses one or two of its shards, and their owners still delay the backfills of the substitutes until the restart timeout. With a `backfill_delay` of 2 s, that
took 19 to 20 s in two runs each of 1139511d and db2a2035, so it is no regression. Two fixes are untried: a rejoin could use the memory for repairs, or a refusal
for lack of memory could end the delay. Both change the placement in full clusters, and the defect loses no data, so it is a known issue.

**A misleading warning.** If the views of other workers have reached the limit, the daemon can log that a worker's views "keep 0 bytes, so its reads are now private copies". It is not fixed.
