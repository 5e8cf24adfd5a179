# Simulating restores of etcd under a quorum

The [record log](record-log.md) claims that no restore, copy or emptying of etcd forks the records. The old simulator
could not test that. It restored etcd only in an otherwise healthy cluster, gave "foreign" daemons no workers, and
identified daemons by node ID, which a restored etcd repeats. All nine wrong answers of 0.4.0 lay outside its seeds.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Model of etcd | Plain transactions with etcd's limits, 110 lines, shared with the fuzzers. The production code builds every key, the node counter and the repair. | A model of the log's operations would test a second implementation. |
| Identity of a daemon | An index that does not repeat. A frame goes to the address that its sender knows. Every daemon has workers. | Keeping foreign daemons apart hides exactly the bugs with repeated IDs (the stale address below). |
| Forced takeovers | Append a real entry, hand it to a bare majority, and tell the owner once the monitor has seen a majority hold it. | Marking the entry effective without holders breaks the guarantee by itself. Waiting for the protocol's own round would tell all nodes, and most scenarios need uninformed ones. |
| Scripted takeovers without etcd | No node gets the entry, and the monitor assumes its quorum. | With a bare majority of holders, all scenarios passed, but 11 of them also passed with their planted bug: the holders soon told the deposed owner. Only running the old mutations showed that. |
| Detecting a wrong count | The monitor counts the holders of each entry from the daemons' logs, and knows which voters really have ended. | A fork needs a partition, a restore and a crash in the right order. With the count, three planted counting bugs fail in seeds 0 to 2. |
| Split votes | Allowed. The operator may use `--force` only if the longest log has no quorum of daemons with their logs. | Avoiding them needs foresight. Allowing `--force` after any failed repair would have hidden two dead ends below. |
| Quorum lease | 0.5 to 5 s by seed | Most faults last under 3 s. With 5 s, the first 2,000 seeds had no stale read; with a random lease, 2 of 6,000 had. |

## Protocol bugs that the seeds found

| Failure | Rate | Cause |
|---|---|---|
| `stale_read` | 2 of 6,000 | A sharer in a gap of its quorum lease answered a term notice as if it had no lease. The next renewal revived its old copies. |
| `false_lapse` | 242 of 6,000 | A node forgot the time of a removal while its own lease request was still older than the removed node's last lease. |
| `no_repair` | 1 of 5,000 | All replica holders were expelled, and the other voters drained. No voter was left, for ever. |
| `no_recovery` | about 12 of 2,000 | `repair-etcd --force` did nothing after a plain repair without a quorum, because it counted the newest voters. |
| `no_recovery` | 1 of 2,000 | A declared node that was already expelled never learned that its declaration had taken effect. |
| `unstable_records` | 2 of 20,000 | The router kept the address of a node ID from a lost branch. An owner evicted the real node ten times a second. |
| `no_repair` | 2 of 30,000 | The winning entries were the last in etcd, so none named them as effective, and a restarted loser waited for ever. |
| `node_failed` | 1 of 10,000 | A node learned its registration and its declaration together, and saved a replica without a cluster ID. |
| `unbounded_delay` | 1 of 10,000 | Owners asked the wrong guardians about a node that had restarted. |

## Wrong guesses in the simulator

- The lapse monitor took each proof for a statement about the node lease, and failed 111 of 2,000 seeds. A proof by
  removal is about the quorum lease. Correcting the monitor exposed the real bug in the second row.
- The checker forgot a shard's writes when the operator ran `accept-data-loss`. The acceptance now waits for the
  quorum lease, and a declared node may rightly serve until then. The checker forgets them again at that entry.
- The operator chose `--force` from the true voters. The survivors can know less, if only a crashed node saw an entry
  take effect. It now forces only after the plain command has failed.

## What the seeds do not find

Only scenarios find these planted bugs; 1,200 seeds did not: a saved file that is used twice, a successor at another address, a
readmission that revives cache leases, and no expulsions. Most need more than two crashes, which the seeds exclude to keep the checks of
the data. No seed migrates the records of an earlier release.

Three more needed an opening of their own, because random steps did not line up:

| Planted bug | What the seeds lacked | First failing seed at the time |
|---|---|---|
| A blank daemon confirms a repair | Crashes between the command's survey and its entry. The monitor also took any daemon for a successor. | 356 |
| `last-record.bin` is ignored | A replacement of all hosts by drains before the restore | 288 |
| A minority proposes shard records | Refusals alone did not suffice in 3,000 seeds, because the majority changed each shard first. It now often lacks spares. | 132 |

A node that leaves its branch without an effect forked no log in about 2,000 seeds with operator errors. The monitor now checks that rule itself.

Five older mutations do not fail their scenario, and did not in 0.4.0 either: `invalidation_not_resent`,
`rule_06_reply_does_not_raise_floor`, `stop_assessment_compares_only_sums`, `silent_joiner_ends_a_drain` and
`saved_replica_of_a_member_counted_as_a_third_copy`. Four others stopped failing with the quorum, which had removed the situation from their
scenarios: the first nodes of a staggered start no longer serve, a forced declaration ends a crashed member, and no owner lists an expelled node.
Each has a scenario again.

Three of the surviving mutations later got scenarios of their own. A root that only sends, or that announces old reports, no longer delays a write since the read lease, but
it keeps a failed node responsive, and so a voter and a spare. The scenario of the saved replica had been repaired by a spare before its crashes.
