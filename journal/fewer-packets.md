# Fewer packets

On [400 machines](where-the-time-goes.md) the round trip was 3 ms without load and 22 ms under the reference load, and workers waited half of their time for one.
A node made 6,700 socket writes per second. About 3,000 go to random peers: write requests, their replies, narrow invalidations, their answers and fetches. The
2,100 appends and replies and the 2,300 messages of hot rounds use a few connections, so they can share packets.

| Option | Result |
|---|---|
| A connection writes its deferrable frames at most once per half round trip, and at most 10 ms apart (kept) | On 400 machines, socket writes per message fell from 0.78 to 0.68, or 6,400 to 5,520 per second. On 36 machines, whose round trip was about 3 ms, from 0.84 to 0.80. It costs `storm_local.toml` [about 1 ms at the median](message-cost.md). |
| The same for all frames | Not built. In a small cluster every connection is busy, so each miss would wait a quarter of a round trip in each direction. |
| A key's next round waits for up to two round trips after its open previous one, and 125 µs per target (kept) | One key with 1,000 writes per second and 64 sharers needs 87 rounds instead of 535 in half a simulated second, for one more hop at the median. **It saves nothing on the reference load:** 374 rounds per node and second, against 373. |
| One round per key in flight | Not built. A write would wait for the previous round's slowest sharer and then for its own. |
| Spacing the control thread's batches; delayed acknowledgements | See [polling-and-pacing.md](polling-and-pacing.md). |

**Wrong guess.** We expected merged rounds to halve the hot messages, because we took the writes of `curves` to follow the popularity of their reads. They are uniform,
five per key and second. A [limit on open rounds](hot-write-tail.md#the-packets-of-a-weak-node) has since replaced the rule.

Both machine runs compare commits that also differ in the read lease, the capacity levels and the TLS records. Of those, only the first option changes how messages share
writes, but the fall of the round trip from 13.5 to 9.9 ms cannot be attributed to one of them. The simulator's connections are never busy, because it runs 2% of the
writes, so it shows neither the gain nor the cost of the first option.
