# A delayed usage report let a prefix exceed its quota

**Found by** the simulator: `quota_overshoot` in seed 51250 on 69053024, with up to 1,102 bytes under a quota of 1,024.

**Cause.** An owner's report was delayed by 250 ms. Two later ones overtook it, and the owner spent the credit that they got. The coordinator then
dropped the owner as unresponsive, and with it the last report ID. It accepted the old report, took the shard for empty, and granted its room again.

The same assumption, that a report is as new as its arrival, was in three more places:

| Case | Effect |
|---|---|
| The delayed report is the first one that a coordinator gets from its sender. | It completes the ledger with an old use. No report ID could reveal that. |
| A node returns from another coordinator to one that has granted nothing yet. | The ledger was kept, although the other may have granted its room. |
| A node reports to another coordinator, whose answer it never gets. | That one has a complete ledger, but the first did not start anew. |

**Fix.** A report from a node that is no current reporter counts only if it repeats a sequence number that the coordinator has issued since it last
dropped a reporter or started anew. It starts anew whenever a node has sent a report to another coordinator meanwhile. Of two coordinators that grant,
one then has the other's grant in a report. Keeping the last report IDs would have fixed only the seed.

**Cost.** After a change of the coordinator, or a first policy, credit takes one more exchange: 10 ms, or 0.2 ms for each node. It needs cluster version 7.

**Tests.** `DelayedReportOfASilentOwnerHidesNoBlob` and `DelayedReportDoesNotCompleteANewCoordinator` store 60,000 bytes under a quota of 50,000
without the fix. The last two rows of the table were found by reading, and have no test of their own.
