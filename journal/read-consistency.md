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

## Measurement

One run each on 32 vCPUs, with `read_consistency` set in every group. None had a violation.

| Workload | Measure | Default | Linearizable |
|---|---|---|---|
| `storm_local.toml`, 4 s, contended host | Reads within 1 µs | 99.65% | 3.1% |
| | Messages per node and second | 506 | 766 |
| | Daemon cores per node | 0.043 | 0.056 |
| `faults/pause.toml`, different guests | Reads within 1 µs on healthy nodes | 98.5% | 91.7% |
| | Messages per node and second | 8,254 | 11,898 |
| | Daemon cores per node | 0.41 | 0.56 |

The fraction counts scheduled reads, so it also falls when reads start late behind a blocked one.
