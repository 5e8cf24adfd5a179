# A current node stored the shard record of a fork in the current etcd

**Found by** a model tester, on real processes, in 8 of 14 runs. It needs a fork on a restored etcd, and connections that outlast the partition.

**Symptom.** Both branches had epoch 4 of a shard. The forked owner could not reach etcd, and sent its swap through a current node. The
current etcd then had the fork's epoch 5. After a restart, the current nodes refused to start, and the forked ones served their old value.

**Cause.** The proxy compared only epochs, and guarded the swap with its own record and revision, which the current etcd has.

**Fix.** A proxy ignores a request whose base record differs from its own of the same epoch. `ClusterMap::apply_shard` already checks the
descent of a later one.

**Test.** `ProxyStoresNoSuccessorOfAnotherBranch` fails without the fix.
