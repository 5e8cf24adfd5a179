# A node applied the records of a peer whose greeting it had rejected

**Found by** a model, by reading, and reproduced in the simulator with a scripted reply. No release has it.

**Symptom.** A current node took a node record from a forked peer, over a connection that had outlasted a partition. It then refused the
current etcd, which lacks that record.

**Cause.** `MetadataSync::handle_reply` checked the greeting in a reply only to end a fork, and ignored the fault. `apply_changes` sees only
the records above the requested revision, which need not include the contradictory one.

**Fix.** The records of such a reply are ignored. Its lost record is still verified in etcd, because the rejected peer can be the current node.

The node with the lower revision may find no fault in the greeting, which [another fix](fork-on-open-connections.md) covers.

**Test.** `RecordsOfARejectedPeerAreIgnored`.
