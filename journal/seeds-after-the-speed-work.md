# 100,000 seeds after the speed work of 0.6.0

Seeds 0 to 99,999 ran on cddd7ad9, and 16 failed (digest `bc688051dff0d8a8`). Replay them on that commit. No check was changed. Only the cause of the first is fixed, by a later commit.
"Older" means that a scenario shows the same failure on d4dada4e, before the speed work.

| Check | Seeds | Cause | Age |
|---|---|---|---|
| `read_regression` | 40494 | [A refill of the next term](#a-removed-backup-serves-an-older-value). | Older |
| `stale_read`, in a salvage | 11632, 30725 | [An entry without a known commit](#a-salvage-drops-a-committed-entry). | Older |
| `durable_write_not_on_disk` | 53575, 86841 | A joiner reported its disk as failed, and the disk then recovered. The owner cleared the history on that outdated report, before the joiner had a checkpoint. The shard counted as fully replicated without that disk copy. No test. | `have_members_flushed` is unchanged |
| `quota_overshoot` | 13140 | An owner ordered puts 40 ms before it learned of a new quota. After the policy change had returned, the next owner committed them: 1,077 of 1,024 bytes. Why the check's allowance for logs missed them was not traced. | Unknown |
| `quota_overshoot` | 36919 | Not traced. 1,042 of 1,024 bytes, after many forced takeovers and with two coordinators. | Unknown |
| `lease_without_owner` | 22058 | Not fully traced. The previous owner learned of a forced takeover 1.1 s late, and 120 ms later still had its own lease. The new owner was isolated. The copy was current. | Unknown |
| `no_recovery` | 13147, 91772 | The seeds and messages of [known issues](seeds-after-the-first-fixes.md); not traced again. | Both failed on 69053024 |
| `single_failure_domain` | 16182, 61025 | Not traced. | Unknown |
| `oversized_disk_log` | 63173 | Not traced. | Unknown |
| `healthy_lease_expired` | 16577 | Not traced. | Unknown |
| `unbounded_delay` | 24775 | Not traced. An operation took 2.6 s. | Unknown |
| `no_repair` | 82893 | Not traced. A forced repair was refused, because three voters did not answer. | Unknown |

## A removed backup serves an older value

After a handover with a directory transfer, the new owner sends rounds to sharers that do not know its term. In the seed, one of them was a removed backup
whose backup lease of the previous term was still valid. Its workers read the refilled version 5.6, a later round dropped the copy, and the node answered
the next miss from its own replica with 3.59. That breaks P3. None of the newer writes had settled, so P1 and P2 held.

**Fix.** A sharer asks no backup while it has applied a round of a later term than its record has. Its misses on that shard then wait for the owner until the record arrives.
`RemovedBackupServesNoOlderValueAfterARefillOfTheNextTerm` fails without that.

## A salvage drops a committed entry

A salvage keeps only the unconditional puts after the last commit that its source knows of, because a lost log may have answered the retry of any other entry with a failure.
In each of these seeds two members crashed, `repair-etcd --force` made the shard lost, and the only source had the entry but not its commit.

| Seed | Commit | Entry |
|---|---|---|
| 30725 | cddd7ad9, 5b72d36f | A delete that a read had returned, but that was not acknowledged |
| 11632 | cddd7ad9 | A write to a counter that the next owner had committed |
| 317375 | 83f4adc2 | A compare-and-swap that was acknowledged once the cut-off backup had been removed |
| 201085 | 79370f2f | [A compare-and-swap](seeds-after-the-first-fixes.md) |

An accepted loss may return a key to an older value, but here its source had the newer one. `ForcedRepairUndoesAnUnacknowledgedDeleteThatWasRead` and
`ForcedRepairUndoesAnAcknowledgedDeleteThatItsSourceHas` expect that failure, and the delete survives in both once the backup learns of the commit.
The seeds on 69053024 did not show it. A likely reason is that seeds now hold deferrable frames, which widens the time between an entry and its commit: all four have a write interval.

## The reverted omission of tombstones

The model tester's run on seven real nodes revived 99 of 500 deleted keys on 5b72d36f, and none in one run on cddd7ad9.
`KeyThatIsDeletedBeforeAndAfterTheBaseOfAJoinerStaysAbsent` is [that history](tombstones-filled-substitutes.md), and fails with `stale_read` on 83f4adc2.
