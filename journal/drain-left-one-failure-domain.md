# With mixed persistence, a drain put all replicas into one failure domain

**Found by** the simulator, after [placement began to count disks](placement-ignored-disks.md).

**Cause.** A drain, and the replacement of a joiner without persistence, excluded the nodes without a disk before the rule for failure domains saw them. If only those offered a second domain, the third replica joined the first.

**Fix.** The nodes of the first domain are then no spares either. `Safe to stop` says no, the draining node saves its replicas, and the repair takes the node without persistence.
The shard stays under-replicated, with its history, until a node with a disk is in another domain or the stopped one is declared destroyed. That is the state in which no spare has a disk at all.

Calling that shard fully replicated was not built, because it would give up a disk copy without a message.

**Test.** `DrainKeepsASecondFailureDomainThatOnlyANodeWithoutPersistenceOffers`.
