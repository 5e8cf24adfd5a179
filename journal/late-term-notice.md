# A sharer that returns got its term notice late

**Found by** simulator seed 86722, the only failure of seeds 0 to 99,999 at bfb58ab. A write waited for 2.2 s, against a bound of 2 s.
A sharer was cut off for 0.7 s, during which the owner crashed. It lost the new owner's first notices, and got the next one 1.5 s
after its return.

**Causes.** A wide barrier skips a notice while answers keep arriving, but it took any fall in the number of awaited nodes for an
answer, here the old owner's lapse. And the interval between notices grows to 1 s, which outlasted the silence that had caused it.

**Fix.** Only an answer postpones a notice. An awaited sharer that becomes responsive again gets a notice at once, except during a
recovery or widespread silence.

**Rejected.** A notice in reply to a revalidation misses the sharers without copies, and adds messages to every takeover.

**Safety.** Only the times of notices change. The conditions under which a sharer answers, and the barrier opens, are the same.

**Cost.** One more notice for each return of an awaited sharer.

**Tests.** `SharerThatReturnsGetsItsTermNoticeAtOnce` and `LapseOfTheOwnerPostponesNoTermNotice`.
