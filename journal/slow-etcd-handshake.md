# A slow TLS handshake kept a node from etcd

**Found by** a model developer: one repair stalled for 60 s while handshakes with etcd timed out. Its logs are lost, so this cause is only probable for that run.

**Cause.** A handshake had the timeout of its request, 2 s for a swap and 5 s for a read, and each retry started a new one. So a member that
answered requests in time was never reached if its handshakes took longer.

**Fix.** After such a timeout, `Endpoint` opens one connection in the background, with a timeout of 60 s, and adds it to the idle connections.
It carries a status request, so the failed request is never sent late. No request waits for it. A longer timeout for every handshake was
rejected, because a request would then wait that long on a path that has failed. The cost is one thread and one socket for each member that does not respond.

Four nodes reached etcd through a proxy that delayed each new connection by 6 s. The proxy dropped its connections, and one node was killed (one run each):

| | 50 puts | Connections to etcd |
|---|---|---|
| Before | `outcome_unknown` after 60 s | 705 |
| After | Done after 10.2 s | 95 |

**Test.** `ReachesAMemberWhoseHandshakeExceedsTheRequestTimeout` fails without the fix. `StalledHandshakeDelaysNeitherRequestsNorTheDestructor` guards its cost.
