# A node exited if its first etcd endpoint was from before a rebuild

**Found by** a model tester. The node kept its saved file, but advised another rebuild although two of three endpoints were
current. 0.3.0 does that too.

**Cause.** The allocation of a node ID compared revisions only within the history of the first endpoint that answered.

**Fix.** Once two answers differ in their history, the node asks until a majority of all endpoints has one history, or all
have answered or failed. It takes the most frequent history, and the first in a tie. The allocation requires that history,
so a retry cannot reach another one.

**Why it is safe.** The choice only precedes the admission, which still refuses an etcd that is older than the node's files or
a running node. Two majorities intersect, so nodes that find one agree, whereas the order of the endpoints can differ by node.

**Rejected.** Preferring the higher `node_counter_base`, which each rebuild raises. One member that keeps an abandoned rebuild
would then attract exactly those nodes that it answers, and the same saved files would start two clusters.

**Cost.** If endpoints differ and too many are silent, the start waits for their timeout. If most endpoints are outdated, the
node exits even if the first is current.

**Test.** `test_start_skips_an_endpoint_from_before_a_rebuild`.
