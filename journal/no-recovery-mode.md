# Deleting the recovery mode

A node was *recovering* for 3 s after most nodes were silent, a revalidation was late, or its handshakes were late after five silent nodes.
It then declared no node slow, asked no backup, retried only after 1 s and tripled its suspicion timeouts ([recovery-traffic.md](recovery-traffic.md)).
On [400 busy machines](busy-hosts.md) that held 95% of the time, so the mode prevented its own end.

A first prototype, with 128 nodes and a fixed share of late handshakes, gave these figures. Differences under 8 points among the low rows are noise.

| Change | Reads served | Failed writes | Hot write p50 / p99, s |
|---|---|---|---|
| None | 31% | 0.21% | 1.8 / 6.1 |
| No recovery mode | 82% | 0.05% | 1.6 / 5.2 |
| Verdicts during a recovery; backup reads; both | 59%; 55%; 82% | 0.05%; 0.32%; 0.06% | 1.7 / 5.5 with both |
| A cache lease of 16 s | 48% | 0.35% | 1.9 / 7.4 |
| No owners on the latest 12%, chosen in hindsight; chosen from the first 15 s | 74%; 37% | 0.06%; 0.16% | 1.8 / 5.8 |
| No recovery mode, and each miss asks all replicas; also with subscriptions | 84%; 99% | 0.07%; 0.05% | 1.6 / 5.3 |
| Floor: a round trip to the fastest replica; to the owner | 86%; 39% | | |

## What replaces it

Without the mode, `OverloadRecoveryTest.ChangesNoRecord` (64 nodes after a packet overload) and `CascadeOfTakeoversEnds` (100 nodes after a pause)
failed. The busiest node's 2,000 packets per second went to repeated fetches (up to 2,100 messages), heartbeats (up to 1,400), and probes and detours
(up to 1,600). Limits that always apply now cut those. Each figure is the count of record changes, for seeds 0 and 1; the first test allows none.

| Variant | After the overload | After the pause |
|---|---|---|
| The mode stays, but allows verdicts and backup reads | 0, 208 | 217, 236 |
| No mode, and a window of 32 owners for all revalidations | 281 | Fails, with 86% of the reads |
| Also fewer heartbeats to late peers, and fetches repeated after 1 s | **0, 0** | 238, 123 |
| That without the window | 0, 220 | 223, 123 |
| That without fewer heartbeats | 6, 12 | 328 and fails, 121 |
| That with fetches repeated after 0.5 s; after 125 ms | 94, 0; 10, 115 | 235, 123; 111, 119 |

The third row also sent a backup's reminder to its owner only twice a second. Without that it had 0, 0 and 110, 121, so we dropped it.

A fetch's early timeouts still cause link probes, so that a cut link gets its detour as soon as before. With that, and without the reactions
to widespread silence, the first test failed again:

| Variant | Seeds that pass |
|---|---|
| No reaction to widespread silence, except that guardians stay | 0 of 3 |
| Also a suspicion timeout that grows with the round trip, and a median round trip that falls slowly in the verdicts | 3 of 4 |
| That with probes repeated four times as slowly | 3 of 4 |
| That with 8 probes per second instead of 32 (chosen) | 4 of 4 |
| The chosen one, but silent guardians are replaced at once | 0 of 4 |

Three switches for clusters of 32 or more are gone too. Every sharer that is no member now waits for the term notice, every revalidation
is repeated after 0.5 s, and every new owner gets 3 s before a verdict.

## Results

`coblob_simulator load` with 400 nodes, one run each. The new protocol also has the quorum, which the old one lacks.

| | Old | New | Floor |
|---|---|---|---|
| Busy hosts, 60 s: reads served | 46.4% | **78.7%** | 87.4% |
| Worker time waiting for cached keys: all nodes; 49 late ones; the others | 13.9%; 18.9%; 13.2% | 3.7%; 26.6%; 0.44% | |
| Failed writes | 0.69% | 0.061% | |
| Hot write, p50 / p99 | 2.0 / 9.4 s | 1.3 / 9.0 s | 0.9 / 5.0 s |
| Record changes | 3,374 | **14,510** | |
| With `--subscribe`, the first 20 s: reads served; failed writes | Not run | 81.9%; 0.24% | |
| `--calm --start-slot 2100 --warmup-seconds 5`, 20 s: reads served | 98.4% | 98.3% | 99.0% |
| Its hot write, p50 / p99 | 181 / 2,430 ms | 179 / 2,204 ms | 196 / 946 ms |

The floor of a write waits for every node, so a write that stops awaiting a late one can be faster. With subscriptions, the nodes that were not late waited 15% of their time
for cached keys, mostly in the last 10 s. One sample showed a shard whose three members were all weak; we did not trace it further. We measured the replacements one by one
only in the overload tests above, not on the traces.

**Asking more replicas gained nothing** once messages cost CPU time. With 128 nodes and 40 s, against a floor of 86.8%:

| A miss asks | Reads served | Record changes |
|---|---|---|
| One backup after twice the median round trip, or at once if the owner was late (kept); two models | 82.4%; 82.1% | 2,010; 2,110 |
| Both backups at once, always, and awaits the owner for 4 s; first model | 80.0% | 2,833 |
| Both backups when the first would be asked, and awaits the owner for 4 s; second model | 80.3% | 2,149 |

## What remains

- A backup's answer creates no copy, so every read of a new key takes a round trip until its late owner answers. A backup could name its readers
  in its next `AppendReply`, which every commit needs. [Measured, but not built](fastest-replica.md).
- A successor is chosen without regard to its speed, and gets four or eight shards at once. It is often declared slow in turn, so records keep changing.
  In model 4, two weak members passed shards back and forth, and the fetches of all nodes then kept them saturated.
- [One budget of connections](connection-budget.md) has since replaced the modes of late handshakes.
- After a mass cut, a node finds its detours at 8 per second instead of 32, beyond the first 16. We did not measure that.
