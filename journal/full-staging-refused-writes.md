# Writes failed at once while `memory.staging` was in use

**Found by** model testers. With default memory, one put of 128 MiB made the node's other puts fail with `resource_exhausted`
within milliseconds, also those of 512 bytes.

**Cause.** `WriteGateway` checked the budget after the daemon had copied the value, so it could only refuse.

**Fix.** The worker server has the budget. A staged value stays in the worker's memory until its turn, for at most three
quarters of its timeout. Small values have their own queue. A value of up to 32 KiB arrives inside its request, so the daemon drops
one that must wait, and lets the client send it again at its turn.

A model tester broke the first version twice. It stopped reading a socket while small values filled the budget, which also blocked
that client's reads. And it admitted only a value that fitted, so one stalled write of 4 MiB and one of 76 MiB behind it blocked
the large writes to all shards. Another tester broke the second version: small values had only half of the budget, and the client
repeated a dropped write behind all its later ones, so that 1% of them timed out under a sustained load.

A value above `memory.staging` also starved at the replicas, which admitted it only while they received no other value. They now
admit any value while they are below the limit, so its size does not matter. A queue on each replica would deadlock when two
replicas order two writes differently.

**Cost.** A replica can hold one value beyond `memory.staging`.

**Tests.** `test_writes_wait_for_staging_memory` and `test_write_without_staging_memory_fails_before_its_timeout` in
`tests/faults/test_memory_budgets.py`; `LargeValueScenario.ValueAboveTheStagingLimitDoesNotStarve`.
