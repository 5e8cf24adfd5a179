# A subscription missed an event without a gap

**Found by** the simulator, as `missed_event` in seeds 39796 and 37116 of 100,000. A new term yields a gap once its owner has answered a
registration. Both bugs let the former owner commit a write after that gap. Neither was tried on real processes.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 39796 | A late reply to a registration from before the term counted as that answer. Its sender did not know the term yet, and still acknowledged the former owner's appends. | A reply counts only if its registration was created after the owner's newest term was learned. | `ReplyToARegistrationOfAnEarlierTermDoesNotEndTheGap` |
| 37116 | All three members were new. The former ones did not know that, and committed until the new owner recovered their log. | An owner that was no member before its term sends a gap to all its subscribers when it starts. | `GapFollowsTheCommitsOfMembersThatMissedTheirReplacement` |

Withholding the reply until the recovery has ended would make `subscribe` fail for as long as any shard is lost.

**Cost.** One more gap after a recovery or a restart of the cluster.
