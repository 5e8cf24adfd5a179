# Dataset steps across an accepted loss

**Found by** model testers, in six scripts. **How it showed:**

| Step | Result after a recovery |
|---|---|
| Compaction | The head named a lost manifest, so all entries of durable commits were unreadable. |
| Late compaction | It replaced a durable commit with the lost one of the same number. |
| Collection | It deleted the values of the recovered generation, or of a pin whose deletion was lost. |
| Commit or import after `upload_values` | It succeeded without its values. |

**Cause:** each is a sequence of requests that assumed one history. A sync succeeded for whatever the salvaged shard had, a collection synced only the
head's shard, and an update was compared only by numbers.

**Fix:** a call reads the history ID first, and each of its syncs and head updates fails if that has changed. The update carries it in
`expected_version`, which it did not use, so no message changed and an owner of 0.5.0 ignores it. A refused commit stores its parts again. One with uploaded values
fails, and also asks for each of them. A collection syncs all shards.

The first design sent the version of the head instead. That misses a loss of only the shard of a part.

**Cost:** one local round trip for the first commit of a handle and for each compaction, collection and upload; one `stat` for each uploaded value; and a sync of all shards
for each collection that deletes something. Any accepted loss ends all uploads.

**Test:** `DatasetInvariantTest` runs the real client on a model of the store. It pauses each of nine calls before each of its requests, for other commits and a
collection, a deletion, or one of four power losses. Without the ID in the syncs, 13 of its 54 cases fail, and without the owner's comparison, 3.
`DatasetTest.CommitFailsWithoutAnUploadedValue` covers the `stat`.

**A regression that a tester found.** After an accepted loss, the next commit of an open handle is refused once, and stored its values again beside the refused ones: 6 MiB failed
under a quota of 10. A commit now deletes a refused attempt before the next (`test_first_commit_after_a_loss_needs_room_for_its_values_only_once`).
