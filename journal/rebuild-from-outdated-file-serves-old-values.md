# A rebuild of etcd made an outdated saved file current

**Found by** a model tester. Release 0.3.0 has the bug.

**Symptom.** One of four nodes stayed off after a full stop. The others overwrote all blobs and crashed, and etcd lost its
data. After a rebuild from the only file, 75 of 100 reads returned old values. With etcd intact, all were `data_lost`.

**Cause.** The restore took the records of that file as current, although every node that could know later ones was declared.

**Fix.** If at least three nodes are declared, and each file's node recorded its drain in etcd, the restore makes three
declared nodes the members of each shard that has a holder without a file, and moves the known members to its history.
These shards are then lost, and `coblob accept-data-loss` salvages the saved replicas.

**Failed attempt.** The first rule also lost the shards whose replicas were all in the files. The simulator found that.

**Cost.** That also happens if the declared nodes never ran again, because no file can tell.

**Still open.** A file that was saved in an earlier outage of etcd looks like one from after the loss. Nor do the files name
nodes that joined or returned from a drain later, or show that all holders of a shard were later declared destroyed and
its loss accepted. Treating every rebuild with three declared nodes as a total loss would
close only the first case, and would fail all shards of a large cluster whose files are current.

**Tests.** `test_rebuild_from_an_outdated_file_reports_the_loss` and `test_rebuild_keeps_shards_whose_replicas_are_all_saved`
in `tests/operations/test_etcd_history.py`, and the expected failure in `tests/known_issues/test_rebuild_from_outdated_file.py`.
