# An abandoned upload kept its values

**Found by** a model tester. **How it showed:** an import whose pipe broke left 64 MiB, and its repetitions got `quota_exceeded` for 75 s.

**Cause:** nothing ended the attempt of a transaction that was destroyed after `upload_values`.

**Fix:** the destruction of its last handle deletes the values and the lease in the background, and `close` waits for that. A killed process still leaves them to a collection.

**Test:** `DestroyedTransactionDeletesItsUploadedValues`.
