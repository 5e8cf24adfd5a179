# A handover to a member that had just failed left keys unavailable

**Found by** a model tester, on three real nodes. One node failed 30 to 190 ms before the balancer handed it a shard. The keys with
writes in flight, and the listings that included them, were `unavailable` until a third node joined.

**Cause.** The other backup took over with two members. It had skipped a term, so it could neither commit its inherited entries nor
tell that they were unpublished. The former owner, now its backup, knew both. But it reported a bound on the commits only from a retired
replica, and forgot the bound of a replica that it kept. The new owner also ignored its commit index.

**Fix.** A backup remembers the bound of the log that a synchronization discards, and reports it as that of a retired replica. An owner
with one backup commits the inherited entries that this backup has committed.

**Safety.** The bound is the same fact as before, from the same field: no owner up to that epoch commits after that index. The node has
left that epoch, and the receiver uses the bound only if no later epoch before its term has a commit. An entry that a replica has
committed was already published under the usual rules, and a member's log has all commits, so the same index is the same entry.

**Rejected.** Postponing the handover while an append is unanswered only narrows the window, because the member can fail during the swap.

**Limits.** The bound is not saved, so a restart of the former owner loses it. That is the known issue of a second failure.

**Tests.** `HandoverToAFailedMemberLeavesAllKeysReadable` and `HandoverToAFailedMemberHidesNoAcknowledgedEntry`.
