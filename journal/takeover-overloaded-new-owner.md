# One pause under a packet limit stopped reads on healthy nodes

**Found by** a model tester. On 112 nodes with 1,700 packets per second each, a pause of one node made the others serve 58-88%
of their reads. `CascadeOfTakeoversEnds` passed only with some seeds, and its own seed had seconds in which no read was served.

**Cause.** Two backups took the paused node's shards. Their queues made answers late, and each reaction to a late answer added to
those queues. After about ten seconds the roots declared them slow, and their successors had the same overload.

| Traffic at the new owner, whose limit was 2,000 packets per second | Messages per second | Fix |
|---|---|---|
| Revalidations that it had to refuse, or that were repeated | 1,000 | A sharer waits for the term notice, and repeats later. |
| Link probes, forwarded frames and their answers | 1,100 | A late answer on the direct link shows that the link works. Only silence for another such round trip causes the next probe. |
| Lapse queries about its own peers, whose heartbeats were in its queue | 500 | With a queue on its own link, a node asks about no responsive node. |

With seeds 0 to 8, every second now serves about 98% or more of the reads, no node is declared slow, and reads are normal after at most 8 s.
The longest write still takes 4 to 6 s. Of the seeds 11 to 17, which we had not used before, seed 11 still has a chain of slow
verdicts, and serves 97-98% after 17 s.

**Attempts that were dropped.**

| Attempt | Result |
|---|---|
| Fewer revalidations alone | Worse, because fewer runs entered the recovery that suspends verdicts. |
| No forwarder for 1 s after a direct answer | The probes alone kept the owner above its limit. |
| No probe at all for eight late round trips | On the recorded delays of 400 machines, the longest write took 2.3 s instead of 1.1 s. |
| No verdict for 3 s after a node gains a shard | Kept. No effect on seeds 0 to 8, but it ends a chain of verdicts with seed 11. `NewOwnerOfALargeClusterGetsTimeForTheRevalidations` tests it. |
| No balancing during a recovery | The balancer's handovers are what relieves the new owner. |
| Half the heartbeats to late peers | Reads were normal about 3 s sooner. It was not needed, and heartbeats also feed the congestion controller. |

**Cost.** If a link breaks within 4 s after it returned a probe late, forwarding can start about 1 s later. In a cluster of 32 or more, a
lost revalidation is repeated after 0.5 s instead of 0.125 s.

**Tests.** `CascadeOfTakeoversEnds` and `CascadeOfTakeoversEndsWithOtherSeeds`. They now also check for violations, and require 95% of the
reads from the start of the pause.
