# A large cached blob never became a hit

**Found by** a model tester. On full 1 GiB nodes, each read of a cached 250 MiB blob was a private copy that took 0.5 s.

**Cause.** The value had overflowed to the heap. Since values are admitted by the free memory, its move into the arena waits until it
fits twice, and nothing made that room.

**Fix.** A refused move of a cached value packs the arena. If only the cache keeps the value, it is then evicted, and the next miss
fetches it into the free extent. For a replica, cached copies are evicted until the move fits.

**Failed attempt.** Reporting only the shortage: packing stopped as soon as the move fitted, and the sweep for an extent used that room again.

**Cost.** One more fetch of such a value.

**Tests.** `CachedValueThatDoesNotFitTwiceBecomesAHit` and `CacheIsEvictedForTheMoveOfACachedReplica`.
