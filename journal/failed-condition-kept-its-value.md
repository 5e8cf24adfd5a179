# A failed condition kept its staged value

**Found by** model testers. After a large `if_absent` put of a present key, other large puts gave `out_of_memory` or stalled for
2 s. `coblob import --if-absent` made the workers' writes fail.

**Cause.** The append and the invalidation release a staged value by naming it. After a failed condition neither does, so the
backups kept the value and its reservation until it expired.

**Fix.** The owner sends a `StageCancellation` unless the ordered entry carries the value.

**Test.** `test_failed_condition_frees_the_memory_of_its_value` in `tests/faults/test_memory_budgets.py`.
