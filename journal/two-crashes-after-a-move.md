# Two crashes just after a move stalled writes for 6 s

Found by a model tester, on real processes.

**Symptom.** The owner and the other backup crashed after a record had named a joiner. Writes waited for P + L, although
the guardians proved both lapses.

**Cause.** The joiner gets the list of sharers with the owner's first heartbeat. Without it, it could only wait.

**Fix.** It awaits every node that may hold or grant a lease: the roster as of the takeover's revision, the incarnations
that ended in the last L, and those that are displaced or declared destroyed. Each counts as an earlier owner, because the
joiner does not know which terms the old owner was still awaiting.

**Rejected.** A list in the request for the spare's consent is incomplete, because the owner lists further sharers with its
old backups until it learns the new record.

**Limits.** A joiner that has run for less than L does not know all replaced incarnations, and waits for the rest of it.
Guardians testify for four node leases, so a node that has been silent for longer, or is displaced or declared, still costs
P + L in this case. The [quorum lease](quorum-lease.md) has since ended that wait for an expelled node. Silence alone is no proof, because the
node may get leases from an owner and from guardians that the joiner does not hear.

**Tests.** `JoinerWithoutAListAwaitsOnlyTheLapses`, `JoinerWithoutAListAwaitsTheWorkersOfAReplacedDaemon`; mutation
`joiner_without_a_list_awaits_only_the_roster`.
