# Sixteen waiting reads stopped a client's other misses

**Found by** a model tester, as a regression of the [budget for requests](replies-had-no-budget.md). While paused workers held `memory.staging`, a client with 20 reads that waited for a `min_version` could make no other miss.

**Cause.** A socket may have 16 reads without a reservation, and the waiting ones kept them.

**Fix.** It may have 16 more that need not wait. A read of an unavailable shard gets none of them. A read with a `min_version` runs as a poll, without that condition, and is refused if its result is older. Polls take at most
half of these slots, and are paced like refusals.

| Rejected | Why |
|---|---|
| Separate slots for reads with a `min_version` | Sixteen that wait would still stop a seventeenth whose version exists. |
| A new read displaces the oldest | A thousand repeated reads displace the one that could finish, and a long pull never ends. |

**Cost.** While the budget is exhausted, such a miss can wait for 250 ms.

**Tests.** `tests/faults/test_exhausted_request_budget.py` and `ChannelMemoryTest.PollOfAVersionReturnsNoEarlierOne`.
