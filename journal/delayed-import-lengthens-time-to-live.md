# A delayed import lengthened each time to live

**Found by** a model tester. Two imports that waited through restarts of the cluster added up to 19 s. Partly fixed.

**Cause.** The import computes the remaining time when it starts a put, and that time starts when the owner orders the write.
The error is at most the duration of that put, and never makes a blob expire early.

**Fix.** After a put that took over 0.5 s, the import reads the blob's expiry. If that is over 0.5 s late, it writes the blob once more, or deletes
it if it has expired. Both have `if_version`, so they cannot undo a worker's write or delete. If the correction fails or waits too, the
import prints a warning and still succeeds, because its blobs are stored.

**Cost.** A corrected blob has a second version and event. Through a link of 100 Mbit/s (one run each, and two on the busy link):

| Archive | Duration without, with corrections | Latest expiry without, with corrections |
|---|---|---|
| 3,000 blobs of 10 kB | 3.4 s, 7.3 s | 2.8 s, 0.5 s late |
| The same while 4 workers write | 6.9 and 5.9 s, 12.6 and 15.3 s | 5.6 s, 0.5 s late |
| 4 blobs of 8 MiB | 3.2 s, 7.3 s | 3.1 s, 1.4 s late, with the warning |

The first version of this fix [was slow on a busy link](import-is-slow-on-a-busy-link.md) and [missed a failed import](failed-import-keeps-late-expiries.md).

**What stays.** The expiry is still late if the import ends before the correction, or if that fails or waits. An exact fix needs a put with an
absolute expiry, which the peer messages lack. A gateway cannot subtract the wait either, because it may be in the socket of a paused owner.

**Tests.** `tests/cli/test_import_time_to_live.py` fails without the fix: a pause of 3 s added 3.0 s.
`tests/known_issues/test_interrupted_delayed_import.py` is expected to fail.
