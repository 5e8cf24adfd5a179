# `accept-data-loss` reported no loss while the disk logs loaded

**Found by** a model tester. After a power loss, with a load of over 2 s, `--yes` printed "No shard is lost." and exited with 0. The next read gave `data_lost`.

**Cause.** The command waited 2 s for the shards without a lease, and then took them for intact. A loading node answers no query for its log, so none was marked as lost yet.

**Fix.** It succeeds only once its node has a lease on every shard, with or without `--yes`. Otherwise it ends with `timeout` after `--timeout`.

**Test.** `test_acceptance_does_not_deny_a_loss_that_is_undecided`.
