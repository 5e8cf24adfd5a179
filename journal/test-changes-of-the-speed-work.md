# Test changes of the speed work

A fault test may be replaced only by one that is as strict. A model that wrote none of the changes, except two repairs under "Timing", read each removed or changed line of the tests,
the checkers and the seed generator since `d4dada4e`. No workload file and no reproduction script changed. "Old test passes" means that the removed test was also run unchanged against the fixed code.

## Weaker

| Test or check | What it lost | State |
|---|---|---|
| The simulator's `unstored_vote` check | It exempted a vote by calling the product's `permits_volatile_votes`, so a bug there would have blinded it. | Repaired: it reads the flag itself. |
| `CreationWithTwoCrashedVotersNeedsAForcedDeclaration` | The assertions that a forced declaration restores the quorum. | Restored. |
| `ShortLivedKeysEndTheDelayOfASubstitute` | It ran only at cluster version 6, although version 7 could still reach the limit on tombstones. | Restored with the revert of the omitted tombstones. |
| `NewValueDoesNotGetTheMemoryOfAPendingMove` | It polled 1 s instead of 15 s for the wrong admission, which it could miss on a busy machine. | Restored. |
| `simulator_event_order_seed` | Seed 21035 now passes without the fix of `Directory::cancel_import`, with the same digest. When its history shifted is not known. | **Open:** that fix has no test. |
| The simulator's `no_repair` check | It no longer counts a voter that will inherit lost votes, and asks the product's `has_complete_votes` about its disk. | Accepted: `repair-etcd` refuses that case on purpose, and the node's record must already have lost votes. |
| Mutation `salvage_publishes_refused_puts` | Seeds no longer have to find it, because the put's outcome is now unknown. | Its scenario remains. |
| `test_waiting_reads_do_not_block_other_reads_while_the_request_budget_is_exhausted` | Its proof that the budget is exhausted was a timeout that the fix removed. Its calls get 20 s instead of 3 s. | Accepted: the bug blocked them for good, and `PollOfAVersionReturnsNoEarlierOne` exhausts the budget. |

## Expected failures that became tests

| Old test | New test | Verdict |
|---|---|---|
| `RefusedRejoinDelaysTheThirdCopy` | `NodeAboveItsReplicaLimitRejoinsAfterARestart` | The same steps. Old test passes. |
| `RepairWithoutAQuorumIsWrittenToEtcd` | `RepairIsRefusedIfAMajorityInheritsLostVotes` | The same steps. Old test passes. |
| `CrashLoopGrowsTheShardRecord` | `CrashLoopScenario` | Half the restarts and half the bytes, in four variants. Old test passes. |
| `JoinerWithoutLargePacketsStopsWrites`, `NewOwnerWithoutLargePacketsKeepsItsShard` | `LargePacketScenario` | The owner's case has a timeout of 6 s instead of 10 s. The joiner's old test passes. |
| `TwoCrashesAfterASlowMemberStopAShard` | `SlowHolderServesAfterBothCompleteMembersCrash` | It also checks reads. Old test passes. |
| `WriteInFlightAwaitsTheBackfillAfterATakeover` | `RetainedEntryScenario` | It also checks the joiner's copy. Old test passes. |
| `SlowBackupBlocksLargeWritesToOtherShards` | `SlowBackupDelaysNoLargeWriteToOtherShards` | 100 ms instead of 250 ms. Old test passes. |
| `test_truncated_segments_are_replaced_by_new_checkpoints` | `test_changed_segments_are_replaced_by_new_checkpoints` | One later key instead of 50, but also all earlier ones. Old test passes. |
| `test_export_without_a_head.py`, `test_flush_outside_the_event_loop.py`, `test_long_time_to_live.py` | In `test_dataset_backups.py`, `test_python_write_reports.py` and `test_persistence.py` | More cases. Old tests pass. |
| `test_long_pipeline.py` | `test_gateway_receives_a_pipeline_while_its_commands_wait` | Large commands instead of small ones, and it checks the replies. Old test passes. |
| `test_file_replies_in_transit.py` | `test_file_replies_to_paused_workers_stay_within_the_memory_limit` | 20 workers instead of 5, and the same 5 files. It adds their allocated bytes to the peak. Old test passes. |
| `test_inherited_views.py`, `test_uncounted_memory.py`, `LongKeysExceedTheResidentSizeWithoutPrefaulting`, `NewValueGetsTheMemoryOfAPendingMove`, `FailedDiskAndOneCrashPreventAFailover`, `PutThatAnotherMemberRefusesEvictsNothing`, `test_all_features[large_packets]` | The same, some renamed | The same limits. The test of idle workers counts the new `mirror.private_bytes`, and that of the budgets requires a warning. |

