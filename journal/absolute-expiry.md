# An import gives each put an absolute expiry

**Problem.** A time to live started when the owner ordered the put, so a put that waited made its blob expire late. 0.4.0
[wrote such blobs a second time](delayed-import-lengthens-time-to-live.md), which failed if the import was interrupted and
doubled its duration on a slow link. Archives of 0.2.0 [expired early](old-archive-expired-early.md).

| Option | Result |
|---|---|
| Correct afterwards (0.4.0) | An import that is killed after a wait of 3 s leaves its blobs 3 s late. |
| Subtract the wait at the writer's daemon and in the owner's queue | Not built. It misses the time in the socket of a paused owner, which is the tested case. |
| The owner asks for a fresh time to live before it orders the put | Not built. It costs a round trip for each blob, and never ends on a link that is slower than the tolerance. |
| **The put carries a wall-clock expiry** | Chosen. The correction and its 100 lines are gone. |

The owner uses the lower of its own clock and the median of its peers' clocks, and never lengthens the time to live. One
wrong clock therefore delays an expiry by at most the wait, and ends none early. The log still has a relative time.

**A trap.** After a pause, the owner reads old heartbeats, by which its peers' clocks seem to be behind by the whole pause.
`WallClock` therefore keeps each peer's highest offset, for a minute of that peer's clock.

**Archives of 0.2.0** are recognized by their time in whole seconds. Nothing in them bounds when a blob was listed, so their
times to live count from the import. That revives expired blobs for one more time to live, and the import says so. Deleting
a live blob is the worse error.
