# A subscription got old events again after its cache-only node restarted

**Found by** a model tester: `put v1, delete v2, put v3, gap, put v1, delete v2, put v3`, for 7,305 events.

**Cause.** The next parent still had a backlog of events for the prefix, and passed it to the resumed subscription. The guard against that was in the
memory of the child's daemon.

**Fix.** An owner gives a batch its ID when its first event is queued, from the sequence that also numbers its reply to a registration. A resumed
subscription gets a gap instead of each batch with a lower ID than that reply. Whatever another parent has delivered was queued before the
registration. A child asks again if a resumed subscription joins a prefix that it had requested as a new one.

No message changed. An owner of 0.5.0 numbers a batch when it sends it, so its unsent events can still repeat.

**Rejected.** A highest version for each shard in the client: it takes memory for each subscription and shard, and leaves libraries of 0.5.0 out.

**Tests.** `ResumedSubscriptionGetsNoEventFromBeforeItsRegistration` and `ResumedSubscriptionGetsNoEventOfTheNextParentsBacklog`. The simulator's subscribers now resume after each restart of their daemon, and check the order across it.
