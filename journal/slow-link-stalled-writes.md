# One link at 5 Mbit/s stalled the writes of healthy nodes

**Found by** a model tester. Small writes of healthy nodes took up to 10 s and some failed. Stalls of seconds continued after the
slow node's shards had moved.

**Cause.** Full queues of 200 ms in both directions looked like a long path, whose backlog the roots tolerate for 3 s, although
they knew that the link was saturated. After the verdict the node got no refills, so it had no backlog, so that part of the verdict
expired after 8 s and the refills built the backlog again.

**Fix.** The round trip of a saturated link explains no wait, and its backlog verdict lasts while the node stays late. In the simulator,
the longest small write of eight seeds fell from 2.2-5.9 s to 1.4-1.9 s.

**Cost.** A node with both a long path and a saturated link loses its shards sooner.

**Tests.** `LinkAtFiveMegabitsDelaysWritesOnlyOnce`. `NodeWithTooLittleBandwidthHandsOverItsShards` now runs nine seeds.

## The real link still stalled writes

On real processes with 66% idle CPU time, small writes still took 9.9 s, and over 1.8 s in every later second. The simulator lets an
urgent frame wait only in the queue. Real TCP loses such frames on a full link: the roots measured round trips of 0.6 to 5 s on the
connections of the heartbeats. So even an invalidation without a value took seconds. An owner excluded the node after P, its lease ran
out after L more, the round ended, the exclusion ended with it, and the next write began the same wait.

**First attempt.** Withhold the leases while the link counts as saturated. Writes took 0.1 s for five seconds, and then stalled
again: that sign compares heartbeats with appends, and a node without shards gets no appends.

**Fix.** The verdict of a root also names the slow nodes whose link has been saturated since they became slow and whose round
trip exceeds 750 ms, and no owner grants them a cache lease. That lasts
until the round trip has been shorter for L/2, and four times as long after each relapse. The first exclusion is shorter than a lease,
so a node that recovers at once loses no hit. Withholding a lease is always safe: an owner stops waiting only when its grants have expired.

**Second attempt.** The rule first applied to any slow node, and was renewed only with its verdict. A model tester found that a node
that is only late then lost its hits, which guarantees.md promises, and that another node's crash lifted the exclusion for 5 s. Requiring
a backlog instead of a saturated link did not help, because a node that is 1 s late gets that verdict too. An exclusion also continued at
any round trip above 375 ms, so a node that was 700 ms late and wrongly judged saturated lost its leases for good (4 of 13 runs).

## The sign of saturation was wrong in both directions

**Found by** a model tester, and by logging each report at a root of real daemons. The exclusion needed heartbeats that overtake appends.

- A node without shards gets no appends. After a restart of that node or of the roots, writes took 1.6 to 2.8 s again. The same
  happened without a restart if the node lost its shards to failovers before two peers had seen the sign.
- After a step of the round trip to 700 ms, TCP's window lags, so heartbeats overtake appends without any bandwidth limit. That node
  lost its leases for 6 s, or for good.
- The round trip of the full link varied between 0.45 and 2.7 s, and stayed below 750 ms for up to 1.4 s of the 2 s that end an exclusion.

**Rejected.** The spread of the round trips among the peers: on the full link, all often measured the same to within 1 ms. The node's own
rate limit: it cannot drain what its peers send, and a step of the delay starts a drain too. The count of retransmissions: the step
caused four on each connection.

**Fix.** The kernel knows the difference. After the step, the receiver reported each retransmitted segment as a duplicate (D-SACK);
on the full link it did not report about 1-2% of all segments. `LossDetector` counts a retransmission as a loss once later bytes are acknowledged
without such a report. A node is excluded if two peers have lost a packet on the connection of its heartbeats within 4 s, while its round trip exceeds
750 ms. The exclusion continues down to 375 ms. The same sign counts as a saturated link for the backlog verdict. On ten real nodes, four peers
reported losses about 3 s after the limit began, and none in any of 645 reports about the node that was 700 ms late.

**The first seconds.** With only that, three of four runs on 16 nodes still had a write of 4.7 to 8.1 s that ended 9 s after the limit began.
Two causes were found. The owners repeated each urgent invalidation several times a second, on the connection in which the term notices of the
handovers waited, so those took P + L. An excluded node now gets each one once. In the one run of four that still failed, the link delivered
nothing for 4 s, so the losses were confirmed 6 s after its start. The node lease had lapsed by then, and a delayed request had obtained new leases.
A node with a backlog is therefore also excluded for L after a proved lapse, while it is that late. Five runs then ended their last long
write 6 to 9 s after the limit began; it took 6.2 to 8.2 s. That first stall remains: the verdict needs 2 to 3 s, and the leases L or P + L more.

On 400 simulated nodes with the recorded delays from slots 700, 2200 and 3800, one run each, the longest stall was 1.4, 3.3 and 4.4 s, against
2.0, 2.8 and 4.4 s for 0.3.0. The record changes were 0, 81 and 82 against 0, 79 and 82, and no write failed.

**Cost.** An excluded node fetches every read from the owner, also of blobs that nobody writes. A node that is only late keeps its copies, so
writes still wait for its round trip. A slow node that is over 750 ms late and loses packets for another reason is excluded too, and so can be
one whose kernel has `net.ipv4.tcp_dsack` disabled.

**Tests.** `WritesStopWaitingForAFullLinkThatIsLaterThanANodeLease`, `WritesStopWaitingForAFullLinkOfANodeWithoutShards`,
`SlowNodeThatIsOnlyLateKeepsItsCacheLeases`, `ExcludesOnlyAVeryLateNodeThatLosesPackets`, `ExcludesABackloggedNodeOnlyShortlyAfterALapse`,
`ExcludedNodeGetsEachUrgentInvalidationOnce`, `LossDetectorTest` and `ReportsALostPacketOfAnUrgentFrame`.
