# Early collections expired snapshots and uploads

**Found by** model testers, in three scripts. **How it showed:** after the pause of a publisher, or on full nodes, snapshots expired after 0.5 to 1.4 s instead of 10 to 20 s, and
an upload with a valid lease failed after a second.

**Cause:** the timer ran from the election, but the epoch started at the later update, from the owner's state at that time. So two epochs could start back to back.
A client whose timer got `out_of_memory` also took itself for elected.

**Fix:** a `TimedCollectionUpdate` has the epoch and the last generation that its sender read before it wrote the timer, and does nothing in another epoch. Whatever a
collection expires was therefore replaced before a timer that has run out. Comparing only the epoch is not enough: an update that is late by 9.7 s is still the first. Restarting
the timer after the update only moves the place of the pause. The timer may now exceed the memory budget, as a commit that only deletes does, and without it no automatic collection runs.

**Cost:** an owner of 0.5.0 refuses the new update, and the client then sends the old one, with the old defect for snapshots.

**Tests:** `PausedCollectorExpiresNoFreshSnapshot`, `LateCollectorEndsNoUploadAndNoFreshSnapshot`, `RefusedTimerElectsNoCollector`, and `tests/upgrade/test_dataset_upgrade.py`.
