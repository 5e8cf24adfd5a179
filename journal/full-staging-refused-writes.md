# Writes failed at once while `memory.staging` was in use

**Found by** model testers. With default memory, one put of 128 MiB made the node's other puts fail with `resource_exhausted`
within milliseconds, also those of 512 bytes.

**Cause.** `WriteGateway` checked the budget after the daemon had copied the value, so it could only refuse.

**Fix.** The worker server has the budget. A staged value stays in the worker's memory until its turn, for at most three
quarters of its timeout. Small values have their own queue. A value of up to 32 KiB arrives inside its request, so while such
values total half of the budget, the daemon reads one at a time from each socket.

**Not fixed.** The replicas still refuse a value for which they have no staging memory, and keep no order among the retries. A
value above `memory.staging` therefore starves behind a stream of other large values. A queue on each replica would deadlock
when two replicas order two writes differently, so it needs one order for the whole cluster.

**Tests.** `test_writes_wait_for_staging_memory` and `test_write_without_staging_memory_fails_before_its_timeout` in
`tests/faults/test_memory_budgets.py`.
