# Tests that revocations, restarts, upgrades and policies changed

**Problem.** A fault test keeps its limits, timing, workload and seed, and the replacement of a test is as strict. Several redesigns
replaced mechanisms at the same time, so a changed expectation could hide a regression.

**Method.** The verdicts are model-reviewed. They come from reading every modified or deleted file in `tests`, `workloads` and
`src/simulator` since the commit before "Move the known issues to a page of their own". Where an input had changed, we ran the old one again.

## Weaker without need, or a regression

| Test | Change | Finding | Action |
|---|---|---|---|
| `AppendAgeCountsFromTheEndOfACommonDelay` | It expected an age of 0 instead of 1,025 ms, under another name. | The discount of 64 queueing delays decays over 8 s. After a queue of 200 ms, a stuck backup is suspected within 7 s instead of 1 s. | An expected failure with a bound of 7 s, a [known issue](../docs/known-issues.md), and a limit of P7 |
| `LostCpuTimeCostsOwnershipButNoReplicas` | One bad measurement was 70% instead of 90%, and the row with 40% for 1.2 s was gone. | Both old inputs give the level strained. | Restored with that level |
| `peer_stream_fuzzer` | It compared nothing of a handshake's prefix. | Only the size may differ. | It compares the magic and the version again. Compiled, not fuzzed. |
| `RecordPlannerTest`, with two slow members | Both left at once, so only one member was complete. | We first approved it, since the removed members keep their data. That was wrong: one crash then stopped the shard for 62 s, against P7. | "Replace the slow members of a shard one at a time" restores the old expectation. |
| The mutation `late_owner_drops_copies` | Deleted with the urgent invalidations | The rule remains: a late owner revokes no sharer. | Restored on the new code. Its scenario fails with it. |

## Weaker, and required by an intended change or a wrong setup

| Test or check | Change | Reason |
|---|---|---|
| `WritesOfAHotKeyShareRounds` | A delay of 20 ms instead of 4 ms. At 4 ms, 500 writes now take 403 rounds, where the bound was 125. | Writes share a round only [above 16 open ones](hot-write-tail.md), which saves a hop. |
| `LostCpuTimeCostsOwnershipButNoReplicas` | One bad measurement makes a node strained. A loss of 40% makes it weak after 2 s instead of 1.2 s, and it recovers after 9 s instead of 8 s. | The loss is [averaged](moves-on-busy-hosts.md). A strained node keeps its replicas. |
| `CombinesTheLevelsOfAllRoots` | One of two roots no longer sets a level. | A late root found healthy nodes late. |
| `ProofDoesNotEndALaterLease`, `ExpelledSharerGetsNoLeaseUntilItsReadmission` | They also hide revocations. | A revocation would end the wait. Both still fail with their mutations. |
| `peer_stream_fuzzer` | It accepts trailing bytes. | A later release appends fields. |
| `test_daemon_exits.py` | SIGUSR2 may end the daemon, and must lose no blob. | It is the signal for a restart. |
| `single_failure_domain` | A node that loads its replicas is no possible spare. | It refuses. Before, it had not registered yet and did not count either. |
| The forger of records, and the operator's declarations | They name no deleted node. | The protocol refuses such a record, and `deleted_node` checks that. |
| `peer_rejected`, `node_failed`, `malformed_frame` | They exempt a daemon whose release lacks the cluster version. | It must be refused. Seeds without an upgrade have none. |
| `unexplained_absence`, `not_a_prefix` | An evictable blob may be absent. | Eviction. `wrong_evictability` checks which blobs are. |
| `test_replicas_return_to_a_restarted_node_of_a_full_domain` | Each node of the full domain gets exactly half of the 1,900 keys. The fault and the checks are the same. | The setup was wrong: about 1% of the placements overfilled one node before the fault, and the refusal was correct. |
| The mix of faults | 60% of the drains are restarts. Seeds with `set_ttl` have no departures or false declarations. | The checker cannot attribute a salvaged value to a `set_ttl`. **No seed covers that combination.** |

## As strict

| Test or check | Change |
|---|---|
| `not_cached` | Each attempt lists the running daemons again, instead of reading a replaced one. |
| `RevocationEndsTheWaitForTheBacklogOfASharer`, `LateSharerReceivesEachValueOnce`, `LateOwnerDropsNoCopy` | The same faults and bounds, without urgent invalidations and early resends |
| `WritesOutwaitTheLeaseOfASharerThatNeverAnswers` | The lease must be back after 6.0 s instead of 6.4 s. |
| `LeaseOfAnEarlierTermIsVoid`, `BlankDaemonDoesNotConfirmARepair` | Another order of the setup, with the same fault and checks |
| Six tests of waiting reads | More reads, to overfill the window of 1,024. `test_exit_of_a_worker_ends_its_reads` also fills that of the writes. |
| `test_first_node_of_a_start_does_not_copy_all_keys_at_once` | It waits for the load before it takes its baseline, since the socket now listens first. The bound is the same. |
| The saved file's checksum | A golden file replaces it. |
| Five expected failures | Ordinary tests now. Those of datasets and cache-only nodes have more cases. |
| `CrashOfAThird`, `DirectRoundSettlesEarlierRelayedRoundsOfItsKey`, the machine model | Stricter: a packet limit, one hop less, and an error in the measured CPU loss |
