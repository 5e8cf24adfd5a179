# A resumed subscription stayed silent or ended

A model tester found that after a restart of its daemon, a subscription had no events while any shard lacked a live owner.
It waited for every owner's confirmation. It is now confirmed at once and treats all owners as new ones, so a gap precedes
their events. A restart can therefore yield more than one gap.

A model tester's lead also proved real: the subscription ended if other workers had reached the node's limit first. It now
retries every 200 ms, and resumes with a gap.

Tests: `tests/faults/test_resumed_subscription.py` and `ResumedSubscriptionWaitsForTheLimitOfTheNode`.
