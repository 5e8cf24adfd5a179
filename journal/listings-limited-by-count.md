# Listings were limited by count

**Found by** model testers. 32 concurrent listings of keys of 1,000 bytes exceeded the daemon's memory limit. The 65th listing
failed at once, also if the other 64 calls were `stat`s or waited for a failover.

**Cause.** `ListGateway` admitted 64 lists of up to 20,000 keys each, whatever their size, and refused the rest.

**Fix.** A list reserves the largest possible size of its replies in a `ByteBudget`, and waits for it. That alone failed: a
daemon still reached 347 MiB against a limit of 320, because each finished page of 10 MB stayed in its worker's socket buffer.
Keeping the reservation until the page is sent would let a paused worker block all listings. So an owner now also ends its reply
at 64 bytes of keys for each requested key. It returns at least 8, or a cluster of 3,200 shards would advance one key per page.

**Cost.** Keys above about 100 bytes come in shorter pages.

**Test.** `test_concurrent_listings_wait_for_memory` in `tests/faults/test_memory_budgets.py`.
