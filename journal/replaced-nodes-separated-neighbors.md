# Replaced nodes counted in name distances

Suspected by a model tester.

**Symptom.** After every second of 16 nodes had crashed and been replaced, the 64 shards had 57 pairs of replicas on running nodes
that were adjacent in name order.

**Cause.** The order was that of the roster, which keeps a crashed node until it returns.

**Fix.** The order omits the nodes that the failure detector counts as replaced. Nodes can disagree on those for a few seconds, which
only affects their choice of a spare.

**Cost.** The balancer can move shards after a crash, and again when the node returns.

**Test.** `ReplacedNodesDoNotSeparateNeighbors`.
