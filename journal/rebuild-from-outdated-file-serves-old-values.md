# A rebuild of etcd made an outdated saved file current

**Found by** a model tester. Release 0.3.0 has the bug.

**Symptom.** One of four nodes stayed off after a full stop. The others overwrote all blobs and crashed, and etcd lost its
data. After a rebuild from the only file, 75 of 100 reads returned old values. With etcd intact, all were `data_lost`.

**Cause.** The restore took the records of that file as current, although every node that could know later ones was declared.

**Rule.** A commit needs three nodes, and a node with a current file knows each membership that it committed in. A commit
that no file knows therefore needs three nodes without a current file, and a takeover by one that held the shard. So a shard
is lost if three nodes count as crashed and one of its holders has no current file. The restore gives it three crashed
members and moves the known ones to its history, and `coblob accept-data-loss` salvages the saved replicas.

| Variant | Why it was missed | What counts now |
|---|---|---|
| The file was saved in an earlier outage of etcd | A stop without etcd was taken as a stop after the loss. | Every declared node, however the files were saved |
| A node returned from a drain | The files knew it as drained. | Its name in `--destroyed`, or its last start |
| A node joined later | `--destroyed` refused its name. | The same |
| Nodes restarted from their files, wrote, and crashed before they removed them | Every node had a file. | Their last starts |

`--export-records` now also exports the last start from `last-record.bin`, with or without a saved file. A start that no file
knows counts as a crash, and the file that it left behind is not current. Unused IDs stand for such starts in a lost shard.
The ID of the drained incarnation would not do, because a recovery takes it as proof that the members committed nothing.

**No file can prove that it is the last.** Take any files and three declared nodes. In one run, those nodes crashed before the
save. In another, they were cut off from the saving nodes, got etcd back after the save, wrote, and then crashed. The files are
the same, even if their nodes saw an empty etcd, because its data can be put back.

**Cost.** So a rebuild after three crashes also loses the shards of those nodes if they wrote nothing later. The salvage
then keeps every write, under new versions. Fewer crashes, and shards whose holders all have files, are unaffected.
`last-record.bin` costs a sync of the directory.

**Failed attempts.** The first rule also lost the shards whose replicas were all in the files; the simulator found that. The
second exempted all shards if one node had stopped without etcd. Counting each drained node without evidence was rejected:
one crash in a cluster that once removed two nodes would report a loss.

**Files of declared nodes.** After a false declaration and an accepted loss, those files looked current. Each node now rewrites
`last-record.bin` when it learns of a declaration, and the rebuild counts no file of a declared incarnation as current.
`test_crashed_nodes_know_that_the_saved_nodes_were_declared` tests that.

**No fix is possible** if the operator omits a node that no file knows, or that was declared, and no `last-record.bin` has that fact,
because those disks are gone or were full. Only the lost etcd and the crashed nodes knew it, so the input
equals that of `test_rebuild_keeps_shards_whose_replicas_are_all_saved`, which must keep its shards. Losing all shards whenever three nodes are declared
would fail a whole cluster because of three nodes that died long ago.

**Tests.** `tests/operations/test_outdated_files.py`, two tests in `test_etcd_history.py`, and the simulator's episode
`restore_outdated_file`. Its operator no longer declares drained hosts, so they no longer excuse a loss. The expected failure in
`tests/known_issues/test_rebuild_from_outdated_file.py` shows the rest.
