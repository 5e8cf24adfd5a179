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

**Open.** Views that were opened before the large value existed cannot be revoked. Nor can a full default node hold two versions of 256 MiB
beside its replicas: 563 + 2 x 256 MiB and the heap exceed 1,088 MiB. Only a private copy for each read of such a blob would avoid
that, and no read of it would be a hit. The read ends as `timeout`, which does not name the cause.

**Tests.** `test_views_leave_room_to_overwrite_the_largest_blob` and `test_write_does_not_wait_for_a_sharer_whose_views_leave_no_room`.
`tests/known_issues/test_views_beside_large_values.py` is expected to fail.
