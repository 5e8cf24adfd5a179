# A write was acknowledged by two nodes

Found by a model tester, on real processes.

**Symptom.** One of three nodes was isolated, a put waited, and its owner was killed and restarted. The put returned `ok`.
After the two other nodes crashed, the key was `data_lost`.

**Cause.** Two members commit the entries that they inherit from a third node, because that node may have acknowledged
them and reads must resume. The commit also sent the reply, although the third node had crashed and the second member
was its empty restart.

**Fix.** Such a commit sends no reply. The answer to a retry is withheld while the record has two members, or its history
has a membership of two that began after the write was ordered. The history ends when three replicas are complete, and
the writer's next inquiry then gets `ok`. The rule reads only the record, so it holds through further takeovers.
An entry that the old owner is known not to have published is no longer committed by two members at all
([two-member-shard-refused-reads.md](two-member-shard-refused-reads.md)).

**Rejected.** Withholding every stored result until three replicas are complete would delay a retried write by a whole
backfill after each ordinary failover.

**Cost.** A write in flight when its shard loses its third member ends as `outcome_unknown` unless a spare arrives in time.

**Tests.** `WriteIsAcknowledgedOnlyWhenThreeNodesHoldIt` and `CrashOfTheOwnerPublishesNoEntryOfTwoNodes`; mutation
`two_members_acknowledge`. Random seeds miss it: the loss takes a third crash, after which they accept `data_lost`.
