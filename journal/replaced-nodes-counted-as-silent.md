# Replaced machines counted as silent forever

**Found by** a model tester. After as many machines had failed and been replaced under new names as were still running, the
next failure stalled writes for 6 s. In a cluster of three, the two remaining nodes refused all reads.

**Cause.** A node that never stops cleanly stays in the roster. The failure detector compared the responsive nodes with the
whole roster, so the survivors took themselves for the minority of a partition, or for overloaded. The lease trees made the
same comparison, and gave dead nodes their turn to become a root.

**Fix.** These counts use `FailureDetector::get_expected_nodes`. It omits a node that is a member of no shard, and that this
node has either never heard or seen silent for 4 N while half of the others answered. Omitting every silent non-member
would be simpler, but in a cluster with few shards a real partition would then look like a majority on both sides. Only
liveness depends on these counts.

**Tests.** `ReplacedNodeScenario`. A first version replaced 12 of 5 hosts and passed without the fix, probably because none
of the survivors had ever heard half of the roster, which a recovery requires. With 6 it fails without the fix.
