# Two restarts hid a guardian of a crashed node

**Found by** the simulator, in seed 201947. Two of nine nodes crashed with their hosts and restarted within 0.5 s. Writes on healthy
nodes waited for 7.5 s, although three guardians of each could testify.

**Cause.** A lapse query goes to the three nearest responsive nodes on each side of the silent node. Both new incarnations came to lie
between a crashed node and one of its three remaining guardians. That guardian had answered the first query, while its grant was still
valid, and was never asked again. The owner and then its successors waited for the cache lease instead.

**Fix.** A query also goes to each responsive node that has answered an earlier one. The conditions of a proof are unchanged.

**Limit.** Nodes that start before the first query can still hide a guardian. The wait is then P + L, as with a third failure.

**Test.** `JoinersDoNotHideTheGuardiansOfACrashedSharer`, which failed without the fix.
