# Leases across failure domains

**Problem.** Roots and guardians followed a hash of the node ID. One rack could hold all three roots, or three guardians of a healthy node. Its own nodes had
guardians in it too, so their lapses could not be proved.

| One of three domains pauses, crashes or is cut off; 18 and 39 simulated nodes, 18 runs | Longest write stall | Time without a cache lease, summed over the healthy nodes |
|---|---|---|
| By hash | 4.5 to 6.0 s | 4.6 to 20.7 s |
| By domain | 0.75 to 0.81 s | 0 |

With 15 real processes, five healthy nodes had 98 reads without a lease during a pause of 6 s, and now have none. We did not measure the four roles
separately.

| Role | Choice | Rejected |
|---|---|---|
| Roots | The first node of each domain by hash, then the second, and so on | |
| Guardians | The nearest nodes in the old hash cycle, outside the node's domain and at most two in one | The order of the roots as the cycle: one join would shift the guardians of a whole domain. All four outside with two domains: the loss of one would end every node lease of the other. |
| Group leaders | Each tree takes whole domains of a group, that of its root first | |
| Relays | Distinct domains, among nodes that are at most a quarter slower | |

With one domain, or one for each node, the roots, leaders and relays are as before. Guardians no longer always guard each other, so a node has more
heartbeat peers in a cluster with few domains.

**Two bugs.** The nodes of a paused domain become unresponsive one after another. A node replaced its first silent guardian by another of that domain, had three that
might testify, and lost its node lease for 2 s. Three of five runs on real processes with busy cores showed it, but no simulated one, because those paused all nodes at one instant.
Former guardians now count towards the limit of two. After the loss of 133 of 400 busy hosts, 1,621 of 109,460 samples of the others lacked a node lease, and now 3 do; the
recovery mode was also removed between these two runs.

A node that restarted at once left the roster, and with it its domain. Owners then asked the wrong guardians, and a write waited for 3.3 s.

**What remains.** An owner asks about at most 64 silent sharers. After the loss of 133 of 400 nodes, cached reads stayed hits, but writes waited for at least 4 s. On
the busy hosts they waited for 6.3 s. Proofs that the roots collect once and announce would remove the limit of 64.
