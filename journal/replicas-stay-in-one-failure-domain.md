# Replicas stayed in one failure domain

Found by a model tester on 0.3.0.

**Symptom.** A minute after one of three racks had restarted, half of the shards still had two replicas in one rack.

**Cause.** Once the counts were even, the balancer separated only neighbors in name order.

**Fix.** It also moves a backup if the shard uses fewer failure domains than are available, whatever the counts. The initial
placement and the choice of a spare have the same priority.

**Cost.** More moves after a rack returns.

**Test.** `SpareScenario.ReplicasReturnToARestartedFailureDomain`.
