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

**Open.** Only a root that saw the saturation while the node still got appends excludes it. A model tester restarted the node, or all roots,
and writes took 1.6 to 2.8 s again. A fix needs a sign of saturation without appends, such as the node's own rate limit in its heartbeats
(`WritesStopWaitingForAFullLinkOfANodeWithoutShards`).

**Cost.** Such a node fetches every read from the owner, also of blobs that nobody writes. A node that is only late keeps its copies, so
writes still wait for its round trip.

**Tests.** `WritesStopWaitingForAFullLinkThatIsLaterThanANodeLease` and `SlowNodeThatIsOnlyLateKeepsItsCacheLeases`.
