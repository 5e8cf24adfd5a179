# Views of overwritten blobs exceeded the memory limit

**Found by** the first version of `tests/faults/test_nearly_full_cluster.py`. Its readers kept views of all blobs from one
`get_many` while writers replaced them. Daemons reached 359 MiB against a limit of 320, and one sample showed 108 MiB of pins
against a budget of 13.

**Cause.** A view of a replica or of a cached copy was free when it was opened. It counted only once the value was replaced or
evicted, and then it could not be revoked. Also, a private copy of a large value was a mapping of a file that the daemon had
written, so the kernel charged it to the daemon's cgroup.

**Fix.** `PinLimit` bounds the distinct pinned bytes when a view is opened, by what the eviction of all cached copies can repay:
`memory.pins` plus `memory.cache`. A hit cannot know what other workers pin, so it uses the free bytes and the pin filter
of the last scan, and copies beyond them. The daemon pins a value that is already pinned at no cost. Workers copy a file reply.

| Option | Verdict |
|---|---|
| Private copies for all large misses on a full node | Not built: it does not cover hits. |
| Count retained pins in the admission of writes | Not built: a paused worker would make other nodes' writes fail. |
| A private copy as soon as a worker exceeds its share | Not built: 32 workers that read one model would each copy it. |
| A miss beyond a worker's share of the free bytes | Undone: a model tester found that with 32 clients, a cached 8 MiB blob always missed. |
| The whole limit for each worker's hits | Undone: a model tester's two workers, 2 s apart, exceeded it together and made writes fail (`HitsRespectTheScannedPinsOfOtherWorkersAndShareThem`). |
| File replies without a limit | Failed: a model tester's paused workers left 1,376 MiB of them in their sockets. A channel now waits until its files are read. |
| Charge cached replicas to the cache budget | Not built: it lowers the hit rate of small clusters, also without open views. |
| Decide a miss by the last scan and the daemon's own pins | Failed: it lacked the hits since that scan, and admitted twice the limit. A miss beyond the worker's share now scans first. |

**Cost.** Open views beyond 35% of the total (by default) are private copies, even if their blobs never change. A node that stores
more than that scans the pins every 50 ms, also without writes.

**Second fix: claims.** Several workers exceeded the limit with hits between two scans, because each could use all free bytes. Five sequential `get_many`
calls were enough. A hit now also claims its bytes in the `PinLedger`, which all workers write, and sets the value's bit there, so that workers which
open the same model claim it once. A worker claims only what exceeds its pins of the last scan and its share of the reserve. The ledger is a further
descriptor in the attach reply, in worker protocol version 5.

| Option | Verdict |
|---|---|
| An equal share of the free bytes for each worker | Not built: beside 31 idle workers, one batch would be mostly copies. |
| Return each claim when its view closes | Not built: every view would write a cache line that all workers share, and another worker may rely on the bit. |

A claim outlasts its view until the next scan, which [causes copies](closed-views-caused-copies.md).
`PinLimitTest.HitsOfSeveralWorkersShareTheLimitBetweenTwoScans` and `test_views_that_workers_open_between_two_scans_fail_no_write` show the fix.

**Remaining.** A worker may reuse the bytes of the views that it has closed since the last scan, although other workers pinned the same values. Without that
credit, each read at the limit would be a copy. Unless the values get [overlays](views-block-large-values.md), writes then stop at the memory limit
(`tests/known_issues/test_views_of_several_workers.py`). For that, a full member must consent to a small overwrite too; without
this, `test_excess_views_stop_writes_at_the_memory_limit` reached 372 MiB of 320. The daemon now
[revokes the file replies](background-copies-held-the-mutex.md) of paused workers.

**Third fix: first views.** A model tester also passed the limit with one thread, at 448 of 358 MiB: a hit that took the thread's own pin checked
only the refusal that follows an excess. Applications inline that path. It already branches on a flag of the header, so the daemon now also sets that flag
while the node's largest value does not fit, and publishes the size from which a first view takes the path of further ones
(`tests/faults/test_first_view_of_a_thread.py`). Libraries of 0.4.0 would take that size for a refusal, so a worker announces its support in its region.

| Option | Verdict |
|---|---|
| Check every first view near the limit | Not built: one open model would take all small hits off the inline path. |
| Keep the exception for one value above the limit as it was | Failed: a scan that saw such a view made the thread's next one a copy (`ClosedViewAboveTheLimitAdmitsTheNextOne`). |

The cost is a private copy for a large first view at the limit, as for any further one. `measure_view` with 300 keys of 512 B had a median of 56.7 ns before
and 56.9 ns after, in 25 alternating runs each (52-59 and 48-60 ns).

**Test.** `tests/faults/test_open_views.py` reached 367 MiB of 320 without the fix. `PinLimitTest` covers the sharing, and
`test_nearly_full_cluster.py` holds all its views again.
