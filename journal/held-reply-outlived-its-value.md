# A held reply named a large value that its owner had freed

**Found by** the simulator: `unbounded_delay` in seed 36226 on 69053024. A linearizable read on a healthy node took 2.3 s across a failover.

**Cause.** The owner holds the settled reply to a linearizable read until its rounds and the term barrier have ended, here for 0.75 s. It retained the value for 1 s from the
request. The key was overwritten meanwhile, so the value was gone soon after the reply arrived. The reader tried each source in turn before it fetched again.

**Fix.** The retention starts anew when a held reply is sent. It keeps an overwritten value for up to 1 s longer, within the existing budget.

**A wrong guess.** The first fix made the reader fetch again if an invalidation had overtaken the reply. That also let the seed pass, but hid the cause, and needed a limit so that
a hot key could not restart a pull for good.

**Test.** `ReplyThatAwaitedARoundKeepsItsOverwrittenValue`.
