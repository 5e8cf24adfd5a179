# A restored etcd and two crashes gave a stale read

**Found by** the model of the record log, and kept as assumption A. A model tester showed it on real processes.

**Symptom.** One of three nodes stopped, etcd was saved, a fourth node took its place, and a key was overwritten. The other two crashed and lost
their disks, and etcd was restored. The three became ready, and a linearizable read returned the overwritten value.

**Cause.** A daemon at a voter's address confirmed for that voter, although it did not know what the voter had confirmed. With an empty disk it knew
nothing. With its disk it knew only an effective position that was up to a second old.

**Fix**, from cluster version 7 on.

| Part | Rule |
|---|---|
| Crashes | A node confirms a pending entry only after its position is in `last-record.bin`. One write covers all new entries. |
| Empty disks | A daemon whose file does not show that etcd's log extends those positions registers with `has_lost_votes`. Its own file says so too, until the registration has taken effect. |
| Counting | Such a successor still counts toward the three quarters, but the others must be a majority. Any two of those majorities share a voter that remembers. |
| Operator | `declare-destroyed NAME... --force` confirms for the predecessors of such daemons while they run. `repair-etcd --force` counts them as before. |

## Options

| Option | Verdict |
|---|---|
| A daemon without a file confirms nothing until its registration has taken effect | Not built. It needs no new record format, but a power loss that destroys one of three disks would need `--force`. |
| A plain majority of successors that remember | Not built. One disk from a backup would then allow two branches. |
| Only a quarter of the voters sync | Not built. That suffices for crashes, but a majority of successors with disks need not include one of them. |
| A daemon waits if etcd lacks a pending entry of its file | Not built. That entry may never have taken effect, and a minority would block a restart. |
| A node with a full disk deletes its file and confirms from memory | Not built. The file also marks the saved file as used. |

A lease report carries the same position as a confirmation, so it is now the synced one. That is enough for the quorum lease, which needs only the
entries that the grantor has confirmed, and it keeps a stalled disk from ending any lease.

## Cost

| What | Before | Now |
|---|---|---|
| One write of the file: two syncs and a rename, on a shared virtual ext4 disk under load | Not awaited | 5.3 ms in the median, 15.6 ms at the 99th percentile of 200. Each change of a record waits for it on a majority. |
| The three entries of a failover among 59 simulated nodes, from the first swap to the last effect, in one run | 36 ms | 40 ms |
| A put across a SIGKILL of its owner, five nodes on three busy cores, four alternating runs each | 749 to 775 ms | 752 to 776 ms |
| Half or more of the voters restart without their state directories | They rejoin. | All nodes answer `unavailable` until an operator acts. No write is lost. |
| The same on a restored etcd | A stale read | `data_lost` after `repair-etcd --force`. The salvage can lack the last writes, whose commit only those voters knew, as two of 9,000 seeds showed. |
| The state directories of half or more of the voters are full or stalled | No effect | No record changes, as in an etcd outage. |

## What remains

| Case | A legal history with the same inputs |
|---|---|
| Disks from a backup and an etcd snapshot of the same time (`MajorityWithDisksFromABackupConfirmsASnapshot`, an expected failure) | Those nodes crashed at that time. Every byte on their disks and in etcd is equal, so a rule that refuses this refuses each restart after a crash. |
| `--force` on a restored etcd | The disks were lost, and etcd is current. |

Two daemons that crash between their first registration and their first write of the file, just before the creation, also count as lost disks (`CreationWithTwoCrashedVotersNeedsAForcedDeclaration`).
A write of the daemon's token before that registration fixed it. It was left out, because the shifted history made `BackupWithABacklogOfLargeWritesIsReplacedBeforeTheyFail` fail: a backup whose pulls
end in bursts is then found slow only after 21 s instead of 8 s, and 719 writes fail. That defect is in the detection of a backlog, and one attempt at it changed nothing.

A snapshot from before the finalization of version 7 keeps the old rules (`MajorityWithEmptyDisksConfirmsASnapshotOfTheEarlierClusterVersion`, an expected failure),
because release 0.5.0 must be able to read its records and files.

## Tests

`CrashedMajorityRemembersItsLastVote`, `MajorityWithEmptyDisksConfirmsNoSnapshot` and `test_majority_with_empty_disks_serves_no_older_value_from_a_restored_etcd` show the bug.
The etcd episode of the simulator now crashes and empties two voters of any cluster, and each seed checks `unstored_vote`. The model with `stored_votes=1` has no fork in 253,226
states with two empty disks and a restore. The first version of the new step exceeded the two crashes of P1, because it drew both from the budget before either had happened.
