# Confirmation rounds

**Problem.** A record takes effect only once a majority holds it. The design let the periodic lease reports carry the positions, which
takes two or three cycles of 94 ms for each entry, and a failover has two entries in a row. The timing tests allow N + 250 ms.

All numbers are simulated, one run each. "Effect" is the time from a proposer's adoption of its entry until it knows of the effect.

## Options

| Option | Result |
|---|---|
| Periodic reports only | Not measured. It remains as the fallback. |
| Early lease cycles | Not built. A root chooses leaders and judges nodes by its last three cycles, and a starting node is in no tree, so a restart of all nodes would need a second mechanism anyway. |
| Separate rounds along the trees, by all three roots at once | Effect 44 ms at p50 on 100 busy hosts, with 116,000 messages in 10 s beside 67,000 of the lease trees. One crash of 400 nodes: 14,700 messages, and 15 ms. |
| **One root at a time, and one round at a time** | Busy hosts: 62 ms and 50,000 messages. One crash of 400 nodes: 4,900 messages, and 8 ms. |
| Below 32 nodes, the proposer collects by itself | It saves one round trip, but small tests then ran other code than large clusters. Removed. |
| 128 KiB of entries in a round instead of 32 KiB | Worse. The loss of 133 of 400 nodes caused 5,000 entries, and 828 MB instead of 633 MB. Lease messages and heartbeats show new positions first, so nodes request the entries and then get them again. |

## Cost

| One host crashes | Effect at p50 / max |
|---|---|
| 12 nodes, round trips under 1 ms | 0.9 / 9 ms |
| 400 nodes, the same | 6 / 11 ms |
| 12 nodes, `machine_delays.xz` | 23 / 74 ms |
| 100 nodes, the same | 43 / 84 ms |

The loss of 133 of 400 nodes took 7 ms at p50 and 41 ms at most, for 4,816 entries. On 400 busy hosts the effect took 72 ms at p50 and
214 ms at p99, and the rounds and requests for entries were 11% of all messages. A refused connection used to wait for the next tick of up to
31 ms; it now starts the failover at once, which is more than two rounds cost on a fast network.

## Failures

- When seven of ten nodes drained at once, one of them collected. The others dropped its messages as soon as its own stop had taken effect, so they never
  learned of the later stops, and had no majority for ever. Notices of an effect are now accepted from ended nodes. If all of them are lost, the
  remaining nodes still need `--force`.
- A request that named its receiver as a child made that node its own parent. Found by reading.
