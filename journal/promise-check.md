# Independent promise check

The simulator and the benchmark were written alongside the protocol, so they can share its misreadings of a promise.
The recorder and checker in `tests/promises/` were written from the design, the docs and the client's contract, without
reading the other checkers.

## Design

- **No search for a linearization.** Every result has a version, so a key's states have a rank: 2v for a value, 2v + 1
  for any absence after it. A call is then compared with the highest settled rank that ended before it started. Raw
  versions would not do, because two absences with different versions are the same state.
- **Undecided deletes weaken a checker**, since each can take effect at any later time. One explains at most one removed
  value, and only twelve keys are ever deleted. Write-once keys expose losses that an overwrite would hide.
- **Short timeouts** (0.3 ms to 300 ms, on 30% of puts) give `outcome_unknown` at every stage of a write.
- **Record size.** The polling client keeps the first and last of equal results. A node wrote 0.5 to 0.7 MB per minute
  under faults.

## Runs

One shared 32-core machine with load averages of 80 to 400; 5 to 7 nodes.

| Test | Seeds | Faults | Recorded calls | Acknowledged writes | Violations |
|---|---|---|---|---|---|
| `test_all_faults` | 1, 2 | 128 | 3.12 M | 566,000 | 1 `late_expiry` |
| `test_faults_that_outlast_the_timeout` | 3 | 6 | 0.43 M | 82,000 | 0 |
| `test_overlapping_faults` | 4, 5 | 96 | 1.23 M | 218,000 | 0 |

With faults of 12 to 17 s, the longest write on a healthy node took 0.76 to 1.24 s per fault.

**Finding.** After SIGTERM to all nodes and a restart, a blob whose TTL had ended 21 s earlier was readable until the new
owner's delete committed, at most 90 ms later. A directed run (200 blobs, a `get_many` that waits for the restart) got 200 and
147 expired values in two attempts. A new owner now deletes overdue blobs before it serves reads, and three attempts
then got none.

## Final check

On commit `c518a060b500398995a8f8360e9b2ff3c6f9400d`, at nice 19 on the same machine. Each seed ran all nine fault tests
with `COBLOB_LONG_TESTS=1`, which covers refill and TLS both on and off. No run was repeated or discarded.

| Seed | Faults | Recorded calls | Acknowledged writes | Violations |
|---|---|---|---|---|
| 101 | 134 | 2,396,389 | 441,515 | 0 |
| 102 | 134 | 2,607,655 | 484,175 | 0 |
| 103 | 134 | 1,993,788 | 367,642 | 0 |
| 104 | 134 | 2,262,867 | 414,292 | 0 |

