# 100,000 seeds after the first fixes of 0.6.0

Seeds 0 to 99,999 ran on 69053024, and 13 failed. None reported a stale read. A protocol change shifts the histories, so replay them on that commit.

| Check | Seeds | Cause |
|---|---|---|
| `data_lost` | 95292 | Fixed: [lost votes outlived their registration](lost-votes-outlived-their-registration.md). No write was lost. |
| `disk_copy_dropped` | 59026, 95152 | Fixed: [an unheard member counted as one without a disk](unheard-member-counted-without-a-disk.md). |
| `quota_overshoot` | 51250 | Fixed: [a delayed usage report](delayed-usage-report.md). |
| `unbounded_delay` | 36226 | Fixed: [a held reply outlived its value](held-reply-outlived-its-value.md). |
| `healthy_lease_expired` | 24214, 81812 | Fixed: [a briefly isolated owner revoked a healthy reader](brief-isolation-revoked-a-healthy-reader.md). |
| `no_progress` | 83456 | The simulated operator. A forced declaration let a readmission take effect, and then named that host as a missing voter. The operator now starts it. |
| `no_repair` | 59535 | The simulated operator. The repair asked for the later release on its node. The operator now installs it. |
| `oversized_disk_log`, `no_recovery` | 94025, 91772 | Open; see below. |
| `no_recovery`, `single_failure_domain` | 13147, 7533 | [Known issues](seeds-after-stored-votes.md). |

No check was changed for these. 27,000 later seeds, on three commits up to 79370f2f, had six failures:

| Check | Seeds | Cause |
|---|---|---|
| `process_crash` | 100238 | Fixed: [a saved file with an empty checkpoint](saved-file-with-an-empty-checkpoint.md). |
| `no_progress` | 215846 | The simulated operator. After a power loss it declared a destroyed host, but not the two that had lost their disks. |
| `single_failure_domain` | 105359, 201345, 204164 | The known conflict between disks and domains; the first two have mixed settings, and were not traced further. In 204164 all nodes have persistence, and a drain passed over the spares whose disks had just failed a write. |
| `stale_read`, in a salvage | 201085 | Open. A backup stopped just after it had acknowledged a compare-and-swap. The other two members then lost their disks while etcd was restored, which needs `repair-etcd --force`. The salvage dropped that entry, because no remaining node knew of its commit. An accepted loss may do that, but the check expects all writes whenever the record log is complete. |

Seeds 300,000 to 339,999 on 83f4adc2 had 13 failures:

| Check | Seeds | Cause |
|---|---|---|
| `no_repair` | 300982 and eight more | The check. `repair-etcd` now [refuses earlier](repair-without-a-quorum-was-written.md), so the daemons that inherit lost votes never register, and the check counted them as a quorum. It now reads their `last-record.bin`. Five of the nine were rerun, and pass. |
| `forked_log` | 314945 | Open, without a test. etcd was restored and two of five voters lost their disks. `repair-etcd` on a node with an effective entry 18 named a node whose pending branch had 19 entries, and that one named the first. The operator forced the second, without the first, which is outside assumption A. The circular advice is a bug: a greeting does not show that a longer log contradicts an effective entry. |
| `false_lapse` | 323720 | Not fully traced. A forced repair let many entries take effect at once. The node whose lapse was proved had crashed 28 s before, but the check allows a lease to any recent voter. |
| `oversized_disk_log`, `stale_read` in a salvage | 311093, 317375 | Not traced. They have the messages of 94025 and 201085. |

## Open bugs

Neither undoes a write. Each has a test that expects the failure, and the checks still report them.

| Test | Cause | Why it is open |
|---|---|---|
| `ResultsBehindAPendingWriteExceedTheSizeOfTheLog` (94025) | A replica keeps the results of all writes of a node to its shard since that node's oldest pending one, about 54 bytes each in a checkpoint. Neither `memory.replicas` nor the log's reserve counts them. In the seed, a put waited for memory while hundreds of deletes and failed conditions passed. Their 19 KB were twelve times `memory.replicas`. | Counting them in the reserve would make the log refuse all writes once they fill half of it, and only a later write drops results, so that would last. They need a limit at the writer. |
| `ShardStaysUnderReplicatedBetweenADiskCopyAndAFailureDomain` (91772) | A repair took the only spare of another failure domain, which had no persistence. The owner wants a third disk copy, but placement keeps that member for its domain, so the history is never cleared. | It is the conflict of seed 7533: the shard can have three disk copies or two domains. Either choice fails one of two checks. Equal persistence settings end it. |
