# A paused subscriber delayed each stop by 5 s

Found by a model tester, in the [fix for dropped replies](stop-drops-unsent-replies.md). No release has it.

**Symptom.** While one subscriber was paused, a restart of its daemon kept all other workers from reading for 5.3 s instead of 0.3 s.

**Cause.** The stop waited for all unsent output, and kept queueing events after the shutdown notice.

**Fix.** It queues no event after that notice, since the reconnection reports a gap. It waits only for replies, and for the notice
if the worker has sent a request that was not started.

**Cost.** If unread events fill the enlarged socket buffer, a write that is sent just as the daemon exits ends as `outcome_unknown`,
as in 0.3.0.

**Test.** `test_paused_subscriber_does_not_delay_a_stop`.
