# The compactor's moves exceeded the memory limit

**Found by** a model tester. Four default nodes of 1 GiB overwrote four keys with values of 64 to 256 MiB, and the kernel killed a daemon within two minutes.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A block that returns to the gap through private memory counted only once its copy was complete, so a new value got the same room. | The limiter counts the buffer from its allocation. |
| `make_room` passed because some free extent had all its pages, usually the one that the block had just left. The block then moved to the gap, whose pages were released. | A move checks the missing pages of the extent that it takes, and an allocation releases other pages if it took another extent than expected. |
| Up to 128 MiB are committed ahead of use, unchecked. Found by reading. | That headroom shrinks to what the limit leaves. |

**Wrong guess.** The tester's cause, the first, was not the main one. With only that fix, the kernel killed a daemon in each of seven runs. A trace of
every allocation and move showed the limiter's own sum at up to 1,244 of 1,072 MiB, and only ever at a move.

**Not changed.** An append or a log recovery pulls its values without asking for room, because a refusal could stop a commit. The trace showed no excess from those.

**Cost.** A move without memory waits, so its value stays in private memory for longer.

**Tests.** `MemoryAccounting.NewValueDoesNotGetTheMemoryOfAPendingMove`, and `OverwritesOfLargeValuesStayWithinTheLimit`, which failed in two of three runs without the second fix.
