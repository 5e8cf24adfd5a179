# Forked nodes kept running if etcd failed between a swap and the next read

**Found by** a model developer, who repeated `test_nodes_of_the_restored_branch_exit_after_the_partition` on busy cores.

**Symptom.** After the current data of etcd was back and the partition had ended, both branches rejected each other's handshakes, and
neither exited (1 of 32 runs). With etcd killed as soon as the owner had stored its last record, and unavailable afterwards, it was 4 of 4.

**Cause.** `BranchArbiter` learned of a shard record only when a read returned it. The current nodes knew their last record from the
swap and from the owner, and read it only after the data was back. Its age then lay outside the forked nodes' outage.

**Fix.** The arbiter learns of each record when the cluster map applies it. That case then passed 12 of 12 runs.

**Cost.** One more encoding and decoding of each new shard record.

**Test.** `ForkEndsIfEtcdFailedBetweenASwapAndTheNextRead`, which fails without the fix.
