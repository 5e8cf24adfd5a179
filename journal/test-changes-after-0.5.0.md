# Review of the test changes after 0.5.0

When a fault test fails, the system is fixed, and the replacement of a wrong test must be as strict. A model that wrote none of the changes read each
changed or removed line of the existing tests, checkers and mutations, from release 0.5.0 to commit 9d552884. It wrote the repairs below, which nobody else has reviewed.

## Weaker, and repaired

| Change | Reason | Verdict and repair |
|---|---|---|
| `ManyDeletedBlobsAreFreedInSteps` has more memory and holds the substitute's backfill. | Tombstones now count, and would complete the substitute. | It missed a backfill that erases only one step. It now requires that no deleted value remains (`backfill_erases_one_step_of_deleted_blobs`). |
| A forced repair may lose the last writes if two voters have lost their entries. | The etcd episode now crashes two voters of any cluster. | That also exempted cases that 0.5.0 checked, such as an etcd that was only emptied. It now applies only beyond the episode's former limit of a quarter. |
| The etcd episode moves a host in 30% of its forks instead of 50%. | None was given. | It is 50% again. |
| The domain monitor skips forged records. | A forged record can name the nodes of a concurrent search. | It also skipped a real record with the epoch of a failed forgery. Only stored forgeries count now. |
| Three import tests require a generation above the deleted one instead of 1. | Generation numbers must not repeat. | They no longer showed that the import is one commit. Two now require that the previous generation does not exist. The third retains only one. |

## Weaker, and kept

| Change | Reason | Verdict |
|---|---|---|
| `OwnerDecidesAloneWhileTheCoordinatorIsSilent` became `OwnersSpendOnlyTheirCredit` and `WriteThatWaitsForASilentCoordinatorDelaysNoneWithinTheCredit`. | The decision by elapsed time broke quotas. | Stricter on the quota. The limit of 500 ms is gone for a put beyond the credit, which is the cost of the fix. |
| The simulated operator runs `declare-destroyed --force` after lost disks. | A majority without its votes now waits. | Weaker on availability, which is the cost of the fix. It requires that status text and a disk that the injector replaced. |
| 15% of the mixed-fault and planned-change seeds without persistence or small memory get mixed persistence, and lose `kLeave`. | A leaving node may find no spare with a disk. | New coverage for fewer departures. No seed tests a departure from a mixed cluster. |
| `is_salvaged_version` also accepts the last 512 sequence numbers. | A salvage now keeps the order of evictable blobs. | Wider, also for cluster version 6. Each such version still needs a salvage in its epoch. |

## As strict or stricter

| Change | Reason | Verdict |
|---|---|---|
| The quota checker has no 3 s window and no exempt faults. | Quotas no longer depend on time. | Stricter |
| The checker keeps the version and condition of a lost write, checks syncs against resets, and counts a failed durable condition as a sync. | It missed those bugs. | Stricter |
| The bit flips of saved files and segments include the version field. The foreign file is a real one of version 99. | A flipped version is damage. | Stricter |
| The upgrade seeds go from version 6 to 7, and subscribers resume across daemons. | The next release had no differences. | Stricter |
| The quorum model has `stored_votes`. | Version 7 stores votes. | As strict without it, stricter with it |
| `DeletedPartIsALossAndDeletedDatasetReusesNoGeneration`, `CollectionRetainsLeasedEpochs`, `QuotaLedgerTest` | They required a repeated generation, the end of a leased epoch, and the reuse of a removed node's credit. | Stricter |
| The expected failure for a child task's flush is an ordinary test. | The bug is fixed. | Stricter |
| A write to three full disks may get `resource_exhausted`. | A node that has measured its free space refuses before the commit. | As strict: the key must then be absent. The other faults still require `outcome_unknown`. |
| `JoinersDoNotHideTheGrantorsOfACrashedOwner` allows 215 ms after the next query instead of 300 ms in all. | The limit included the random phase of a retry of 250 ms. | As strict: by its author's measurement, 218 ms were left before. The phase has its own limit. |
| `SilentBackupDelaysTheFirstLeaseOfANewNode` cuts the backup off earlier. | The owner names the sharer before the entry takes effect. | As strict: the deadline is the same. |
| `ForcedRepairsFromOneFileChooseDifferentEpochs` sets the clock back. | The age of the file would otherwise make the epochs differ. | As strict |
| The counters send no version with `kIfAbsent`. | A version now makes that condition stricter. | As strict. No seed covers the new condition. |
| One write of each worker in the excess-crash seeds has a long timeout. | It must span an accepted loss. | As strict: it must end once the cluster is healthy. |
| The packaged gateway may map no other file of coblob, instead of the packaged library. | It links the client statically. | As strict |
| The new test of mixed persistence awaits four responsive nodes. | It read the stop verdict before a restarted node's first heartbeat. | As strict: no assertion changed. |
| Unknown record formats, etcd's key count, frame versions, load steps and test fixtures | Formats and interfaces changed. | As strict |
| Twelve mutations have new source text. | Their code changed. | Each plants the same bug. The review reran `saved_state_omits_log` and `joiner_keeps_no_tombstones`. |
| A new file overwrote the eight overload scenarios. | A mistake | Restored unchanged |

## Replaced reproduction scripts

| Script | Change and reason | 0.5.0 | Now | Verdict |
|---|---|---|---|---|
| A key outlives its Unix expiry time | It passes `--timeout 10s`, the former default. With 4 s, its writes fail during the outage of 6 s. | Bug | Passes | As strict |
| A late compaction erases a durable commit | It takes the returned generation instead of 33, and first makes a refused commit, because a handle's first commit now needs another request. | Bug | Passes | The same contents are required. Like the original, it does not verify that its pause falls within the compaction, so its pass is weak evidence. |

Both controls pass on both builds. The originals now fail in their setup.

## New tests that had not been seen to fail

| Test | Fails with |
|---|---|
| `PagesThatWaitForARoundStayWithinTheirBudget` | The edit of `waiting_pages_have_no_budget`: 10.1 MB against 1 MiB |
| The seeds | The edit of `saved_state_omits_log`: `stale_read` in seed 3 |
| `RecoveryFromAPowerLossNeedsNoRoomForASecondCopyOfAllShards` | The edit of the new mutation `checkpoints_of_a_recovery_reclaim_no_space` |
| Four new and one changed `DiskLogTest`, one new and one changed `SavedFileTest`, three new `SnapshotTest` | One build with a rule of each removed |
| The new case of `alerts_test.yml`, and `test_status_names_parents_and_children` | Release 0.5.0 |
| `FailureOfAWholeBatchFillsEachStatus` | No statuses after an exception |
| `test_worker_with_the_current_library_runs_through_an_upgrade_and_a_rollback` | No second attachment with the previous version |
| `test_start_waits_while_a_paused_worker_keeps_the_mirror_of_a_crashed_daemon` | At first it passed with a daemon that logged the wait and started 200 ms later. It now requires that no mirror exists after 2 s, and fails with that daemon. |

## Later changes

| Test | Change |
|---|---|
| `test_killed_publishers_and_runs_leak_nothing` | It checked the stored bytes once, when up to 32 change lists can await a compaction; 2 of 32 runs of 0.5.0 ended so. It now commits until they are within the same bound. |
| The expected failure for logs that 0.5.0 has filled | Removed, because that release did not always fill them. The issue is listed without a test. |
