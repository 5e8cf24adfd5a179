# A drain filled single nodes, and writes failed

Found by two model testers on 0.3.0.

**Symptom.** A rolling restart at 60% of the capacity failed writes with `out_of_memory`. Some nodes were at 100% while others
were at 57%.

**Cause.** Owners choose spares without knowing their memory, and a spare accepted moves up to its whole budget. After an
intent, the owner could also choose another spare, while the first kept its reservation for 2 s. Copied bytes also
counted twice until the next tick reduced their reservation.

**Fix.** A move must leave half of the cluster's mean share of free memory. Each pass in which all spares refuse halves that
margin, and the fourth pass of a drain has none, so a drain still ends if the shards fit at all. After an intent, the
owner asks the same spare first, and each page reduces the reservation at once. Moves for balance keep the whole margin:
when they could lower it too, they filled the remaining node of a rack to 95%.

**A bug in the first fix.** A model tester found that this margin left 7 of 48 shards in two racks, although the last node of
the third had room for all. For a move that adds a failure domain, the margin is now at most half of what each node of that
domain would have free with its share of all shards. A domain that cannot hold them all keeps the whole margin
(`LastNodeOfAFailureDomainTakesAllShardsIfTheyFit`).

The margin also kept the balancer from making room for the drain of one of six nodes at 80%, which ended with a saved file.
While a node drains, the other moves for balance now leave only a quarter of it. On real processes, 4 of 12 such drains
still end with a saved file, against 5 of 12 without any margin and 3 of 12 with 0.3.0.

**Cost.** A drain of a well-filled cluster asks more spares. It can put a replica into a failure domain that already has one,
until the balancer finds room in another.

**Tests.** `SpareScenario.RollingRestartLeavesMemoryForWrites` and `DrainUsesTheMemoryForWritesIfItMust`.

## A drain to 96% ended with a saved file

**Symptom.** In the simulator, 6 of 24 drains of one of six nodes at 80%.

**Cause.** Each node had less than one shard free at the end, although their sum sufficed. After the drain had given up, the
repair placed the same shard in the eighth that it may exceed the limit by, while the shard had only two replicas.

**Fix.** After half of `drain_timeout`, the owner asks for the memory of a repair. All 24 drains then finished, with the fullest
node at 98-102%. The delay lets the balancer make room first.

**Cost.** A drain that cannot finish lasts up to 5 s longer.

**Test.** `FullDrainScenario`.

## A crashed draining node kept the margin low

Its record says `draining` until it returns, so all later moves for balance left only a quarter of the margin. Only a responsive
draining node now counts (`CrashOfADrainingNodeRestoresTheWriteMargin`). A model tester suspected this.
