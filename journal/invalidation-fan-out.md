# Invalidation fan-out

One hot write must reach 400 copies. The message-only probe, before any product code, gave p50 / p99 of 17 / 24-26 ms for
direct sends and 1.8-2.3 / 3.6-6.6 ms for a 20 x 20 grid on one machine, and 137 / 326 against 22 / 106 ms on 400 machines.

Each row below is one 8 s run of `storm_local.toml` on a 32-vCPU guest. [storm-tuning.md](storm-tuning.md) has the later work.

| First version (probe: 2.5-3.3 / 5.1-7.8) | p50 / p99, ms | Messages per node and second |
|---|---|---|
| Direct | 39.3 / 78.6 | 757 |
| Grid, every node relays | 21.5 / 57.2 | 756 |
| Two levels of relays; three | 27.5 / 73.4; 21.0 / 49.3 | 756 |
| Grid, one relay per row; four | 12.3 / 29.9; 12.2 / 34.1 | 760 |

Deeper trees gave nothing, so the default is the grid. The next runs changed three things together: the daemons share one
session (with one each, scheduler autogroups cancelled their nice value), heartbeat peers fell from six to four, and
overload back-off was added. Their separate gains were not measured.

| Second version (probe: 2.8 / 5.6-6.1) | p50 / p99, ms | Messages | Daemon cores per node |
|---|---|---|---|
| One relay per row, no chains | 5.3 / 13.5 | 728 | 0.0417 |
| Chains of 4 | 5.2 / 14.9 | 523 | 0.0406 |
| Chains of 10; of 19 | 5.1 / 12.6; 6.5 / 13.9 | 479; 464 | 0.0393; 0.0389 |
| Chains of 4, every node relays | 4.7 / 13.4 | 523 | 0.0396 |
| Chains of 4, no raised priority; `SCHED_FIFO` | 4.5 / 10.1; 4.1 / 10.6 | 522 | 0.0381; 0.0439 |
| Chains of 4, 1,500 writes/s | 12.6 / 27.5 | 2,075 | 0.0673 |
| Chains of 4, timers only on ticks | 4.8 / 14.7 | 522 | 0.0393 |
| The same with link-time optimization; and a huge-page heap (neither kept) | 4.5 / 11.4; 4.8 / 12.1 | 523 | 0.0382; 0.0388 |

Wrong guess: that 28% fewer messages would save about as much CPU. Chains save 3% and no latency, because every sharer
still wakes once per write, and a wake-up with cold caches costs about 90 µs, spread evenly over the code. They are kept for
networks where each packet is expensive, but that benefit was not measured by itself, and they add three hops.
