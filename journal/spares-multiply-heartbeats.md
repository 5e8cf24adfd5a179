# Replacing a member multiplies the heartbeats of its shards' owners

**Open.** Found by seed 3 of `CascadeOfTakeoversEndsWithOtherSeeds`, after unrelated changes had altered its course. Of seeds 1 to 24,
only that one serves under 99% of the reads: 98.78%, from 17 to 20 s after one pause, under a limit of 2,000 packets per second.

**Cause.** The first placement gives the shards of an owner the same two backups, and each shard chooses its own spare. After the pause, the
paused node's fellow member was declared slow. A node that had both as backups of its eight shards then had about 18 heartbeat peers,
whose heartbeats took 570 of its packets per second in each direction. It was declared slow 5 s later.

**Failed attempts.** Undoing the wait before an urgent invalidation changes nothing. Without the probes of data connections this seed
passes, but seed 16 comes close to the bound, so that only changes which seed shows it.

**Untried fix.** Prefer a spare that is already a heartbeat peer. That concentrates the repair traffic, which the present choice avoids.

**Test.** That seed keeps its workload and bound, and is expected to fail.
