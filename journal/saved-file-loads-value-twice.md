# A saved file loaded one value twice

Found by two model testers on 0.3.0.

**Symptom.** After a stop during a backfill, the cluster reported full replication, but two crashes left up to 19 of 128
large blobs unreadable and their shards under-replicated for good. Each restart of a node in a degraded cluster also
added a full copy to its file and its memory: 200, 400 and 600 MiB for 200 MiB of blobs.

**Cause.** A retired and an active replica share one buffer for a value, but the file had the bytes once for each, and the
load allocated each. Peers can pull only the buffer that was registered last under a value's ID. The backfill kept the
other one, so the ID named nothing once the retired replicas were freed. Retired replicas also stayed until the shard was
fully replicated, however many newer ones the node had.

**Fix.**

- The load uses one buffer for equal values, also in files of earlier releases, and registers an ID only once.
- Version 3 of the file refers to a value that an earlier replica has.
- A node drops a retired replica once its active one has a log that is no older and all its committed entries. A member
  that stays through a new epoch overwrites its old log in the same way.

The simulator had missed this because its saved states kept their buffers. It now copies them, rejects a second buffer
for an ID, and repeats drains and full stops during backfills.

**Cost.** 0.3.0 cannot read the new file. The load builds a hash index of 10 to 20 bytes per blob.

**Tests.** `SavedReplicaScenario.*`, `SavedFileTest.ReplicasShareTheBufferOfAValueThatIsRepeatedOrReferenced`,
`test_restarts_in_a_degraded_cluster_add_no_copies`, and the golden files `0.3.0/stop_during_restart`.
