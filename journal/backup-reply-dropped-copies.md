# Replies of backups dropped cached copies on saturated links

**Found by** a model tester: with half of 20 links saturated, reads missed on keys that had been cached. The simulator showed the same.

**Cause.** The first guess, the urgent invalidation of a late sharer, was wrong: the simulated run sent none. Queues of 600 ms in each
direction made node leases lapse. A read without a lease then asked a backup, whose newer value dropped the cached copy, so that the
node's view would not go backwards. The key missed again after the lease had returned.

**Fix.** That reply replaces the older copy, as a refill does. It still creates no copy. A value with a time to live still drops it,
because the reply does not date its expiry.

**Safety.** The directory tracks keys, not versions. A cached key is tracked or will be revalidated before it is read, and replacing it
changes neither. The value is published and is stored as unsettled. A round for a later version replaces it, and one for this or an earlier
version is answered with "kept", which lists the node again.

**Open.** The simulated run no longer waits for a dropped copy, but its leases still lapse, so cached reads wait. A node lease grows
with the measured round trip, which a queue that fills at once outruns. `SaturatedLinksDelayCachedReads` expects that failure. The run
on real processes was not repeated.

**Cost.** One byte in each reply.

**Tests.** The `BackupRefillScenario`s.
