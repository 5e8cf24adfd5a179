# Two more ways in which flush hid a failure

**Found by** a model tester.

| Trigger | Cause | Fix |
|---|---|---|
| `wait_for(flush())` raises a failure, and then a child task's write fails. No later `flush` raised the second one. A regression of [an earlier fix](background-flush-hid-failure.md). | The repetition of the first failure replaced the report, after the epoch of the second had ended | A failure that was never raised goes first |
| A task that has started no write calls `close`. Its creator's `flush` then succeeded although its write had failed. | `close` removed the creator's entry | It removes only the caller's own |

**Not changed.** If two handlers write in child tasks and then flush, the first `flush` raises the failure, whichever handler
calls it. A task that has started no write has no identity that its children could name. The failure is raised once, as in 0.3.0; the manual's
summary claimed more than its rules, and now says to whom a write belongs.

**Tests.** `test_repeated_failure_does_not_hide_a_new_one` and `test_close_in_a_child_task_does_not_hide_a_failure_from_its_writer`.

## Failed attempt for the writes of child tasks

asyncio records no creator of a task, and copying a context runs no code, so the creator is unknown. A prototype treated every task that
existed at the write as a possible creator, and raised the failure of an ended writer in the next `flush` of each. It passed
`tests/known_issues/test_flush_of_child_task_writes.py`, but was not kept. With 100 handlers that each write in a child task, and one failed write:

| Call | Current code | Prototype |
|---|---|---|
| `flush()` | 1 handler raises, not the creator | All 100 raise |
| `wait_for(flush())`, Python 3.11 | 1 handler raises, not the creator | The same as the current code, because this `flush` runs in a new task |

Not tried: a task factory would record the creators, but replaces the application's and misses the tasks that precede the client's first call.

A second prototype attributed a write to the tasks that await its task at that moment, which it found through the private `Task._callbacks`.
With the same 100 handlers on Python 3.11, the creator's `flush` raised the failure after `await task`, `gather`, `wait`, `wait_for` and `TaskGroup`.
It still succeeded under `as_completed`, and if the creator awaited the child only after its write. A child that has ended before anything awaits
it leaves no reference to its creator. The prototype was not kept: whether `flush` raises would depend on the scheduling and on asyncio's private closures.
