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
