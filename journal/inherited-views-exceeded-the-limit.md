# New views beside those of an earlier daemon got it killed, or kept the next one down

**Found by** a model tester, as two holes in the [trimming of an old mirror](views-kept-the-old-mirror.md).

| Symptom | Cause | Fix |
|---|---|---|
| With 300 MiB of inherited views and as many new ones, overwrites of 100 KiB got a daemon of 1 GiB killed. | The limit on views gave them the last quarter of the cache, which only a waiting large value evicts. | The limit leaves that quarter. |
| With 240 MiB of views of each of two daemons, the third never started. | A daemon admitted views without regard to its successor, which waits for room for `memory.replicas`. | Inherited and new views together stay within what that start permits. |

**Cost.** Beside inherited views, new ones become private copies earlier.

**Tests.** `tests/faults/test_inherited_views.py`.
