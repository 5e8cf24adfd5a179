# Reads had no byte budget

**Found by** model testers. One `prefetch` or `get_many` took a daemon to 2.5 times its memory limit. `get_many_uncached` and
`coblob export` evicted the workers' cached copies.

**Causes.**

- `Sharer` started the pull of every large value that a reply named, and each pull allocates its whole buffer.
- Uncached values were pinned in the arena for as long as the worker kept its views, and a full arena evicts.
- An export and an import read a blob that had changed with the caching `get`.

**Fix.** Pulls of reads reserve their size in a `ByteBudget` of `memory.staging`. The reservation travels with the
`ReadOutcome`, because a value that waits for its copy to the worker still takes memory. A fetch that had to wait is sent again
at its turn, so that it does not pull an overwritten value. It keeps its reservation through retries, but at most for 4 s
without an active pull, or an unavailable shard would block the others. An uncached read gets a private copy unless a quarter of
the memory is free. The rereads are uncached.

A model tester found that the first version kept the reservation of a read for 1 s after its timeout, even once the pull had ended.
It also let each waiting read of a dead owner keep its turn for 4 s.

**Cost.** One more round trip for a read that waited, and one more copy for uncached reads on a full node.

**Tests.** `test_batch_read_stays_within_the_memory_limit` (166 MiB against a limit of 128 without the fix) and
`test_export_of_large_blobs_evicts_nothing` (256 evictions) in `tests/faults/test_memory_budgets.py`;
`LargeValueScenario.ReadsBeyondTheBudgetPullInTurn`.
