# An idle child that forked at its descriptor limit kept its pins

**Found by** a model tester, on real processes. A forked child inherits 90 MiB of views, makes no call, and forks again while it
cannot open a descriptor. The 90 MiB were still pinned 4 s after all processes had released their views (3 of 3 runs).

**Cause.** That fork lends the pins. Only the background thread called `reclaim_lent_pins`, and an idle child has none.

**Fix.** Such a child starts a thread that only reclaims. It needs no descriptor, and ends with the loan or at the child's first call.

| Rejected, by reasoning | Reason |
|---|---|
| Reclaim when a view is released | The last release can precede the end of the borrower's copy |
| The borrower reclaims | If it pauses after its check, it can clear a pin that has been lent again |
| Start the background thread | It needs a descriptor, and would connect |

**Limit.** If the thread cannot start either, the pins stay until the child's next call or fork.

**Tests.** `IdleChildReclaimsTheLentPins`, and `test_idle_child_releases_its_pins_after_a_fork_at_the_descriptor_limit`.
