# Unavailable shards blocked the repair of others

Found by a model tester on 0.3.0.

**Symptom.** With three of seven nodes paused, a third or more of the shards that had a running replica were still
under-replicated after a minute.

**Cause.** Joiners had taken over shards whose sources were all silent. Those transfers kept the node's four backfill slots.

**Fix.** A transfer that has tried every responsive source without getting a page takes no slot until it gets one.

**Cost.** More than four transfers can run when the sources return. They share the rate limit.

**Test.** `SpareScenario.ShardsWithoutASourceDoNotBlockTheRepairOfOthers`.
