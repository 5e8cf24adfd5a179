# A lost shard withheld the gaps of healthy ones

**Found by** a model tester. While one shard had no live owner, a resumed subscription lost an event to the backlog
limit and got no gap.

**Cause.** The gaps of all owners merge until every awaited owner has the registration, which a dead owner never
confirms.

**Fix.** A gap for dropped events is delivered at once, and any other one as soon as only unresponsive owners are
awaited.

**Cost.** A failover can yield one more gap.

**Test.** `SilentOwnerWithholdsNoGapOfAnother`.
