# A starting cluster opened ever more connections

[One budget of connections](connection-budget.md) has replaced the fix below.

Found by a model tester: 400 nodes with TLS on 16 cores were not ready after 63 s, with 683 sockets per node and no idle CPU time.
Plain TCP needs 76 sockets per node.

**Causes.** We logged the first message on each connection and the CPU time of each thread. The idle nodes take 8 of the cores, and a
handshake takes about 4.5 ms on each side. Late handshakes made nodes look silent, and each reaction to silence opened connections:

| Reaction | New peers per node, of 80 to 100 |
|---|---|
| Each owner asks six guardians about each silent sharer. | 60-85 |
| A link probe goes through a random forwarder. | 44 |
| `LossHandler` probes each silent holder, which at the start is nearly every node. | 27-44 |
| Roots try other leaders, and more nodes become roots. | 10 |
| A handshake times out after 5 s and starts again. | 10-50 handshakes |

There were also two priority inversions. The control threads, which waited for the handshakes, left them 2 to 3 cores. They left the etcd
of `coblob dev` a tenth of a core, so its requests timed out, and 33 nodes never joined.

**Fix.** `HandshakeMonitor` detects late handshakes, in either direction, with three peers whose kernels answer. While half of the
nodes answer, a handshake counts only once it has succeeded, because its peer may be paused. Until 2 s after the last late one,
roots keep their leaders, and at most six nodes become roots. If five nodes have been silent since the first late one, the node also sends no
link probes or lapse queries, counts as recovering, and opens one *optional* connection at a time instead of eight. For as long again as that state lasted, from 3 to 15 s, an owner asks
about silent sharers only while a write waits. A handshake may take 30 s while the peer's kernel answers.
The handshake threads and the local etcd have the nice value of the control threads.

**Result.** In one run beside other loads, the 400 nodes were ready after 28 s, with 71 sockets per node.

**Failed attempts,** with 400 nodes on 16 cores:

- No queries or forwarders during widespread silence: the silence varies around that threshold, and 16 silent nodes already have all
  others as guardians.
- Counting only completed handshakes: too few complete.
- Only the window of optional connections: 108 sockets per node, and not ready after 63 s. Three paused peers also passed for an
  overload, which delayed their own failover.
- Ending the state at the first prompt handshake, or after a fixed 5 s: the few nodes that left it sent their queries, whose handshakes
  sustained the overload until about 59 s.
- Not counting any silent peer once half of the nodes were responsive: the queries began too early.
- Counting every silent peer during widespread silence: a model tester paused 12 of 48 nodes, and the failover took 6 s.
- Counting unfinished handshakes with responsive peers: a paused peer stays responsive for 500 ms, which delayed writes to 1.5 s, and
  three paths that dropped large packets stopped a node's proofs for good. The same tester found both.
- Everything but the priority of the handshake threads: false failovers opened more connections, and the nodes were not ready after 65 s.
- Stopping the queries for any late handshakes: one crash then stalled writes for 6 s instead of 0.8 s, as a developer showed in the simulator.
  The queries about four nodes need at most 24 connections. The silent nodes are counted over the whole overload, because their number
  varies, and at a start they are nearly all nodes.

**Cost.** While a node's handshakes are late after five silent nodes, it proves no lapse and detours around no link, so a failure
delays its writes by up to P + L. A peer that accepts TCP and stays silent holds a socket for 30 s instead of 5 s.

**Tests.** `OverloadTest`, `HandshakeMonitorTest`, `ConnectionStormTest`, `SilentNodeTest`, `CrashAfterLateHandshakes`, `CrashDuringLateHandshakes`,
`CutLinkDuringLateHandshakes`, the expected failure `LateHandshakesAfterManySilentNodesDelayAFailover`, `OnlyMessagesAboutLatePeersAreOptional`, and
`test_handshake_threads_and_local_etcd_have_the_priority_of_the_control_thread`.
Nothing was run on separate machines, so it is unknown whether this caused the collapses of 1,000 nodes.
