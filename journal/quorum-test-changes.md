# Tests that the quorum changed

**Problem.** A fault test keeps its limits, timing, workload and seed. The [quorum](../docs/records.md) withdraws behavior that many
such tests expected: a minority served, a node exited on a restored etcd, and `--restore-records` rebuilt it. A changed expectation
could also hide a bug.

**Method.** The verdicts are model-reviewed. They come from reading every modified or deleted file in `tests`, `workloads` and
`src/simulator` from 0.4.0 to commit be29174. Only the restored tests were run for this review, and only one of them against a planted bug. A row is
*mechanical*, *approved* with the rule that requires it, or *weaker* without need. The rules are:

- **Majority:** a record takes effect, and a node serves, only with a majority of the voters.
- **Restart:** a stopped majority needs over three quarters of the voters, at their addresses or with their files, or `--force`.
- **Wait:** no node exits because of a contradiction. It waits, or returns to the branch that has taken effect.
- **Repair:** `coblob repair-etcd` replaces the rebuild. With `--force`, it marks every shard as lost.
- **Create:** only `coblob create` writes a cluster record.

| Test | Change | Verdict |
|---|---|---|
| Callers of changed interfaces; version numbers; fuzzers; `tests/support`; the split of `mutations.toml` | Names, arguments and formats. `get_status` and `connect` repeat one `unavailable`, since a daemon that replaces its incarnation briefly has no socket. | Mechanical |
| `test_init_command`, `test_config_check`, `test_recreated_cluster` | They run `coblob create`. | Approved: Create |
| `support/forked_cluster.py`, partition | 3 + 4 nodes instead of 3 + 3. | **Weaker**: half suffices with the first name. 3 + 3 is restored. |
| `support/forked_cluster.py`, full stop | 9 nodes instead of 5, so that 7 restart. | Approved: Restart |
| `test_forked_cluster`, `test_forked_files_in_salvage` | The fork's put and get must fail, and its nodes return instead of exiting. One of them restarts, because a minority proposes nothing. All nodes must read the new value. | Approved: Majority, Wait |
| Former known issues: a partition with a wrong clock, a connection that outlasts it, a fork of over 32 epochs | They had tests only in the simulator. | **Weaker** than required. Added to `test_forked_cluster.py`. The daemon closes a stalled connection after one failed reconnect, so that test hides stalls through `preload.c`. |
| Former known issues: false declaration, partition across a restore, stopped nodes on a snapshot, blank nodes, copy of a cluster | Ordinary tests that require `unavailable`. Where one of three nodes wrote, it first declares the others. A copy opens with `--force --new-cluster`. | Approved: Majority, Restart, Create, Repair |
| Former known issue: rebuild from the files of falsely declared nodes | The members stop without etcd, so that they expel nobody. | Approved: with an expulsion, the `--force` of the others falls under [assumption A](../docs/guarantees.md#assumptions), and an old value remains possible. |
| Former known issues of `import`; `test_import_time_to_live`, `test_archive_commands` | Ordinary tests with the same faults. The expiry is at most 1 s late instead of 2.25 s. The test of the second put is deleted with it. | Approved: stricter |
| Former known issue of NOSPACE | Same 3 s limit. It also tests an etcd that counts nested puts. | Approved: stricter |
| `test_etcd_history`, `test_etcd_restore`, `test_saved_replicas`, `test_reused_peer_address` | A reason for the wait replaces exit code 1. Files and records must still be unchanged. Running nodes repair under load instead of stopping. | Approved: Wait, Repair |
| The same, `test_outdated_files`, `test_fast_clock_at_a_rebuild`, `test_slow_name_server` | Where a quarter of the voters lack a file, the repair needs `--force`. Each blob must keep its value, but under a higher version and after `accept-data-loss`. 0.4.0 reported no loss in some of these cases. | Approved: Repair |
| The same, `test_saved_file_memory`, `test_time_to_live`, `test_awaited_nodes`, `test_damaged_shard_records`, `test_paused_previous_release`, `test_mistakes[long]` | More nodes, a wait for an expulsion and its empty entry, or `--force` for absent voters. Three partitioned members of seven are unavailable. | Approved: Majority, Restart |
| `test_duplicate_names`, `test_golden_files` | A daemon at another address without a file waits for the voters. Golden nodes without a file use their recorded address. | Approved: Restart |
| `test_export_never_changes_the_saved_file`, `record_restore_test`, `branch_order_test`, `DistantSuccessor*`, `ReplyCovers*` | Deleted with their code. Truncated files and files of another cluster are tested on the repair. | Approved: Repair |
| `test_unreadable_records`, `test_damaged_shard_records`, `corrupt_record` | Running nodes restore a damaged key from their log, instead of reporting it. Same damage and blob checks; `record_problem` may take a poll to clear. | Approved: records derive from the log |
| `test_starting_node_overwrites_its_malformed_record_but_not_a_newer_one` | Deleted, although its rule remains. | **Weaker**. Restored in `RecordScenario`. |
| `test_last_epoch_never_wraps_a_version` | It stores the record before an upgrade, and a backup stays down instead of crashing. `LastEpochHasNoSuccessor` keeps the live case. | Approved: a record needs an entry |
| `test_one_release_exits_if_both_start_together` | The 0.4.0 daemon may name etcd instead of both versions. | Approved: the migration fences it |
| `mistake_schedule.py`, repairs | No node stops any more, but calls could still fail on all of them. | **Weaker** than required. Now only a crashed node may fail calls. |
| `metadata_client_test` | Transactions replace swaps, guards and batches, whose tests moved to `metadata_sync_test`. Same pauses and kills. | Approved: new interface |
| `test_recipe_for_parts_raises_if_a_part_is_absent` | Deleted with the recipe, which datasets replace. | Approved |
| `history_scenario_test`, `fork_scenario_test` | Same restores, partitions and outages. The fork's entries are forged. Its nodes must serve nothing and return, and then a failover must work. | Approved: Majority, Wait |
| `ShardUpdateOfAnotherBranchIsIgnored`, `ForkEndsIfEtcdFailedBetweenASwapAndTheNextRead` | A forged `ShardUpdate` is still applied, but `ineffective_record` checks that no node can send one. A swap's reply now has the log's head. | Approved: Majority |
| `TwoMemberScenario`, `BackfillOfALaterTerm*`, `RemovedReplicaRecovers*`, `CrashOfMostHosts*` | More voters, or `--force`. The 9 crashes of 16 must block writes, and 7 crashes keep the time limit. | Approved: Majority, Restart |
| `IsolationMonitorExempts*`, `RestartedDaemonIgnoresStaleRecords`, `SavedStateOfAnotherCluster*`, `UnreadableRecordIsNamed*` | A longer quorum lease; no stale read of etcd, since every request is a transaction; positions instead of revisions. | Approved: Majority, Wait |
| `GapFollowsTheCommits*`, `ReplacementAfterARefusedConnection*`, `InitialMemberStopsBefore*` | Each forces the race that it used to reach by the phase of a timer or by a forged record. Same checks. | Approved: as strict |
| `placement_test`, `SpareScenario`, `FailoversDoNotAllChoose*`, `ShardThatGrows*`, `JoinerWithoutAList*` | The old cases are rows of new tables. Expected failures became assertions, and two limits are tighter. | Approved: stricter |
| Seeds: profiles and rates | Errors of operators have 20% of the seeds instead of 7.5%, and mixed faults 60% instead of 70%. Late second attempts replace stale reads of etcd. The quorum lease and the log's length vary. A forged takeover needs a majority. | Approved: Majority |
| Seeds: checker and monitors | An allowed loss applies again when its acceptance takes effect. The end of a quorum lease proves a lapse. `forked_log`, `ineffective_record` and `no_repair` replace three checks. A settled state is not scanned again, but each stored copy and renewed lease still is. | Approved: Majority, Repair |
| Seeds: recovery | After any removal of a host, the limit was 180 s without load instead of 60 s under load. | **Weaker**. Restored: the operator acts only if no node has a quorum lease and a voter is missing. |
| Seeds: repair from an outdated file | It lost the full stop, and the reads during the repair. | **Weaker**. Restored. |
| Seeds: forced repair | The salvage could lose every write if drained nodes had taken entries with them. | **Weaker**. The exemption is removed. |
| Seeds: two oracles, changed after a failing seed | An entry takes effect at the daemon's clock reading, not after a pause that follows it. A forced repair may end as `unavailable` if it lets a declaration of its own node take effect. | Approved: the daemon reads its clock after it has received the frame, and the data checks remain. |
| Scenario harness | The majority that held a forged entry told the deposed owner, so several scenarios missed their race. The mutation run found this; reading did not. | **Weaker**. Restored: while etcd is unreachable, no node gets the entry. `DeposedBackfillScenario` cuts etcd after its first change (Majority). |
| `HandoversDoNotExtendARecovery` | Deleted with the recovery mode, but it also checked the data under its faults. | **Weaker**. Restored as `DrainsAfterAnIsolationCauseNoWrongAnswer`. |
| Load simulation | New machine model and traces. No limit of an existing load test changed. | Mechanical |
| Mutation `rule_04_start_from_stale_records` | Deleted without a successor. | **Weaker**. Restored as `quorum_r07_start_from_stale_records`. |
| Mutation `file_of_a_restored_etcd_is_adopted` | Only a scenario finds it, since only files of earlier releases lack a record log. | Approved: files have positions |
| Mutation `regressed_etcd_is_used` | Deleted, although its check still guards the files of earlier releases, which no test then covered. | **Weaker**. `test_file_without_a_record_log_refuses_an_etcd_that_lacks_its_records` fails with that mutation. |
| Eight other mutations | Deleted with their code. Five tested guards that the `quorum_r01_*` and `quorum_r02_*` mutations now cover. | Approved |
| `docs/guarantees.md`, `data_lost` and assumption A | It still said that only three crashes cause a needless `data_lost`, and that two voters must forget an entry also if there are fewer than three. | Both promised too much. Corrected. |
| `docs/guarantees.md`, availability | An expelled node that returns while etcd is down serves nothing of its own until etcd is back. In 0.4.0 it did. | Approved: it follows from expulsions, but the design had not counted this cost. |
