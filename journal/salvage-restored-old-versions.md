# A salvage restored old versions

Found by a model tester, on real processes.

**Symptom.** After an accepted loss, `wait_for_change` for a lost version never returned, although the key had an older
value. A read with that `min_version` timed out, and an `if_version` that had been replaced matched again.

**Cause.** Salvaged blobs kept their versions, and every client comparison assumes that the versions of a key increase.

**Fix.** At the reset, the owner commits its log and gives every blob the first version of the new epoch, which absences
already had. No write has that version, and it exceeds all earlier ones. The new term gives subscribers a gap.

**Rejected.** Testing for a different version in `wait_for_change` would have left the other comparisons wrong.

**Cost.** Nobody knows which keys the lost writes changed, so all waits on the shard return and all its older conditions
fail. The reset visits each blob of the shard in one event.

**Tests.** `SalvagedVersionExceedsTheLostOnes`, `test_accepted_loss_salvages_a_removed_replica_and_names_it`; mutation
`salvage_keeps_old_versions`. The simulator's checker identifies a salvaged value by its bytes
(`SalvageMustKeepTheRetainedWrite`).
