# A false declaration of all members caused stale reads

A documented limit, which a model tester reproduced on real processes. It is fixed unless a loss is accepted too.

**Symptom.** The two members of a read-only shard were cut off from etcd and all other nodes, and one
`declare-destroyed` named both. The removed third member recovered the shard and took writes, while the two served the old
values. With three members and `accept-data-loss`, the old members also acknowledged a write that was later lost.

**Cause.** A recovery skipped a read-only membership once both members were declared, on the assumption that two
declarations are two mistakes. One command makes both.

**Fix.** Only a member that has stopped or restarted ends such a membership. Otherwise the shard answers `data_lost`, so no
declaration starts a second owner by itself.

**A bug in the first fix.** A model tester found that it lost acknowledged deletes and conditional puts when both members
really were destroyed. The accepted loss treated their membership as a gap, and so dropped the uncommitted entries of the
removed member, which had been cut off before it learned of their commit. Once the loss is accepted, the declarations
now end the membership, and the recovery takes that member's whole log.
`AcknowledgedDeleteSurvivesTheDestructionOfBothMembers` shows it.

**Cost.** If both members really are destroyed, the operator must also run `accept-data-loss`. The salvage keeps every
acknowledged write, under new versions.

**What remains.** After a false declaration and an accepted loss, the old members serve until they reach etcd. They receive
the same messages as when etcd and all other nodes are down, in which case their reads and writes must continue. The other
nodes see the same as when the members are destroyed, in which case the operator must be able to end the wait. No rule
satisfies both. A lease from etcd or from a majority of the nodes would give up the first promise, and the second kind
would also forbid declaring a destroyed majority. The command refuses each node that is responsive, which is all that it
can detect.

**Tests.** `DeclarationOfBothMembersNeedsAnAcceptedLoss`; mutation `declarations_end_a_read_only_membership`. The expected
failure `test_accepted_loss_after_a_false_declaration_causes_no_stale_read` shows the rest.
