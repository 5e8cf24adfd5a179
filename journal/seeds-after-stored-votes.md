# Four of 20,000 seeds failed after the changes for 0.6.0

**Found by** the simulator. Two failures were its own errors. The traces also showed three bugs, which are new since 0.5.0 and still open.

| Failure | Cause | Fix |
|---|---|---|
| `false_lapse` | Before a forced repair, the log monitor replays the entries that remain. It recorded all their voters as current, so a node that had exited 96 s earlier counted as the holder of a quorum lease. | The replay records only its last voters. `LogMonitorRecordsNoFormerVoterWhenItDiscardsEntries` shows it. |
| `no_repair` | A daemon left its branch and restarted after the last refusal of `repair-etcd`. The check then judged a state in which the operator had not run the command. | The operator repeats a refused command after such a restart. The check is unchanged. |

## Open bugs

None undoes a write. Each has an expected failure, and the checks that found the first two still report them.

| Test | Cause | Why it is open |
|---|---|---|
| `DrainKeepsThreeDiskCopiesInOneFailureDomain` (`single_failure_domain`) | A drain or a move excludes the spares without persistence, also if they are all that another failure domain has. | Such a shard can have three disk copies or two domains, but not both. The second would undo [another fix](placement-ignored-disks.md). |
| `CreationWithTwoCrashedVotersNeedsAForcedDeclaration` (`no_recovery`) | Two of three first voters crash between their registration and their first write of `last-record.bin`, and `create` counts them. Their successors count as having [lost their votes](restored-etcd-and-forgotten-votes.md). | A file from before the registration names no entry of its own branch, so a daemon with a lost disk could pass for one with all votes. `create` would have to await the stored votes. |
| `RepairWithoutAQuorumIsWrittenToEtcd` | A daemon that has lost its votes saves a log when it stops. Its successor's greeting then says that it is not blank, so `repair-etcd` expects its confirmation. | The greeting needs another field. |
