# A slow upload lost its lease early

**Found by** a model tester. **How it showed:** a commit 30 s after an upload of 40 s gave `snapshot_expired`, although the manual allows a minute.

**Cause:** the lease was written only before the values.

**Fix:** it is also written after them, and between batches of 4,096 values or 256 MiB once a quarter of it has passed. **Cost:** one more put for each `upload_values`.

**Test:** `LeaseOfAnUploadCountsFromItsEnd`. No test reaches the renewal between batches of an upload, which needs 15 s.
