# With mixed persistence, the maintenance of a dataset was not synced

**Found by** a model developer, by reading. No power loss was run on real processes.

**Cause.** Compactions and collections take `invalid_argument` from a sync for a cluster without persistence, and continue. One node without it gave that answer at once, as the
caller's node or as any owner. A head could then reach its disks before its manifest, or the deletes before the head and the pins.

**Fix.** A sync waits for all disks that exist, and only then fails with `invalid_argument`. An owner without persistence waits for its backups. The caller's node answers at once only if it knows
that no node has persistence. No message changes, so the libraries of 0.5.0 gain too. A manifest also gets a key in the shard of its head, since another shard may have no disk at all.

Skipping the maintenance while the settings differ was not built: the head would fill, and commits would fail.

**Cost.** A compaction hashes as many keys as there are shards, on average, and the manifests of a dataset share one shard. In a mixed cluster, `sync_writes` fails later.

**Tests.** `SyncBesideANodeWithoutPersistenceAwaitsTheOtherDisks` and `ManifestIsInTheShardOfItsHead`.
