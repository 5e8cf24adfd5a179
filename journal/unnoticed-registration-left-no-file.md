# A node that had not learned of its registration stopped without a saved file

**Found by** the simulator, in seed 18026 of 30,000. The first record of a new cluster's first node was stored, but the reply was lost.
The others created the cluster with it as a member, and two members crashed. The node then stopped cleanly. The shard, which had never
accepted a write, reported `data_lost` until an operator accepted that.

**Cause.** Until a node record has a token, any newer record fails the guard of a registration, including the node's own. The node
recognized its own record by comparing the bytes. After a drain or stop the retry has another state, so it concluded that it had never
registered, and wrote neither its stop to etcd nor a saved file. A recovery cannot tell that from a third crash.

**Fix.** A node recognizes its record by the token, as it does after a swap that passes the guard.

**Test.** `InitialMemberStopsBeforeItLearnsOfItsRegistration`, which failed without the fix.