`coblob_simulator --count 100000 --jobs 8` passed on that commit with its [stricter checks](simulator.md#second-reading):
302 simulated hours, 13.6 million acknowledged writes, 150,528 crashes, digest `c88012308e146506`.

After later fixes to TLS and the etcd endpoint, only the short tests ran again, on commit
`8cf2774638587793dd0dea4d044c1842e776cdd2` with seed 105: 16 faults, 152,662 recorded calls, no violation.

**A gap in coverage.** The docs promised one read order per node, also across a restart, and the recorder checked each
client alone. `node_regression` now compares the clients of one daemon. Across a restart, neither the recorder nor the
simulator checks that a client of the old daemon is as new as a client of the next, so the docs promise that order only
for each client, as P3 does.

**A paused sharer.** On commit `3cb641a`, one of 8 daemons was stopped for 10 s while two of its workers read 32 blobs of
which it held no replica. Other nodes rewrote each blob every 20 ms. In three runs at load averages of 83 to 145, the
longest write took 543, 546 and 555 ms, against a bound of L + 200 ms = 700 ms. None of 66,608 writes failed, and none of
1.53 million reads was stale.

## Twenty machines

The recorder ran on 20 two-core machines with default leases, through a 10 s pause of a node and of a daemon, a partition of
two, a one-way cut, two kills at once and SIGTERM to a third. The protocol's author, not the checker's, chose and applied
these faults. The checker allowed 50 ms of clock error and had no fault file, so it skipped the time bounds of P4 and P7.

| Commit | Peers | Calls | Acknowledged writes | Violations |
|---|---|---|---|---|
| `c518a06` | Plain TCP | 1.87 million | 147,760 | 0 |
| `36f980f` | TLS | 1.61 million | 127,245 | 0 |

## Check after slow sharers and lagging backups

On commit `2fb0ff8`, by a model tester that wrote none of the code. No run was repeated or discarded.

| One machine, all long tests | Faults | Recorded calls | Acknowledged writes | Violations |
|---|---|---|---|---|
| Seed 2718 | 134 | 2,555,696 | 477,684 | 0 |
| Seed 31415 | 134 | 2,931,935 | 548,419 | 0 |

Four consecutive runs used 20 two-core machines at a median CPU use of 67 to 87%, with tunnelled traffic and the unchanged
output of `coblob init`: TLS, default leases, and five etcd members on the nodes' machines. The checker allowed 50 ms of
clock error and had the fault intervals, so it also checked P4 and P7. Calls on the delayed node had to succeed; calls on a
capped or lossy node could fail, as could all calls during the split and the full restart.

| Run | Faults | Recorded calls | Acknowledged writes | Violations |
|---|---|---|---|---|
| A | 12: pauses, two kills at once, a partition of two, one-way partitions in each direction, cut links, SIGTERM to five, a kill during a drain | 1,993,605 | 194,207 | 0 |
| B | 7: one node with 100 ms of delay, with kills, isolation, drains and a pause; then a 20 Mbit/s cap, with two kills | 1,928,869 | 148,717 | 0 |
| C | 2: the delay, and two machines destroyed together | 1,172,463 | 98,611 | 0 |
| D | 4: a 4 Mbit/s cap, 10% packet loss, a split of 7 from 11 nodes for 13 s, SIGTERM to all | 1,360,517 | 125,992 | 250 `data_lost` |

**Finding.** From 7.5 s after the split until it healed, the larger side reported five shards as lost, and 225 listings
and 25 puts got `data_lost`. The failure detector presumes that a node is dead after 10 to 20 L of silence while half the
nodes respond. The operations manual said that this status takes more than two crashes. No data was lost, and none of
those puts took effect.

The counters showed 186 slow-sharer exclusions (none in run A), 431 takeovers, 552 backup replacements and 1,074
handovers. No counter separates a lagging backup from a suspected one; 70 replacements happened under the 20 Mbit/s cap
alone. The recorder reads a write-once key back only on its writer's node, so a separate client listed and read all keys
after the destruction and after the full restart. All 86,583 acknowledged write-once keys without a short TTL were intact.

| Fault | Longest write with the default timeout on another node |
|---|---|
| Drain of five nodes | 0.45 s |
| Pause, kill or partition of up to two nodes in run A | 1.6 s for a large value, 1.1 s otherwise |
| Two machines destroyed | 0.83 s for a small value |
| Three links of one node cut | 2.2 s, for a large value |
| 10% packet loss | 1.8 s |
| Bandwidth cap | 2.5 s |
| 100 ms of delay | 5.5 s for 2 MB, and 6.9 s on the delayed node |

Four corrupted lines in a copy of run A (a changed checksum, a value 300 ms out of date, an acknowledged put marked as
failed, and a missing write-once key) gave `torn_value`, `repeated_version`, `stale_or_lost`, `client_regression` and
`failed_write_applied`.

The `data_lost` answers of run D led to a correction of the manual, not of the code or the checker. Three destroyed machines must
give that status, and the other nodes cannot tell them from three that are cut off.

**Not covered.** Invalidation relays start at 32 sharers, so none of these runs used them. The recorder does not check P6,
clock drift or exhausted memory budgets. The machines do not run systemd, so the unit was not tested.

## Check of operator mistakes, congestion and relays

By a checker that wrote none of the code. `record_calls.py --extended` adds six clients, and `mistake_schedule.py` makes
the mistakes.

| Promise | What is recorded | Violation |
|---|---|---|
| No single mistake loses data | All calls during: a duplicate name beside a running node, a paused node and a paused shard; a restored and an erased etcd, each rebuilt as the manual says; a truncated record; `accept-data-loss` during a silence; `declare-destroyed` of a running node | Any, mainly `stale_or_lost` and `unexplained_absence` |
| Only an accepted loss makes a blob absent | Three members of a shard are killed and restart empty | The same |
| Expiry is never early, and caches end it within 2 s | Restarts with one wall clock wrong by ten days | `unexplained_absence`; `late_expiry` at 2.1 s without a fault and 15 s with one |
| Array sets are never mixed | 20 arrays that each repeat the write's ID | `mixed_set` |
| asyncio has the contract of the blocking client | The mixed workload. A cancelled write counts as `outcome_unknown`. | Any |
| `stat` is linearizable and has the remaining TTL | Version, size and TTL | `not_linearizable`, `wrong_ttl` |
| `wait_for_any` | Waits for three keys | `wake_up_without_change`, `missed_change` |
| An export has a whole, current value of each key that exists throughout | Archives, read with `tarfile`. On one machine, the last ones are imported into a second cluster and read there. | `corrupt_export`, `stale_export`, `incomplete_export` |
| A refused write never takes effect | Bursts of 32 puts. A key is not written again after a refusal, and is read at the end. | `failed_write_applied` |

Each new check rejects a constructed history and accepts the nearest legal one. On a real cluster, an accepted loss gave
2,115 `stale_or_lost` and 356 `incomplete_export`, and the same crashes without the acceptance gave no violation.

### Runs

One machine ran six nodes; one of its tests lowers `relay_min_sharers` to 2. The other runs used 40 two-core machines and
one for etcd, with tunnelled traffic and the output of `coblob init --memory 4GiB`. There the checker allowed 50 ms of
clock error, and 2 s after each fault for its own nodes to recover.

| Run | Commit | Faults | Recorded calls | Acknowledged writes | Violations |
|---|---|---|---|---|---|
| One machine, seed 1 | `a30327e` | 25 | 758,808 | 163,122 | 0 |
| One machine, seed 2 | `c247a40` | 25 | 771,073 | 166,772 | 0 |
| One machine, seed 3 | `5fc400a` | 25 | 763,964 | 164,730 | 0 |
| A, 40 nodes | `a30327e` | 8: two pauses, partitions of 5 and of 13 nodes, a one-way partition, two kills at once, duplicates of a running and of a paused node | 1,693,826 | 239,667 | 0 |
| B, 40 nodes | `a30327e` | 6: one link at 5 Mbit/s, one with 100 ms and 5% loss, a destroyed machine, all links at 20 and at 8 Mbit/s, a kill during the latter | 1,322,496 | 169,157 | 15 `healthy_node_failed` |
| C, 39 nodes, a quarter of the rate | `a30327e` | 5: a pause, an isolation, a kill, one link at 2 Mbit/s, a one-way partition | 426,735 | 75,450 | 0 |

```sh
COBLOB_LONG_TESTS=1 COBLOB_PROMISE_SEED=2 .venv/bin/pytest -rP -n 5 tests/promises/test_promises_under_mistakes.py
```

That command took 149 s. Earlier attempts with seed 1 ended on errors of the test: a client library from another commit, a
bug in the asyncio adapter, and an assertion that `declare-destroyed` refuses every responsive node. It exits with 0 if an
earlier daemon of that name was replaced, and leaves the running one alone, which is what the test now requires.

- **Relays were in use.** No counter shows them, so all nodes polled one key before run A. Its owner sent 928 invalidation
  messages in 131 rounds, 7 per round, while the other nodes took a refill in each round. The workload has three such keys.
- **The load was heavy.** Median CPU use was 84%, 66% and 62%. The cluster called itself congested in nearly all samples of A
  and B, and in a third of those of C. In A and B, over half of the snapshots of hot keys reached their timeout of 1 s.
- **Nothing was lost.** After run B, one node read all write-once and burst keys of A and B. All 76,840 that were
  acknowledged and had no short TTL were intact. None of the 3,365 writes that the three runs refused with
  `resource_exhausted` was ever read.
- The destroyed machine only read during run B, so the record has every write.

### Finding: one slow link blocks a large value on healthy nodes

In run B, while one node was limited to 5 Mbit/s, 14 reads and one export of one large key reached their 10 s timeout on
two other nodes. The slow node held no replica of that key, and other nodes kept reading and writing it. No answer was wrong.

The likely cause is from reading the code and was not reproduced. `PullTree` names any responsive sharer as the source of
two others, and a pull turns to the owner only when it fails, not when it is slow. Skipping degraded nodes would not be
enough, because this one was degraded only 9.6 s after the limit began.

### Review of changed tests

The figures are from `c247a40` with the earlier limit or choice put back.

| Change | Verdict |
|---|---|
| `SlowSharerLosesItsWriteHotCopyUntilItRecovers` expects no delayed write for 4 s instead of 20 s, and allows 10 s instead of 4 s for recovery | **Weaker.** With 20 s, 17 writes wait for the node that is still slow. The 4 s for recovery still passes. The other latency scenarios keep their assertions. |
| `FillsTheLinkWithAShortQueue` takes its bound from `get_path_allowance` | **Weaker.** It is still 12 ms on the 1 ms path, but 24 ms on the 75 ms path, where all six cases have 15.6 to 18.3 ms. The bound also follows the code under test. |
| The isolation monitor skips an inherited lease | Slightly weaker, by reading. A renewal ends the exemption, but time does not, and a revocation by the same owner also starts it. The checks for stale values still apply. |
| The reader and writer of a `Scenario` are not lease roots | As strict in its assertions, but those two nodes no longer cover a root. With the earlier choice, one scenario cannot withhold its reader's lease, and `ExcessWritesAreRefusedAndTheOthersFinish` has 31 unknown outcomes against a bound of 9. |
| `accept_loss` skips unreported exits with a saved file | Sound. The fault is new, the manual names this case, and a directed test covers it. |
| 10 s of waiting after a false declaration | Sound. The fault is new, the workload and its checks continue, and only those seeds get more time to recover. |

**Not covered.** The TTL of an imported blob, damaged archives, frozen or drifting clocks, and a false declaration of a
silent node; directed tests have those. On separate machines, the duplicate name was the only mistake.

## Check of node leases, backup reads and subscriptions

By a checker that wrote none of the code.

### What the recorder missed

| Promise | Before | Now |
|---|---|---|
| P7: N and a few round trips, or P + L | Only the timeout of 10 s, so a lapse proof that never worked would have passed | `write_delayed` |
| Cached reads continue through a failover | Not recorded | Each `get` records whether it missed; `cached_read_missed` |
| P4 | Only isolated nodes | Also the workers of a paused or dead daemon |
| A copy ends 2 s after its time to live | 15 s during any fault, which is when the rule matters | 2.1 s, and a fault that blocks the delete for 4 s |
| Misses from a backup | Hot keys never missed, most clients blocked at their first write, and no fault made a node late | Keys that all nodes use for 4 s, with short timeouts; delays of 0.3 to 3 s |
| An event or a gap for each write | Any gap from 1.5 s before the write excused it, and nothing listed after a gap. A subscription lasted seconds. The last event of a key was not required after a fault, nor any event of an expiry or of an unknown outcome. It also demanded the gap before a later event, which the docs do not promise. | One subscription lasts through all faults, and the listing after the gap must show the write |
| Pushes; `close` waits | Not recorded | `missed_push`; `write_dropped_by_close` |

The three checks of timing need a bound on the round trip, so CI does not run them.

### Runs

Five or six nodes on one 32-core machine, at load averages of up to 110, with a declared round trip of 60 ms. No answer
was wrong.

| Run | Commit | Faults | Recorded calls | Violations |
|---|---|---|---|---|
| Short tests, seed 9101 | `1a70feb` | 21 | 410,687 | 47 `drain_failed_call`, 2 `write_delayed` |
| Faults of 13 s, seed 9102 | `1a70feb` | 6 | 391,183 | 27 `write_delayed` |
| Late nodes, seed 9102 | `1a70feb` | 6 | 228,349 | None, without the fault intervals. A paused recorder ended on a SIGHUP of unknown origin. |
| Short tests and late nodes at nice -10, seed 9102 | `9a70e01` | 26 | 733,210 | 4 `cached_read_missed` |
| Mistakes, seed 9104, without the checks of timing | `9a70e01` | 3 | 57,702 | None |
| The configs of `coblob init` in namespaces, seed 9103, 125 ms | `61d3fc8` | 7 | 126,726 | None |
| The schedules of the first two rows of planted bugs, without the bugs, seed 9105 | `61d3fc8` | 7 | 295,460 | None |

- **Errors of the new checks.** The 47 were `connect` calls to a stopped daemon. One `write_delayed` was the documented
  6 s after a full restart, whose fault interval had ended when `/ready` succeeded. That wait had also blocked the writers
  throughout the next two faults. The interval now ends when a listing succeeds.
- **The other 28 delays**, of 1.35 to 2.3 s, came with stalls of the machine. In the longest, the lapse was proved after
  0.83 s and the swaps in etcd took up to 0.9 s more. In another, a local `connect` took 0.5 s. At nice -10, the longest
  small write on a healthy node took 0.75 to 0.80 s for one failed node, 1.16 s for overlapping faults and 35 ms for drains.
- **A healthy node was called slow** 2.4 s after a limit on all links had ended, while large writes still took seconds. It
  lost its shards, and the urgent notices cancelled its leases for a few milliseconds, which gave the four misses.
- **A late node costs more than a dead one.** With one node 600 ms late, a small write on another took 2.7 s; with up to 3 s, it took 4.5 s.

### Planted bugs

Each row is one build of the real daemon.

| Bugs | Violations |
|---|---|
| `workers_ignore_the_node_lease`, `round_ignores_proofs`, copies never expire, no pushes, `failover_without_a_gap`, `new_term_ends_the_lease` | 57 `served_while_isolated`, 80 `write_delayed`, 59 `late_expiry`, 35 `missed_push`, 6 stale reads. **The last two bugs were not found.** Probably no event was in flight at a failure, and a revalidation is shorter than the polling interval of 20 ms. |
| `backup_serves_despite_uncommitted_entry`, `backup_reply_cached` | Only 1 `stale_or_lost`, on one of the new keys |
| No gaps, and no events for a silent node; a cache lease of 500 ms | 16 `missed_event`, 71 `cached_read_missed` |

`missed_expiry_event` and `write_dropped_by_close` have failed only on constructed histories. The recorder does not check an
import without `--overwrite`, access rules, or which replica a salvage chooses.

### The final code, also on 40 machines

On e78f2c4, no run had a violation. One machine recorded 732,000 calls in `test_process_faults`, `test_slowdowns`,
`test_network_faults` and `test_late_nodes`. 40 four-core machines recorded 1,374,213 calls with 155,183 acknowledged writes; the
checker allowed 40 ms of clock error.

| Fault on 40 machines | Longest small write on a healthy node |
|---|---|
| None; etcd paused; three nodes drained | 0.30, 0.15 and 0.08 s |
| A node paused; two killed; one cut off; two daemons paused | 0.84-0.93 s |
| Five cut off | 1.11 s |
| A node 600 ms late, and later one 2 s late | 3.7 s |
| One link at 5 Mbit/s | 7.8 s |

## Check of the wording of P6 and P7

By a checker that wrote none of the code, on d1b66c1.

| Promise | Before | Now |
|---|---|---|
| Cached absences stay hits | Not recorded | `cached_absence_missed`, on 16 keys that are never written |
| A copy is replaced, also during a failover | Only keys that are written once | `replaced_copy_missed`, on 16 keys with puts, deletes and a time to live |
| Hits during faults | One failed node. A miss that ended in a timeout did not count. | Two failed nodes, drains and cut links. Every miss counts. |
| Two failed nodes | P + L | 2 N |
| Several drains | P + L | N |
| A late node | The timeout of 10 s | Ten of its round trips |

All need `--max-round-trip-ms`, because a starved process loses its lease legitimately. CI runs them only on constructed histories.

**P6 was wrong without refills.** An absence gets a new version in a new term, so a revalidation keeps it only as a refill. With
`protocol.refill = false` and one killed node of five, the checker, which was told to expect refills, reported 16 `cached_absence_missed`
and 701 `replaced_copy_missed`. The manual now has that limit. With a node lease of 2.5 s, a pause of two daemons gave 28 `write_delayed`,
which the earlier bound would have accepted.

The runs declared a round trip of 60 ms, at load averages of 40 to 110. No answer was wrong.

| Run | Recorded calls | Violations |
|---|---|---|
| The short tests, seed 31 | | None |
| `test_late_nodes[long]`, `test_overlapping_faults[True]` and `test_faults_that_outlast_the_timeout`, seed 32 | 1,435,814 | None |
| 20 nodes, 10 faults in 135 s, with 4 s of recovery after each | 733,611 | 2 `cached_read_missed` |

The two misses took 2 and 3 ms. They were on two of five nodes that had been cut off for 7 s, 4.1 and 4.7 s after the network healed, while
shards were being rebalanced. The cause was not found. That partition stalled a small write on a healthy node for 6.05 s, which is P + L.

### Tests that had become looser

Each was run with its earlier bound.

| Test | Result |
|---|---|
| `SendsAtTheGivenRateWithAShortQueue`, 10 round trips more of warm-up | Restored for 17 of 18 cases. The other, one sender at 2 Gbit/s and 75 ms, came with the change, and reaches 63% instead of 90% after 500 ms. |
| `BatchesSwapsWithinTheLimitsOfEtcd`, one retry after `unexpected EOF` | Passes without it in 900 runs on a loaded machine. 71c2c04 keeps the retry, because the error has occurred once and a batch above a limit fails both attempts. |
| `terminate_all`, a listing only after the recovery | The listing directly after the restart is back, beside the later one with its shorter timeout. |
| The benchmark's overwrite misses, none after any fault of the node | Only a restart of the daemon exempts a miss. |
| `BackupThatSendsHeartbeatsButLagsIsReplaced`, 3.25 s instead of 1 s | **Fails**, with 3,014 ms. Since 80c759b, a backup whose lapse cannot be proved is replaced after 4 N. P7 now says so. |
| `ExcessWritesAreRefusedAndTheOthersFinish`, 700 writes instead of 800 | **Fails**, with 727. The manual promises no rate; see [congestion-control.md](congestion-control.md). |
| `OnlyALargeHeapLimitsTheReplicas`, a cache of 30% instead of 25% | **Fails**: a heap of 100 MiB exceeds the documented threshold, the cache plus 32 MiB. The daemon's default is 30%. |

The eight mutations that were added or rewritten after 580e4c5 are all found.

## Sensitivity


Bugs from `tests/simulator/mutations.toml`, planted in the real daemon, against one run of `test_process_faults`:

| Mutation | Most frequent violation | Count |
|---|---|---|
| `acknowledge_before_invalidation` | `stale_or_lost` | 125 |
| `rule_10_timeout_reported_as_failure` | `failed_write_applied` | 474 |
| `condition_ignores_uncommitted_writes` | `condition_ignored` | 194 |
| `retry_not_deduplicated` | `write_applied_twice` | 694 |
| `copies_survive_new_term` | `stale_or_lost` | 8,011 |
| `rule_08_linearizable_read_before_settling` | `not_linearizable` | 25 |
| `list_skips_a_shard` | `stale_or_lost` | 207 |
| `takeover_without_waiting_for_leases` | `stale_or_lost` | 5 |
| `incomplete_replica_serves` | `not_linearizable` | 37 |

## Random faults under the reference load

`faults/random.toml` for 20 minutes on the code of 2fb0ff8, on a contended host: 97 faults, 1.9 billion reads, no violation, and no
failed call on a healthy node. The longest stall there was 6.8 s; the schedule isolates a node for 5.9 s while etcd is down. Eight
shards were under-replicated in the last sample, probably by rebalancing: a node had restarted 4 s before the end.

## Forty machines, with those checks

Two runs on 40 two-core machines at a median CPU use of 77 and 85%, with the checker's schedule of ten faults. It allowed 40 ms of clock error, a round trip
of 60 ms and 4 s of recovery after each fault. Neither had a violation.

| | 458dd2c | ad736c6 |
|---|---|---|
| Recorded calls; acknowledged writes | 1,593,096; 146,917 | 1,631,754; 157,352 |
| Longest small write on a healthy node, s: no fault; three nodes drained | 0.22; 0.30 | 0.25; 0.23 |
| One or two nodes paused, killed or cut off | 0.87-1.43 | 1.02-1.12 |
| Five cut off | 5.2 | 1.7 |
| A node 600 ms late | 2.5 | 2.6 |
| One link at 5 Mbit/s | 4.4 | 4.6 |
