# `/ready` succeeded while all shards were lost

**Found by** a model tester. After a power failure of all nodes, every call gave `data_lost`.

**Cause.** Readiness counted a lost shard as leased.

**Fix.** A lost shard refuses writes, so `/ready` fails and says so.

**Cost.** One lost shard makes every node unready, and `coblob dev wait` waits, until the loss is accepted.

**Test.** `ReadinessNeedsALeaseOnEveryShardAndNoLostShard` and `test_loss_of_all_replicas_is_reported_until_it_is_accepted`.
