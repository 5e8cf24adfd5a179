# A delayed import lengthens each time to live

**Found by** a model tester. Two imports that waited through restarts of the cluster added up to 19 s. Not fixed.

**Cause.** The import computes the remaining time when it starts a put, and that time starts when the owner orders the write.
The error is at most the duration of that put, and never makes a blob expire early.

**Why it stays.** An exact fix needs a put with an absolute expiry, which the protocol lacks. The import could repeat each slow put with `if_version`,
but on a slow link it would then write every such blob twice, and the second write could fail an import that is complete. Neither was built.

**Test.** `tests/known_issues/test_delayed_import.py` is expected to fail: a pause of 3 s added 3.07 s.
