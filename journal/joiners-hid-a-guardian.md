# Two restarts hid a guardian of a crashed node

**Found by** the simulator, in seed 201947. Two of nine nodes crashed with their hosts and restarted within 0.5 s. Writes on healthy
nodes waited for 7.5 s, although three guardians of each could testify.

**Cause.** A lapse query goes to the three nearest responsive nodes on each side of the silent node. Both new incarnations came to lie
between a crashed node and one of its three remaining guardians. That guardian had answered the first query, while its grant was still
valid, and was never asked again. The owner and then its successors waited for the cache lease instead.

**Fix.** A query also goes to each responsive node that has answered an earlier one. The conditions of a proof are unchanged.

Nodes that started before the first query could still hide a guardian. So a query also goes to the neighbors among the nodes
that had joined when the silent node was last heard. That costs up to six more queries, and only after such a start.

**Tests.** `JoinersDoNotHideTheGuardiansOfACrashedSharer` and `EarlyJoinersDoNotHideTheGuardiansOfACrashedSharer`, which each failed without their fix.
