# A value that could not move kept its node in a shortage

**Found by** a model tester, by reading, and reproduced in a test of the mirror, not on real processes.

**Cause.** A cached replica in private memory needs room for a second copy to move into the mirror. Each refused attempt, every 50 ms, reported
a shortage, also if no eviction could make that room. During a shortage, each refused write of 64 KiB or more releases its value and starts
again, which is meant to end a deadlock between two nodes' writes. Here it could last as long as the blob.

**Fix.** A refused move only asks the maintenance for room. A shortage needs an operation that waits.

**Test.** `MemoryLimit.CachedReplicaThatDoesNotFitTwiceCausesNoShortage` fails without the fix.
