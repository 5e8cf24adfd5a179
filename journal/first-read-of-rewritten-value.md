# The first read of a large blob starved while it was rewritten

**Found by** a model tester. With three writers of one 64 MiB blob, 9 of 47 first reads timed out, although their node had
received ten times the value.

**Cause.** When an invalidation named a complete preloaded value, the read fetched again. But the node had no copy to refill, so
it freed that value, and the reply then replaced the running pull by one from the start.

**Fix.** The fetch keeps that value until the reply.

**Test.** `LargeValueScenario.FirstReadOfARewrittenValueEnds`. Its 12 reads take at most 2.2 s; without the fix one takes 4.2 s.
