# Default read consistency

## Problem

While a write is unacknowledged, one node can have the new value and another the old. P2 and P3 allow that; linearizability
does not. Preventing it means holding readers between the invalidation and a second message that says the version is
settled.

## Options

The message-only probe measured the mean time that readers would be held per write: 2.4-3.8 ms with 400 processes on one
machine, and 40 ms on 400 machines. At 5 writes/s per hot blob, that is 1-2% and 20% of the time, so the goal of 99% of
reads within 1 µs would be out of reach. One paused node would hold every hot blob on every node for a whole lease.

So the default read does not wait, and `linearizable` is an option of each read.

For that option, a "settled" broadcast would double the messages of every hot write, also when nobody needs it. Instead the
first linearizable read of each version on a node asks the owner, and the reply marks the mirror entry as settled. The
owner answers such a fetch twice, at once and when settled, so that default reads waiting on the same fetch are not held.
