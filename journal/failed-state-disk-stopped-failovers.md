# One failed state disk and one crash stopped all failovers

**Found by** a model tester, as the rest of [the full state disk](full-state-disk-blocked-failover.md). Release 0.5.0 did not have it.

**Cause.** A voter confirms an entry only after it has [stored it](restored-etcd-and-forgotten-votes.md), so that its successor can tell an etcd from a snapshot.
With a failed disk it confirmed nothing, and three or four voters then survived no crash.

**Fix.** The node puts that fact into the log instead of its disk.

1. While its disk fails or stalls, it sets `has_volatile_votes` in its own record.
2. Once that has taken effect, it confirms from memory, but no entry from one that clears the flag on.
3. A daemon that finds the flag in the record of its name registers with lost votes, and inherits the flag.
4. A joined node whose disk works clears it.

Take the first effective entry that a restored etcd lacks. Any majority of informed voters has one that confirmed it. If that one stored it, its successor sees the gap.
Otherwise its flag precedes the entry and was not cleared before it, so the snapshot has the flag. The model of the quorum does not include this rule.

| Option | Verdict |
|---|---|
| Expel the voter | Not built. It cannot help three voters. |
| Confirm from memory without a flag | Not built. The successor would trust an outdated file. |
| Clear the flag only after all votes are stored | Built first, and dropped. A branch with the clearing entry has all entries that were confirmed from memory. |

**Cost.** Two entries for each failure of a disk. If half of the voters restart while their disks fail, they need `declare-destroyed --force`, as with lost disks.

**What remains.** The flag needs a quorum without that node. A disk that fails after the crash, or up to 10 s before it, still delays the failover until the disk works,
and so do the disks of a majority that fail together. Such a node has no place for a vote that a successor would find.

**Tests.** `FailedDiskAndOneCrashPermitAFailover`, `FailedDiskAmongThreeVotersPermitsTheRestartOfAnother`, `SuccessorOfAVoterWithAFailedDiskConfirmsNoSnapshot`,
`VotersWhoseDisksHaveRecoveredKeepTheirVotes` and `test_idle_node_with_a_stalled_state_directory_reports_it_and_still_votes`. Seeds now fail state disks too, and check `unstored_vote`.
That first crashed the simulator itself, whose failed write ran its callback within the caller.
