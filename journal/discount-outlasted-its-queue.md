# An ended queue delayed the replacement of a backup

**Found by** the review of a changed test. After a queue of 200 ms, a backup that answered heartbeats but no appends was replaced
after 6.6 s in the simulator, although P7 promises about N.

**Cause.** Two allowances for retransmissions outlasted the queue: 64 times its delay, which decays over 8 s, and 64 mean round
trips of the backup, which decay over 2 s. The unit test showed only the first.

**Fix.** Neither includes the queue for an append that was sent after its end. A queue has ended once the delay to the median peer,
in which an unanswered heartbeat counts with its age, is below a 16th of its recent peak. The write now takes under 1 s.

**Rejected, without a run.** Counting every append from the end of the queue, with a fixed threshold of 50 ms, as an earlier version did.
An append that was lost in the queue can still be in TCP's backoff, and a shorter queue that drops packets would get no allowance.

**Tests.** `EarlierQueueDoesNotDelayTheReplacementOfALaggingBackup`, `AppendAgeCountsFromTheEndOfACommonDelay`.
