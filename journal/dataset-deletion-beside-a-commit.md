# A deletion left half of a commit

**Found by** a model tester. **How it showed:** `delete_prefix` overlapped the first commit of a dataset while one node was paused. Both succeeded, and
about half of 60 datasets then had entries that gave `data_lost`.

**Cause:** shards answer a listing at different times, so it had the parts but not the head.

**Fix:** after each page, `delete_prefix` deletes the head of each dataset on it, listed or not, and only then the other keys. A part is stored after the creation of
its head, so its dataset has then ended. That delete is durable, or a power loss would return the head without its parts.

**Cost:** one more write in sequence for each page with a dataset, and with persistence one sync.

**Tests:** `DeletionThatListsOnlyThePartsOfACommitDeletesItsHead`. Without the durable delete, 14 cases of `DatasetInvariantTest` fail.
