# `out_of_memory` right after a delete of the same size

**Found by** a model tester: 8 of 2,783 such puts, in a completely full cluster.

**Not a late release.** A delete is acknowledged only after all members have committed it. `AcknowledgedDeleteMakesRoomInAnotherShard`
shows that its memory is usable at once, without a heartbeat.

**Cause.** Repair and write allowances can take a node above `memory.replicas`. A delete then frees its bytes, but a put needs room below
the budget. `DeleteAboveTheBudgetMakesRoomOnlyBelowIt` reproduces that. In a rerun of the tester's probe, 2 of 3,043 such puts failed,
and a node was 241 bytes above its budget: after the first delete, and evidently before the second. It is the documented limit, so nothing changed.
