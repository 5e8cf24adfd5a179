# Budgets that exceed the arena were accepted silently

**Found by** the full-size run, whose replicas evicted cached copies below their budget.

**Cause.** The budgets are compared with `memory.total`, of which the index, the hot zone and the reserve for compaction take at least 8%.

**Change.** Above 90% of the total, the start and `--check` warn, and say how much cache remains beside full replicas. The capacity itself is unchanged.

| Rejected | Why |
|---|---|
| Refusing the config | It runs well and within its limit, and an upgrade would stop it. |
| A file larger than `memory.total`, with the unused index outside it | The hot zone and the heap still take real memory, so the full-size config would gain only about 1%. |

**Test.** `test_check_reports_budgets_that_exceed_the_arena`.
