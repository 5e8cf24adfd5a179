# `sync_writes` succeeded for writes that a power loss took

**Found by** a model tester. A worker on a cache-only node put 50 blobs and synced with a timeout of 120 s. The power failed, and after the
recovery the sync returned ok without any of them.

**Cause.** The child repeated the request at its next parent, and the owners answered for the salvaged shards.

**Fix.** A sync carries a [history ID](history-id.md), and fails with `data_lost` if that has changed. A worker of 0.5.0 sends none, so its
node or child supplies the ID at the start of the request. A child needs a parent of this release for it.

**Why the simulator missed it.** It stopped the workers before each acceptance. Now children are cut off with a pending sync during a power
loss, and each worker syncs after a reset; `sync_hides_loss` is the violation.

**Tests.** `faults/test_calls_across_an_accepted_loss.py`, `SyncReportsAnEarlierAcceptedLossOnce`, `SyncWithoutAHistoryIdFailsAcrossAnAcceptedLoss`.

**A tester broke the first fix.** The client advanced its history ID when the reply arrived. An asyncio call that was cancelled between that and its task's next step
dropped the only report, and the next sync succeeded. The ID now advances where the outcome reaches the caller: `test_cancelled_sync_does_not_consume_the_report_of_a_loss`.
