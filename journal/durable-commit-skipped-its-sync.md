# A durable commit skipped the sync of its uploaded values

**Found by** a model tester, before the release. Beside one node without persistence, a commit after `upload_values` returned at once, and a power loss took its values.

**Cause.** The [fence of dataset steps](dataset-steps-across-a-loss.md) moved this sync to `sync_blob`, which takes `invalid_argument` for a cluster without persistence.
One owner without persistence ends the sync of all shards with that status.

**Fix.** A durable commit fails with it, as in 0.5.0.

Compactions and collections must work without persistence, so they needed [another fix](dataset-maintenance-with-mixed-persistence.md).

**Test.** `test_durable_commit_fails_if_its_uploaded_values_cannot_be_synced`.
