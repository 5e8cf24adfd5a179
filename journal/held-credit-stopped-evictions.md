# The held credit of a crashed owner stopped evictions

**Found by** a model tester. With four nodes, etcd down and one owner crashed, each put into an evictable prefix failed with `resource_exhausted` from 87% of
its quota on, also on healthy shards. Nothing was evicted. The bug came with [held credit](quotas-decided-on-elapsed-time.md), and was in no release.

**Cause.** Grants subtracted the held credit from the free room, but the eviction plan did not. A hold above 10% of the quota thus left no credit before the use
reached the 90% that starts an eviction. A smaller hold blocked large puts in the same way.

**Fix.** While a write waits that can fit, the plan counts the held credit as taken.

**Rejected**, by argument: counting it always. A node that hands over a shard leaves a brief hold of all its reservations, which would evict blobs that no write needs.

**Cost.** Beside a hold above 10%, evictions start only when a put waits for them.

**Tests.** `PutEvictsBlobsBesideTheCreditOfASilentOwner` and `HeldCreditCausesEvictionsOnlyForADemand` fail without the fix. The seeds have no check for it.

**Open.** A coordinator that starts while a shard has no owner adds no credit to any quota, however empty. It knows neither the use of that shard nor the credit of
its last owner, so any grant could exceed the quota. A fix needs a replicated ledger, or reports from backups together with proof that the owner's term has ended.
`EmptyPrefixAcceptsAPutWhileANewCoordinatorLacksAShard` is the expected failure.
