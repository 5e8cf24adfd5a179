# The rate limit queued the writes of busy hosts

**Question.** Why did starved writers [queue hundreds of their own writes](full-size-moves.md#stalls-and-faults), and why did 0.01% of the writes fail without a fault?

**Cause.** The [controller](congestion-control.md) took the delays of a busy host for a queue on its link. On 80 machines, three of 7,680 samples had a rate limit, and exactly those had writes in the writer's queue.
One node was held at half of its 40 MB/s for 4 s, with 1,281 waiting writes. The simulator hid this, because its values are small: with the real sizes, most queued writes were on limited nodes.

A second cause is smaller. While no peer answers in time, a node's round trip falls back to that of the idle path, so its send windows shrank when they had to grow. They now follow the mean round trip too.
On 16 simulated nodes that include the two worst machines, this cut the mean queue from 93 to 40 writes per node.

## Options

The link model of `controller_test.cpp` replayed 200 busy machines for 60 s each, on a link with ample capacity.

| Variant | Machines with a backlog over 1 s; the longest | Limited machines, mean | Queue on a saturated link, 30% stolen |
|---|---|---|---|
| Before | 27; 3.7 s | 7.3 | Not measured; 0-3 ms without stolen time |
| A short queue counts only after two drains | 10; 2.4 s | 4.6 | A link that drops packets kept 0.8-1.0 s, even without stolen time |
| Both thresholds rise by 1 s times the square of the CPU loss | 4; 1.6 s | 0.9 | 47-75 ms |
| Only the threshold of a drain | 7; 3.7 s | 1.3 | 1-3 ms |
| **Both, but that of a short queue only until the capacity is confirmed** | 4; 1.7 s | 0.9 | 1-15 ms |

Sending without the node's window while it lacks CPU time gained nothing more than the longer round trip.

**Cost.** A saturated link that drops packets after a queue of 30 ms is no longer found on a node that loses 30% of its CPU time. Its backlog of 0.8-1.0 s is then bounded only by the windows.

## On 400 machines

The rise of the thresholds alternated every 6 s for 270 s, in combination with other changes.

| 27,000 samples each | Off | On |
|---|---|---|
| With a rate limit | 95 | 28 |
| With over 100 writes in the writer's queue | 58 | 25 |
| Mean writes in the writer's queue; in the owner's | 0.73; 0.71 | 0.35; 0.44 |

**No write of 40 million failed, with either setting,** so the run does not show that this change prevents failures. The longest write still took 9.3 s. The logs have 13 small writes above 4 s: four spent
1.8 to 5.4 s in their writer's queue, and four waited for one owner in the same two seconds. The limit of the log hid the longest ones, and now admits any that waits 2 s longer than the last.

**Tests.** `DelaysOfStolenCpuTimeRarelyCauseALimit` fails without the rise. `SaturatedLinkOfANodeThatLacksCpuTimeIsLimited` fails for the third variant. The longer round trip has no test.

## The append path has little to remove

Of its 10.3 MB per node and second, about 9.7 MB are the two copies of the values. In a profile of five local daemons with TLS under the reference writes, all functions of the replica, the replicator and their messages
took 5.4% of the daemons' time, all copies of memory 1.4%, and the kernel 51%. So we built neither one encoding for both backups nor one reply per batch. About a quarter of the messages confirm
the commits of deletes, which a [salvage](../docs/failover.md#repair) needs.
