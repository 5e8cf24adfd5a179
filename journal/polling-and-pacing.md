# Polling and pacing

On the test guests a wake-up costs about 50 µs, so a lone miss is four wake-ups and a lone write six. Under concurrent load,
nearly every message has its own. Polling removes wake-ups for CPU time, and pacing for latency. Figures are from idle 32-vCPU guests.

## Polling

A caller polls its socket, and a daemon its event loop, for at most 400 µs, and only while over four in five recent waits were
that short. The daemon predicts *phases*, in which a reply is due or none is, and not the time to the next event: under the
reference load, events are as frequent as for a lone caller. Its CPU time there did not change.

| Five nodes, medians of six runs; p50 / p99, µs | 512 B miss | 512 B write | Daemons' CPU time per write |
|---|---|---|---|
| No polling | 176 / 400 | 347 / 735 | 365 |
| Only the caller | 127 / 359 | 341 / 812 | 353 |
| Only the daemons | 145 / 537 | 317 / 1,117 | 570 |
| Both | 107 / 545 | 325 / 1,092 | 560 |
| Both, with `sched_yield` between polls (chosen) | **96 / 225** | **204 / 509** | 384 |

- **First failure:** a limit of 200 µs, taken from a machine with cheaper wake-ups. No write was that short, so polling never started.
- **Second failure:** polling without a yield. The scheduler evidently queues the woken daemon behind the polling one.
- A yield to a busy process costs its time slice, so one that takes over 0.8 ms stops the polling for 272 waits. This rule has a
  table test, and was not timed beside busy workers.

Bare blocking sockets take 110-210 µs for the miss and 180-260 µs for the write. What remains is the wake-up of the owner, and of the backups,
which expect nothing. The first 17 calls of a process, and of a daemon after long phases, do not poll.

## Pacing

A least interval between batches under `reference_local.toml`, one run each:

| Interval, µs | Daemon cores | Socket writes/s | Write p50 / p99, ms |
|---|---|---|---|
| 0 | 0.473 | 7,980 | 1.3 / 3.5 |
| 200 | 0.465 | 7,410 | 1.9 / 9.0 |
| 500 | 0.340 | 6,890 | 2.9 / 4.9 |
| 1,000 | 0.305 | 5,870 | 5.1 / 8.1 |
| 1,000 with TLS and the new record layer, three runs | 0.307-0.319 | 5,830-5,850 | 5.1-5.2 / 8.0-8.1 |

Four times the latency is a bad default, so the first design tied the interval to the round trip ("Poll while a reply is due, and
pace batches on long round trips", then a 16th of it and at most 1 ms). It showed a cost and no gain:

| Check | Not paced | Paced |
|---|---|---|
| 16 daemons on 14 cores under the calm trace: daemon cores | 0.335, 0.336, 0.329 | 0.341, 0.327, 0.327 |
| The same: reads served | 76, 74, 49% | 79, 72, 65% |
| Simulator, 128 nodes, 30 s, always paced by an eighth of the round trip up to 2 ms: reads served, calm; busy | 98.8; 78.8% | 98.4; 75.9% |

The emulated cluster already batches, and the simulator charges the delay but has no cost for a wake-up. So neither says what real machines
would gain, whose 68 µs per message look unbatched. So pacing became the setting `scheduling.batch_interval_microseconds`, off by default.

### On real machines

[400 machines](weak-machines-run.md) then ran with an interval of 1.5 ms in a quarter of the periods. It saved 13% of the daemons' CPU time and 10% of the packets, and served 0.34 ± 0.12 points more.
An interval of 0.5 ms saved nothing on 80 machines, and polling for 1 ms under `SCHED_FIFO` doubled the time of a miss on five.

| Stolen CPU time | Under 5% | 5-10% | 10-20% | 20-35% | Over 35% |
|---|---|---|---|---|---|
| Reads served, points | +0.03 ± 0.03 | +0.04 ± 0.07 | +0.03 ± 0.15 | +0.9 ± 0.5 | +2.9 ± 1.2 |
| Time of a miss, % | +6 ± 3 | +3 ± 3 | +1 ± 3 | -2 ± 4 | -7 ± 4 |

Healthy machines only pay. So a storage node now paces itself while it loses a fifth of its CPU time, and only if its round trip is at least two intervals, which keeps the cost for a lone caller on a fast network at zero.
The run paced all nodes together, so it does not prove that a starved machine's gain comes from its own pacing. Cache-only nodes were not measured, and do not pace themselves.
