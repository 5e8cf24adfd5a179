# The last node of a rack refused puts in a half-empty cluster

Found by a model tester.

**Symptom.** One of six nodes in three racks was removed at 48% of the capacity. The other node of its rack took all shards and
was 96% full. In the simulator, 416 of the next 500 puts failed with `out_of_memory`.

**Cause.** The balancer separates failure domains without knowing the memory, and nothing took shards from a node that then filled up.

**Fix.** A node with more than the mean count of replicas and less than a 16th of its memory free proposes to move one of its
backups, one at a time, while the cluster is under 75% full and no node drains. It never puts three replicas into one domain. A move
that adds a domain leaves a 12th free, so the shard does not return. A larger margin alone would only postpone the refusals, and an
earlier one left shards in two racks although they [fitted](drain-fills-single-nodes.md).

**Cost.** Those shards have two replicas in one rack, as they already had when the rack could not hold all shards. Puts that fill
the last 16th faster than one shard moves still fail until it has moved.

**Test.** `LastNodeOfAFailureDomainDoesNotLimitTheCapacity`.
