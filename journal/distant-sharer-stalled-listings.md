# One distant sharer stalled listings after a change of owner

**Found by** a model tester, as a regression of [the checks of single keys](revalidation-cut-off-caused-misses.md). One of six nodes was
60 ms away and cached 30,000 keys. After the owner crashed or drained, listings and prefix deletions on healthy nodes took 3.8 s.
In 0.3.0 they took 1.0 s.

**Cause.** After three term notices, an owner tells the last one or two sharers to give up their old leases. Sharers with a prolonged
revalidation were exempt, because writes no longer await them. A listing does.

**Fix.** The exemption of one or two sharers ends when a listing waits, and if three notices have been sent, the next goes out at once.
The tester's script now measures 0.8 to 0.9 s.

**Cost.** After such a listing, those sharers miss on the shard until their last batch, as in 0.3.0.

**Limit.** With three or more such sharers a listing still waits until they finish or their old leases end, as in 0.3.0.

**Tests.** `ListingEndsTheOldLeaseOfTheSharer` and the mutation `listing_awaits_a_long_revalidation`. `ListingAwaitsTheLastBatch` now holds
the later notices, so that the sharer keeps its lease.
