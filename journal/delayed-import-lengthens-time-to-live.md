# A delayed import lengthened each time to live

**Found by** a model tester. Two imports that waited through restarts of the cluster added up to 19 s. Partly fixed.

**Cause.** The import computes the remaining time when it starts a put, and that time starts when the owner orders the write.
The error is at most the duration of that put, and never makes a blob expire early.

**Fix.** After a put that took over 0.5 s, the import reads the blob's expiry. If that is over 0.5 s late, it writes the blob once more, or deletes
it if it has expired. Both have `if_version`, so they cannot undo a worker's write or delete. If the correction fails or waits too, the
import prints a warning and still succeeds, because its blobs are stored.

**Cost.** A corrected blob has a second version and event, and corrections run one at a time. Through a link of 100 Mbit/s (one run each):

| Archive | Duration before, after | Writes before, after | Latest expiry before, after |
|---|---|---|---|
| 3,000 blobs of 10 kB | 3.8 s, 6.5 s | 3,000, 5,253 | 3.0 s, 0.5 s late |
| 4 blobs of 8 MiB | 4.5 s, 7.3 s | 4, 8 | 3.5 s, 1.4 s late |

**What stays.** The expiry is still late if the import ends before the correction, or if that fails or waits. An exact fix needs a put with an
absolute expiry, which the peer messages lack. A gateway cannot subtract the wait either, because it may be in the socket of a paused owner.

**Tests.** `tests/cli/test_import_time_to_live.py` fails without the fix: a pause of 3 s added 3.0 s.
`tests/known_issues/test_interrupted_delayed_import.py` is expected to fail.
