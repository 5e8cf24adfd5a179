# The last node of a rack refused puts in a half-empty cluster

Found by a model tester.

**Symptom.** One of six nodes in three racks was removed at 48% of the capacity. The other node of its rack took all shards and
was 96% full. In the simulator, 416 of the next 500 puts failed with `out_of_memory`.

**Cause.** The balancer separates failure domains without knowing the memory, and nothing took shards from a node that then filled up.

**An attempt that was undone.** A node with more than the mean count of replicas and less than a 16th of its memory free moved
its backups away, one at a time, while the cluster was under 75% full. No put failed. But up to a third of the shards then had two replicas in
one rack, although there were enough racks. That trades the promise of distinct failure domains for puts that fail with a clear status and
lose nothing. A larger margin alone would only postpone the refusals, and an earlier one left shards in two racks although they
[fitted](drain-fills-single-nodes.md).

**[Changed later](placement-table.md):** the third domain now yields to memory, and the second does not. With three racks, both cannot hold. The manual's sizing now says that the smallest domain limits the capacity.

**Fixed: the status.** `coblob status` showed a third of all free memory: 1,704 kB in the simulator, of which 222 kB could be written. It now
shows what fits until the first node is full. While a new node is still receiving shards, the figure is too low.

The first attempt used the node with the fewest free bytes. A model tester showed 82 MiB reported where 34 MiB fitted, in an empty cluster with
racks of 3, 3 and 1 nodes. The node that fills first has the fewest free bytes *per replica*, so the health reports now carry that minimum. This
adds one integer to the reports and verdicts of wire version 5.

**Tests.** `ReportedCapacityFitsOnTheLastNodeOfAFailureDomain` fails with the original formula, and
`ReportedCapacityOfAnEmptyClusterCountsTheReplicasOfEachNode` with the first attempt. `LastNodeOfAFailureDomainDoesNotLimitTheCapacity` is
expected to fail.
