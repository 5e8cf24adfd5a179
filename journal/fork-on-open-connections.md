# A fork continued on connections that outlasted the partition

**Found by** a developer, in the simulator. A model tester then showed it on real processes, behind proxies that keep connections open.

**Symptom.** Forked nodes kept running, and so could serve stale reads, after a partition that no handshake followed. That happened in 58 of 72
simulations with 1, 4 and 16 shards, both before and after [the last change of the rules](current-nodes-exit-as-forked.md).

**Cause.** On an open connection, only a reply to a request for records had a greeting, and only if its sender could not use etcd. Branches
with equal revisions send no request. Otherwise the greeting went one way, but only the node with the higher revision can find the fault,
and the forked node must then receive its greeting.

**Fix.** At most one branch can use etcd. A node that cannot now exchanges greetings with each peer that sends it a revision, once in a poll
interval (250 ms times the node count). The rules of the handshake then apply, with [their limits](../docs/known-issues.md).

**A second cause** remained with that alone. A forked node with the lower revision appended the later records of the current branch, which
contradicted none of its own, and its greeting then matched that branch. While either node cannot use etcd, a reply now also covers the
requester's last revision, and is ignored if it lacks the requester's newest record. With both changes, only the forked nodes exited in all of
480 simulations with 1 to 16 shards, within 5 s of the partition's end.

**The tester's variant.** If the partition ended before the first etcd read of the forked nodes had failed, neither side counted as without
etcd, and the forked nodes survived in 13 of 13 runs. Each request for records now overlaps by one revision.
`ReplyCoversTheNewestRecordOfARequesterThatCanUseEtcd` fails without that. They also [had their records stored](proxy-stored-a-forked-record.md).

**Cost.** While a node cannot use etcd, it starts up to four exchanges per second on average. Each reply with records has one more revision.

**Limit.** A `ShardUpdate` message has no greeting. Until the exchange, a node can still adopt a record of the other branch that follows its own.
The expected failure `ShardUpdateOfAnotherBranchIsIgnored` shows that. No fix was tried: it would need a confirmation from etcd, without
which a node must still learn records during an outage.

**Tests.** `SurvivingConnectionScenario`, in which eight of nine tests fail without the fix, and `LaterRecordOfAnotherBranchIsIgnored`.
