# A backfill copied write results that nobody could ask for

**Found by** the simulator: one seed in 3,000 had no third replica 60 s after its faults.

**Cause.** A node returned with a retired replica from while a write had been pending, so that replica had the results of all later writes of that origin. The
backfill copied them page by page, at the seed's 1,000 bytes a second, although the new replica dropped each at once.

**Fix.** The requester advances its cursor to the origin's oldest pending write.

**Test.** `BackfillSkipsTheResultsThatTheirOriginHasAbandoned`.
