# Rolled-back files left different replicas

Found by a model tester on 0.3.0.

**Symptom.** All three members started from rolled-back files, one of them older. Keys then appeared and vanished with each
change of the owner, without any write.

**Cause.** The first member's answer ended the recovery, as if it had all commits. The backups then copied from their own,
newer replicas.

**Fix.** A rolled-back replica never ends a recovery. The shard stays lost until an operator accepts the loss; the salvage asks all
holders, takes the newest replica, and makes the backups copy it. A first fix, which distrusted only a missing replica, did
not prevent this.

**Cost.** The procedure needs `coblob accept-data-loss`, and the salvaged blobs get new versions.

**Test.** `SavedReplicaScenario.RolledBackFilesYieldTheNewestSnapshot`.