## Changed expectations

These tests are as strict, about a behavior that has changed on purpose.

| Test | Change |
|---|---|
| `DrainKeepsASecondFailureDomainThatOnlyANodeWithoutPersistenceOffers` | The shard keeps its second domain, but stays under-replicated until a node with a disk returns. The old test required full replication. |
| `CopyOfTheOnlyShardFitsInTheTotal` | The index is still copied. The test bounds the memory instead of the number of blobs. |
| `test_restart_without_the_log_volume_loses_no_durable_write` | The durable put is refused instead of kept. Other tests now confirm a new log after they replace a disk. |
| `RefusedPutScenario` | The put ends with `outcome_unknown` instead of `quota_exceeded`, so a salvage may publish it. |
| `VoterWithAFailedDiskCountsAsMissingUntilItsRecordSaysSo`, `test_idle_node_with_a_stalled_state_directory_reports_it_and_still_votes` | The voter is missing only until its record has the mark. The second test adds a failover. |
| `OwnerAwaitsASlowMember` | The plans follow the new state of slow holders, with four more rows. |

## As strict

| Change | Why |
|---|---|
| The simulated operator starts a missing voter and repeats a declaration, installs the release that `repair-etcd` asks for, and declares lost disks after a power loss. | Each step needs a state that the product reports, and a second timeout still fails the seed. |
| Seeds draw write intervals and a weak host. Without `keeps_disks`, 30% of the faults that were etcd outages are failed state disks. | These add faults, and shift the histories of most seeds. Such a disk counts as lost, so the operator may declare its node if the status asks for that. |
| Scenarios deliver held messages at the cluster version. | They used to lose their fields of version 7. |
| `BackfillOfALaterTermPublishesNothingInTheEarlierOne` redirects the request. | A joiner now asks that node last. The assertions are the same. |
| `set_machine_load` has uniform writes, deletes and the write interval. | It is a model of the reference load, and its tests keep their assertions. |
| Four mutations have new text. | They keep their scenarios. The review did not run them. |

## Timing

| Test | Cause | Fix |
|---|---|---|
| `HotZoneTest.ReplacesUnreadCopiesAfterOneRead` failed in 10 of 12 runs on busy cores. | Another thread commits the pages of the zone. | It waits for them. It passed 96 of 96 runs, and still fails without the change that it tests. |
| The test of a stalled state directory could kill a node before the mark had taken effect. Found by reading. | It slept for 1 s. | It waits for the entry. |
| The same test failed in 1 of 3 runs on busy cores, at the end of the stall. | The daemon opened the FIFO again before its unlink, and blocked in a write. | It drains the pipe. With a pause that forces the race, only the new test passes. |

## Upgrades

Found by reading: `Forwarded::is_aggregated`, `StageRequest::defers_evictions`, `StageAcceptance` and `FilePayload::part_offset` need version 7 and have samples.
Merged histories and `has_volatile_votes` are proposed only from version 7 on. Format 6 of a node's record has changed, but no release has written it.
All 109 tests of `tests/upgrade` passed on `2b2a6baa`.
