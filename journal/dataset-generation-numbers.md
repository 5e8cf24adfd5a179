# Generation numbers that never repeat

**Found by** two model testers. **How it showed:** after a power loss, a pickled, pinned snapshot of generation 2 returned another
commit's bytes, and `if_generation=2` overwrote a durable commit. After a deletion and a restore, `if_generation=1` matched the new dataset, and
`wait_for_change(200)` slept through 50 commits.

**Cause:** a generation counted the commits in the bytes of the head, and a deletion or a salvage rewinds those.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Bind a condition or a pickle to the commit's random ID | A bare number, which users pass between processes, stays ambiguous. |
| Start each dataset at the version of its first commit | It needs no state, but `dataset.h` said that a generation counts the commits, and every program would have seen 2^40 instead of 1. |
| The owner remembers deletions in memory, and a new term skips | Any failover would make new datasets skip, so a program that expects 1 would pass its tests and fail in production. |
| A tombstone under the dataset's prefix | Listings show it, the next `delete_prefix` removes it, and their number has no bound. |
| A number in each replica | It changes the backfill, the saved file and the disk log. |
| **A hidden blob in the head's shard** | It is replicated, saved and logged like any other, and precedes the delete in the same log. |

## Fix

No generation exceeds the version of its commit, and versions never repeat. So the owner gives a commit at least the first version after the
shard's last reset, and gives a first commit its own version if a deletion marker has the name. The head lists these gaps. Logs and manifests
still count commits, so only a head with a gap has the new format 2.

The first markers were empty, one for each of 61 hash buckets of a shard. That made an unrelated new name skip with a probability
that grew with each deletion, and tests that share a cluster would have failed at random. A marker now lists 32 hashes before it matches all names.

## Cost and limits

- A program that expects 1 after a deletion, or N + 1 after a recovery, gets a number above 2^40. Three tests of the import did.
- The library of 0.5.0 cannot read a head with a gap. Its own commits add none, so they can still reuse numbers, as can any commit before `upgrade finalize`.
  A deletion before the finalization leaves no marker.
- Markers take at most 36 KB of each shard, and count in `replica_blob_count`.

**Tests:** `DatasetInvariantTest`, `DatasetGenerationScenario` with three mutations, and `tests/upgrade/test_golden_datasets.py`.

A model tester ran the new library on a cache-only node of 0.5.0, which knows no history ID. Its commits to a dataset with a gap looped until their timeout.
They now fail at once, and name the daemon to upgrade (`test_commit_names_a_cache_only_node_that_cannot_follow_skipped_generations`).
