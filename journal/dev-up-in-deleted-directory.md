# `dev up` failed after the directory of a running cluster was deleted

**Found by** a model tester. A test had avoided the race by pausing the old daemons.

**Cause.** Those daemons restore their sockets and lock files, and without `cluster.json` no command could stop them.

**Fix.** `up` kills the processes whose output is a deleted log of that directory. Matching command lines instead would
also kill a cluster whose directory was only moved.

**Test.** `test_up_replaces_the_cluster_of_a_deleted_directory`.
