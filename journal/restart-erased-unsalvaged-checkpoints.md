# A restart between a power loss and its acceptance erased the disk logs

**Found by** a model tester, whose state volume was not mounted during that restart. The acceptance then found no replica.

**Cause.** A saved file of a later incarnation made the whole log obsolete. A lost shard gets no new checkpoint until the acceptance, so its durable writes
depended on `node.state_directory` alone.

**Fix.** If the file still names an incarnation of the log as rolled back, the loader replays the log for the positions of its checkpoints only, and the log keeps
them. The replicas come from the file, so no blob is in memory twice. Such a start reads both.

**Rejected.** Keeping the log in every planned restart: each would read it too, and need room for it beside all new checkpoints, although the synced file has all of it.

**Test.** `RestartBeforeTheAcceptanceKeepsTheCheckpointsInTheLog`, with the mutation `saved_file_replaces_unsalvaged_checkpoints`.
