# A late node had no node lease for 11 s after three guardians crashed

**Fixed.** Found by the simulator, in one of 100,000 seeds (43581 at 2c9c0b6). It has not been shown on real processes.

**Symptom.** `no_progress`: a linearizable read waited 10 s for an owner after all faults had ended, while every node reported full
replication. No answer was wrong.

**Cause.** The owner had been 592 ms late, so it had requested the longest node lease, 5 N. Three of its guardians then crashed, and
restarted without a saved file, which does not prove that the old incarnations have stopped. A former guardian counted as a
witness for four lease durations, here 15 s. So the node had no node lease for 11 s after the grants expired, and could serve
none of its shards. It still answered heartbeats and its new guardians kept granting, so no node replaced it.

**Fix.** A guardian stops testifying at most P + L after the duration of its grant. By then the long leases have expired, and no write
awaits a proof. P and L are cluster settings, so the guardian and the node compute the same limit. With the defaults, only leases
above 2 s are affected, and the longest interval without a lease falls from 11.25 s to 6 s. The checker is unchanged.

**Rejected.** Not counting replaced incarnations, which may still run and testify.

**Remaining cost.** For that interval the node's shards serve no reads, and the balancer can hand it a shard, as it did in this seed.
The delay of its last heartbeats adds to it: `LateNodeServesNoReadsAfterThreeGuardiansCrash`, an expected failure, measures 7.4 s for a node that was 1.2 s late.

**Test.** `LateNodeRegainsItsLeaseAfterThreeGuardiansCrash` and `LostGuardiansOfALateNodeStopTestifyingWithTheLongLeases` fail without
the fix. With the fix applied to 2c9c0b6, the seed runs identically until after the three crashes, and passes.
