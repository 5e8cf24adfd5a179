# Views within their limit left no room for a large value

**Found by** a calculation and a model tester. A default node with 552 MiB of replicas and 348 MiB of views refused to overwrite
256 MiB. A sharer that held a view of a 256 MiB blob delayed each write of it by 4 s, and its own next read timed out.

**Cause.** The limit on views ignored the room that an overwrite needs. A sharer without room did not answer a preload.

**Fix.** The limit also leaves room for the node's largest value so far. A sharer whose views leave no room answers at once, and drops its copy.

**Cost.** On a full default node that has held a value above about 75 MiB, views become private copies earlier: at about 190 MiB after one
of 256 MiB.

**Regression.** A model tester found that one open 5-byte view then made each hit of a 256 MiB blob a private copy, of 160 to 350 ms, on
default nodes with two such blobs. The lowered limit was below the blob's size, and only a miss admitted one value above it. Now the daemon
publishes that exception for hits too, in former padding of the worker region. A higher limit would also have admitted many small values.
`Pin.AdmitsOneHitAboveTheLimitBesideSmallViews` shows it.

**Second fix: overlays.** The limit could not help with views that were opened before the large value existed. Nor can a full default node
hold two versions of 256 MiB beside its replicas: 563 + 2 x 256 MiB and the heap exceed 1,088 MiB. So a model that was replaced while in use
failed, which 0.3.0 served by exceeding its limit. The cause was that a pin could not be revoked. Now the daemon asks the workers to map a
private copy over each retained large value, and frees the pages once all have. The request is itself a hazard pointer, which the daemon sets
during a scan, so the extent is not reused before the worker maps the file there again.

| Option | Verdict |
|---|---|
| A private copy for each read of a blob that does not fit twice | Not built: no read of it would be a hit, and a thread's first pin is not checked. |
| Always reserve room for a value of 256 MiB | Not built: a node of 512 MiB would have 7 MiB for views. |
| The worker opens a new session and copies all views of the old one | Not built: each time leaks the address space of a mirror, and subscriptions get a gap. |
| The worker sets its own second pin for the overlay | Not built: a running scan can miss both pins, and the first can belong to a lookup that will fail. |
| Request overlays at every shortage | Not built: concurrent transfers cause short ones, and 32 workers would each copy a model. |
| Overlays for small values | Not built: their huge pages also hold live values, which would have to move first. |

**Cost.** Each worker that holds such a view pays for one copy. On default nodes with 256 MiB, in one run, the blocked get took 0.9 s instead of
timing out, and the blocked put 0.9 s instead of failing; other puts took 0.2 s. The daemon's peak was 1,070 of 1,088 MiB. Until the old view closes,
the new version is in the daemon's heap, and a read of it took 0.6 to 0.7 s.

**Open.** Views of small values, and those of paused workers, idle forked children and clients of 0.3.0, still cannot be revoked. The read then ends
as `timeout`, which does not name the cause. `tests/known_issues/test_views_beside_large_values.py` is expected to fail.

**Not changed.** The largest value so far keeps lowering the limit after its delete. That only causes private copies. A sharer cannot tell a delete from
an eviction, and without the reserve, small views could block its next read of that blob.

**Tests.** `test_views_leave_room_to_overwrite_the_largest_blob`, `test_write_does_not_wait_for_a_sharer_whose_views_leave_no_room`,
`tests/faults/test_replaced_large_views.py` and `OverlayTest`.

A model tester found that overlays had disabled the second of these tests, whose view is now in an idle child, and that
`test_excess_views_of_large_values_fail_no_write` compared its views with zeros, which freed pages also hold.
