# One put took effect twice across an accepted loss

**Found by** a model tester, from a limit in the manual. A key had `first`, `second` and `first` again, from one put that returned ok.

**Cause.** The result under the put's request ID was lost with the shard, so the new owner took the retry for a new write.

**Fix.** If an unanswered attempt is from a term before the shard's reset, the writer sends a cancellation instead: a condition that never
holds, under the same request ID. A salvaged result still answers it. Otherwise the outcome is unknown.

**What failed.** The first version ended such a write at once, which would have lost the salvaged result that
`RetryAfterASalvageGetsTheFirstResult` expects.

**Cost.** A write whose attempt never reached the old owner also ends as `outcome_unknown`, where it used to succeed.

**Test.** `RetryAfterASalvageDoesNotRepeatALostWrite`. The checker used to forget the version of a lost write, and no write spanned an
acceptance. It now keeps that version, and seeds with excess crashes have writes with a timeout of an hour.
