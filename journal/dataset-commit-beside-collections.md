# A commit never ended beside periodic collections

**Found by** a model tester. **How it showed:** with `dataset gc` every 0.2 s, a commit of 30,000 entries with a timeout of 2 s returned after 36.8 s.

**Cause:** a forced collection ignored the lease of a repeated attempt, and each attempt renewed the default timeout.

**Fix:** a forced collection honors that lease, which has one byte, unlike that of an upload. The attempts end one timeout after the first refusal. The same commit now succeeds after 1.6 s.

**Cost:** `collect_garbage` lists the leases. It no longer ends a repeated commit whose outcome is unknown until that lease has ended, which the manual did not promise.

**Test:** `CommitFinishesBetweenForcedCollections`.
