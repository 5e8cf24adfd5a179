# One budget of connections

## Problem

Three node-wide modes protected a starting cluster from its own handshakes ([connection-storm.md](connection-storm.md)). The transport asked the failure
detector how many nodes were silent, and the detector asked the transport whether handshakes were late. On [400 busy machines](busy-hosts.md) they were
late in 48% of the node-seconds, so those nodes sent no probe and proved no lapse. Nothing limited the data connections: the worst owner had 22,130 TCP timeouts.

A probe on real TCP, at 82% of a packet limit, showed why that matters. A stall of 500 ms lasted 1 s with 64 connections, 4 s with 400 and 8 s with 2,000,
because each retransmits by itself. With at most 128 awaiting an answer, it lasted 2 s at every size.

## Design

[docs/network.md](../docs/network.md#connections) has the rules. These simpler ones were rejected by calculation, and not built:

| Rule | Why not |
|---|---|
| At most 128 connections with unacknowledged bytes | With delayed acknowledgements, about 220 of 400 have some under the normal load. |
| Count only the overdue ones | A dead third of 400 nodes takes all slots. So one acknowledgement frees all earlier slots, and a slot expires. |
| Ask the kernel about each connection | A system call for each write. A full budget samples eight. |
| One pool for handshakes and writes | Reconnections to dead peers would block writes. |
| Connect to every peer before `/ready` | 1,000 daemons on one machine would need a million sockets, so peers at the same IP address are omitted. |

## Results

Simulated, one run each. 256 nodes got 200 packets per second for 2 s, and then 4,000:

| Limit on writes | Reads served in seconds 5, 6 and 7 | Record changes in 9 s |
|---|---|---|
| None | 16%, 73%, 100% | 521 |
| 128 (kept) | 3%, 49%, 97% | 105 |

So the limit does not shorten that recovery, but it prevents four fifths of the failovers. The simulator sends no acknowledgement packets, and
a connection repeats only one packet at a time, so it understates what the probe measured. The limit has not run on real links with over 128 peers.

100 nodes whose handshakes take 3 s build 457 tree links without the mode, against the bound of 600. We had expected the roots to need it.

**Silent grantors.** The mode of *widespread silence* kept a silent grantor for 4 N. Seeds of `OverloadRecoveryTest.ChangesNoRecord` that pass:

| A silent grantor stays | Seeds | Otherwise |
|---|---|---|
| In that mode | 3 of 3 | |
| Always | 3 of 3 | Not tested. A node would lack a spare grantor for 3 s after each crash. |
| For 16 round trips | 0 of 1 | Round trips are not measured while nothing answers. |
| While three are silent, or two former ones remain | 3 of 3 | Four scenarios fail, in which one node loses three grantors. |
| While two former ones remain | 3 of 4 | Three of them fail. |
| In proportion to the silent share of the nodes (kept) | 1 of 1 | |

**Forwarding.** On 400 machines each node forwarded 97 messages per second without any broken link. We found two causes by reading the code. A direct
probe often needs a handshake, so a forwarded one beat it. And the frames in flight when one end stopped forwarding made the other end start again. With
both fixed, 128 simulated busy nodes forward 7 messages per second each. We have no simulated figure from before, and no new one from machines. A cut link
gets its forwarder 125 ms later, and up to 375 ms later if it is cut in one direction.

## Node-wide modes that remain

The goal was three, none of which depends on the cluster's size. Nine remained, until [later work](hot-write-tail.md#modes):

| Mode | Effect |
|---|---|
| Rate-limited (intended) | Paces writes, merges rounds, and stops direct rounds and data probes |
| In a minority (intended) | Accepts no two-member record, and presumes no node dead |
| Own node lease lapsed (intended) | Suspects no member that has been silent since before that |
| Queue on its own link | No direct rounds or urgent invalidations; the ages of appends do not count |
| Many sharers awaited | No urgent invalidations |
| Most lease reports late | A root keeps its leaders for 1.5 s |
| Idle | Half the timer ticks |
| Under 32 nodes (size) | The lease trees have one level |
| 32 nodes or more (size) | A failover chooses its spares in four batches |

The recovery mode, three modes of late handshakes, widespread silence and the modes of the slow-node verdicts are gone. Liveness is one
`PeerState`. A peer also has a capacity level and a route, which are independent of it and have no transition table.
