# A starting cluster opened ever more connections

Found by a model tester: 400 nodes with TLS on 16 cores were not ready after 63 s, with 683 sockets per node and no idle CPU time.
Plain TCP needs 76 sockets per node.

**Cause.** We logged the first message on each connection, with 64 to 150 nodes on four cores of a busy machine. A handshake took
about 5 ms of CPU time on each side. Late handshakes made nodes look silent, and each reaction to silence opened connections:

| Reaction | New peers per node, of 80 to 100 |
|---|---|
| Each owner asks six guardians about each silent sharer. | 60-85 |
| A link probe goes through a random forwarder. | 44 |
| `LossHandler` probes each silent holder, which at the start is nearly every node. | 27-44 |
| Roots try other leaders, and more nodes become roots. | 10 |
| A handshake times out after 5 s and starts again. | 10-50 handshakes |

With neither queries nor probes, 100 nodes were ready after 15 s. With either, they were not after 22 s. 150 nodes collapsed even with plain TCP.

**Fix.** `HandshakeMonitor` detects late handshakes with three peers whose kernels answer. Probes, lapse queries and swap requests are
*optional* frames, whose new connections pass a window of eight, or of one while handshakes are late. Roots then keep their leaders, and
at most six nodes become roots. A handshake may take 30 s while the peer's kernel answers. With prompt handshakes only the window of eight
is new, and it admits the six guardians of a failed node at once.

**Result.** One run each, with other loads on the machine and so with at most 4% idle CPU time:

| Nodes on four cores | Before | After |
|---|---|---|
| 64 | Not ready after 31 s; 300 descriptors per node | Ready after 13 s; 81 descriptors |
| 80 | Not run | Not ready after 25 s; 108 descriptors, before swap requests were optional |

The tester's case, 400 nodes on 16 cores, ran once, while other builds and tests used those cores. It had 37 sockets per node after 63 s
instead of 683, but **was not ready**, with no idle CPU time. The handshake threads have a lower priority than the control threads, and
got little of it. It remains to be run on an idle machine.

**Failed attempts.** No queries or forwarders during widespread silence: the silence varies around that threshold, and 16 silent nodes
already have all others as guardians. Counting only completed handshakes as late: too few complete. We first missed the probes of `LossHandler`.

**Cost.** While a node's handshakes are late, a proof that needs new connections takes longer. A peer that accepts TCP and stays silent
holds a socket for 30 s instead of 5 s.

**Tests.** `OverloadTest`, `HandshakeMonitorTest`, `OnlyMessagesAboutLatePeersAreOptional`, `LateHandshakesCauseNoFurtherRootsOrLeaders`.
Nothing was run on separate machines, so it is unknown whether this caused the collapses of 1,000 nodes.
