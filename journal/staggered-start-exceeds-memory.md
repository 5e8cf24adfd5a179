# The first nodes of a staggered start exceeded their memory

Found by a model tester on 0.3.0.

**Symptom.** Three of ten nodes started first after a stop at 75% of the capacity. Their replicas grew to 634 MiB, with a
limit of 316 MiB.

**Cause.** A node that takes over from its saved file has no active replica yet, so it asked spares for 0 bytes, which
they always accept. An incomplete joiner that took over understated the size too. A spare also did not count the replicas
that it had loaded.

**Fix.** Without a complete replica, the request has the largest size that the node knows: of its retired replicas, or
from its own reservation. A spare counts its retired replicas. They do not count when it rejoins one of their shards,
because they are freed only once the shard has three copies, so full nodes would otherwise wait for each other forever.

**Cost.** Shards for which the first nodes have no memory stay read-only until more nodes have started.

**Test.** `SpareScenario.FirstNodesOfAStaggeredStartStayWithinTheirLimit`.
