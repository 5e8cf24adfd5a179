# An owner withdrew `data_lost` after a member change

**Found by** a process test, in 1 of 48 runs: `accept-data-loss` found no lost shard just after `status` had shown one.

**Cause.** The owner stored `is_lost` only while every holder had answered that it lacks the data. A new member is a holder that has not
answered yet, and a new owner has no answers at all. So the owner cleared the flag, and set it again a moment later, if etcd was reachable.

**Effect.** No wrong value: an owner serves only from a complete replica, whatever the flag says, and only an accepted loss skips a gap.
But calls ended `unavailable`, the alert paused, and `accept-data-loss` could print "No shard is lost."

**Fix.** The flag stays until the owner has the data, a holder sends a page, or a holder without an answer is not responsive.
The last case keeps the promise that a shard is `unavailable` while a silent node may have its data.

**Tests.** `ReportedLossScenario`. `NewBackupDoesNotWithdrawTheLoss` and `NewOwnerDoesNotWithdrawTheLoss` fail without the fix. The other two
check that the loss still ends when it must.

**Second cause.** A model tester still saw the flag end for 70 ms at each join, if the owner had copied a part of the shard before the loss. A page
counted as a found source for the rest of the transfer, also after its sender was gone. Now it counts only while its sender is responsive, and until
that node refuses or all holders do. The refusal of one other holder does not end it, because the sender may still have the data. The rule can only
keep a flag that is set, and never sets one. `NewBackupDoesNotWithdrawTheLossAfterAPartialBackfill` fails without it, and
`ReturningReplicaEndsTheLossAfterAPartialBackfill` checks that the loss still ends.
