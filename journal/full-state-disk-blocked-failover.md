# One full state disk and one crash stopped the cluster

**Found by** a model tester, on real processes, after votes began to be [stored](restored-etcd-and-forgotten-votes.md).

**Symptom.** Another program filled the state directory of one of four nodes. All nodes said `ready` and `Safe to stop  yes`. After a crash or a
planned restart of another node, 24 of 32 shards failed until the disk had room. A stalled disk did the same, and no status named it.

**Cause.** Each vote needed a new file. A node that could not write it confirmed nothing, but counted as present. An idle node wrote nothing, so it did not know.

**Fix.**

| Part | Rule |
|---|---|
| Space | A write overwrites `last-record.tmp`, syncs it, and exchanges it with `last-record.bin`. A record of padding keeps both at 32 KiB. Release 0.5.0 ignores that record, so the format needs no new version. |
| Detection | After 5 s without a write, a node overwrites the spare file. A write that fails, or is unfinished after 4 to 5 s, fails `/ready` and is logged. |
| Status | The lease trees carry that state. All nodes list the voter as missing, and `Safe to stop` does not count it. |

Two slots in a second file would have needed a new format, a rule for the newer of two files, and new instructions for moving or discarding a node's state.

**Cost.** 64 KiB on each disk, 32 KiB for each write, a synced write every 5 s on an idle node, and one byte in each row of memory in a lease cycle.

**What remains.** A voter with a stalled or failed disk still added to later crashes, until it could [vote from memory](failed-state-disk-stopped-failovers.md). A full disk counts as failed on a file system that
copies on write or cannot exchange two files.

**Tests.** `test_node_with_a_full_state_directory_votes_for_a_failover_and_a_restart`, `test_idle_node_with_a_stalled_state_directory_reports_it_and_still_votes`,
`VoterWithAFailedDiskCountsAsMissingUntilItsRecordSaysSo` and `TornSpareFileDoesNotAffectAnyValue`.
