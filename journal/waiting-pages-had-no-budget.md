# Owners kept a page for every listing request during a failover

**Found by** a model tester. Two of four nodes crashed while 16 workers polled a listing. The survivors grew from 16 to 512 MiB, with a limit of 320.

**Cause.** A reply waits in the directory for the term barrier and for open rounds. Nothing limited those replies, and the owner does not learn that a listing has timed out.

**Fix.** A waiting reply to a listing, a `stat` or a linearizable read reserves its bytes in one budget of the node. Without room it is dropped, which its receiver
handles like a lost message. Small replies have a share of their own. The survivors now reach 49 MiB.

**Rejected.** Building the page once the barrier opens. A page must precede the rounds that it waits for, so that would leave the same queue behind a stalled round.

**Cost.** A listing whose page was dropped ends up to 1 s after the barrier opens.

**Test.** `PagesThatWaitForARoundStayWithinTheirBudget`.
