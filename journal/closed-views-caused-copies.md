# Claims of closed views turned hits into private copies

**Found by** a model tester, as a regression of the pin ledger. On default nodes with 500 MiB, 32 workers each read four blobs of
8 MiB, closed them and slept for 10 ms. 9-11% of the reads were copies, and p99 rose from 0.3 ms to 124-340 ms.

**Cause.** A claim lasts until the next scan, so the limit on views applied to the sum of the workers' peaks within 50 ms.

**Fix.** A hit claims only the bytes that an [overlay](views-block-large-values.md) cannot free: on average 2 MiB of a large value.
The same workload then made no copy in 49,912 reads, with a p99 of 0.27 ms.

**Cost.** Several workers can again exceed the limit with views of large values that they open within one scan interval. If those
are replaced on a full node, writes wait for the overlays, or fail if the workers make none.

**Open.** Values below about 4 MiB are still claimed almost whole. With 32 workers and batches of 16 blobs of 1 MiB, 3.5% of the reads
were copies, and p99 was 1.3 ms. Returning a claim when its view closes was not built: applications
inline that release, and it would write a cache line that all workers share.

The daemon now scans within 2 ms of its next event once half of the free bytes are claimed, if a scan takes one step. With 32 workers on three cores, batches of 16 blobs of 1 MiB and sleeps of 10 to 50 ms,
two runs made 66 and 36 copies in 102,000 reads before, and four runs made none after. Claims between two events of the daemon still add up.

The opposite error also remains: a worker needs no claim for bytes that it pinned in the last scan, even if it has replaced a shared view by another. Granting only unshared bytes was not built, because a second worker can
share a value after the scan, so an excess would remain. Without any grant, a worker that iterates over batches near the limit would get copies.

**Tests.** `Pin.ManyClaimsStartAScanBeforeThePeriodicOne`; `Pin.ClosedViewsOfLargeValuesRefuseNoHit`; `Pin.ClosedViewsOfSmallValuesRefuseHits` expects the failure.
