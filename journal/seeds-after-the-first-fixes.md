# 100,000 seeds after the first fixes of 0.6.0

Seeds 0 to 99,999 ran on 69053024, and 13 failed. None reported a stale read. A protocol change shifts the histories, so replay them on that commit.

| Check | Seeds | State |
|---|---|---|
| `data_lost` | 95292 | Not traced. Three shards count as lost while two voters wait for a quorum, one of them without its votes. |
| `disk_copy_dropped` | 59026, 95152 | Not traced. A shard went from three members with persistence to two. |
| `quota_overshoot` | 51250 | Not traced. 1,042 bytes under a quota of 1,024. |
| `oversized_disk_log` | 94025 | Not traced. |
| `no_recovery` | 91772 | Not traced. One shard stays under-replicated. |
| `no_progress` | 83456 | Not traced. A declaration waits for a quorum. |
| `no_repair` | 59535 | Not traced. A daemon of version 6 refuses the forced repair of a finalized cluster. |
| `unbounded_delay` | 36226 | Not traced. An operation of a healthy node took 2.3 s. |
| `healthy_lease_expired` | 24214, 81812 | Not traced. `SilentBackupDelaysTheFirstLeaseOfANewNode` fails this check too. |
| `no_recovery`, `single_failure_domain` | 13147, 7533 | [Known issues](seeds-after-stored-votes.md). |
