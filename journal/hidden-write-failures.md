# `flush` and `close` succeeded after a failed write of their caller

A model tester found two ways. One `flush` cleared the failures of all threads and tasks. And `asyncio.gather` calls
`exception()` to discard a failure, which counted as its retrieval. A task that is cancelled as it wakes calls `result()`
in the same way.

The log now groups failures by writer, and a `flush` clears only its caller's group. A writer is a `contextvars.Context`,
which each thread and task has. Only a failure that is raised to the application counts as retrieved.

| Rejected | Reason |
|---|---|
| The thread or task object as the writer | `wait_for(client.flush())` runs in another task before Python 3.12 |
| Each `flush` raises one more failure | After an outage, a thousand later flushes would fail although their writes succeeded |
| An inherited context clears its creator's group | A background task that flushes would hide the failure again |

The cost is that a failure can be raised twice: to a bystander and to its writer.

Tests: `tests/python/test_python_write_reports.py`.
