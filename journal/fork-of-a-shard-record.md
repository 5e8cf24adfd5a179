# A fork of etcd was adopted if only shard records had changed

**Found by** a developer, by reading, and reproduced in the simulator.

**Symptom.** A running node that had refused a restored etcd adopted it once the other branch had a higher epoch and revision
for the shard. `--restore-records` merged the files of both branches.

**Cause.** Only node records had tokens. Any shard record with a higher epoch counted as a successor.

**Fix.** Polls, handshakes, the admission and the rebuild share one comparison, which has three parts.

| Rule | Detects |
|---|---|
| A member is in every record from its join epoch on. | A branch that kept a replaced member, after any number of epochs. This was the first fix. |
| A record lists the proposal times of its last 32 epochs, and a successor must list that of the known record. | Any branch that is less than 32 epochs ahead. The map also checks records that arrive from peers. |
| A node that has refused etcd returns to it only for records that list its own. | Any branch, for such a node |

The times serve as tokens, and also [order the branches](fork-after-a-restart.md).

**Cost.** Shard records have format version 4 and up to 273 more bytes, also in messages and saved files. With over about 40,000
shards, a reply with all records can exceed the frame limit, and the node must read etcd instead. A node that refused etcd, and
cannot read it while the current data advances a shard by 32 epochs, needs a restart.

**Longer forks in a rebuild.** A branch that was 32 epochs ahead, and had replaced all members, passed the rebuild. But a shard leaves its
holders only through a recovery, whose request tells one of them the later record, or through a reset. `require_handovers` therefore refuses
a record without such a reset if the last incarnations of all holders of an earlier record saved no later one. Refusing every unproved
successor was rejected: it would refuse each old saved file.

A model tester found that this refused a cluster that had never forked. A start that registers but does not join saves the records that it
loaded, and after a rollback of its directory they are older than those of the incarnation that handed the shard over. Such a file now proves
nothing (`DistantSuccessorIsMergedAfterAnUnjoinedStartFromARolledBackFile`).

**Still open.** Such a branch passes the rebuild if a holder of each changed shard has no current file from a start that joined, and passes a running node that read no
etcd meanwhile. The same records result if that holder, or any other member, handed the shard over while the others were cut off. Only a list
of all ancestors could tell the two apart.

**Tests.** `ShardForkScenario`. `LongForkIsNotMergedAfterACrash` is expected to fail.
