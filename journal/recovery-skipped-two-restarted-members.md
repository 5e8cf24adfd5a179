# A recovery skipped what two restarted members had committed

**Found by** simulator seed 10216, as a stale read. The replicas of one shard differed while it counted as fully replicated.

**Cause.** This came with the change that lets two members serve reads after a restart. They recovered a log and committed its
tail, because a third, stopped node had it too. One of them then crashed, restarted from its older saved file and became the owner.
Its recovery may skip a membership of two if the third holder answers, but looked for that holder only in earlier memberships
that shared a node with those two. Restarted nodes have new IDs, so it found none, and took its own old log.

**Fix.** It awaits the nodes of all earlier memberships, or one of the two.

**Test.** `TwoMemberScenario.RecoveryKeepsWhatTwoRestartedMembersHaveCommitted`.
