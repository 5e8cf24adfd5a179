# Delayed acknowledgements

**Problem.** A third of a machine's packets are bare TCP acknowledgements. Linux ends its delayed mode whenever an acknowledgement times out, and then acknowledges
each request on a mostly idle connection at once, just before the reply that could have carried it.

**Attempt.** The transport queued each input, and cleared `TCP_QUICKACK` 56 ms later, during the next input of any connection. That needs no timer.
An [earlier attempt](message-cost.md#not-kept-or-not-built) had not run on machines.

| Measurement | Result |
|---|---|
| 100 loopback connections with the rates of 400 nodes | 1.69 to 1.48 packets per write |
| 24 daemons with recorded delays, three alternating periods each | 1.54-1.56 to 1.46 packets per write. Acknowledgement timers fired three times as often. |
| 400 machines, alternating every 6 s: packets; CPU time of the tunnel; of the daemon | -6.2 ± 0.4%; -2.5 ± 0.4%; +2.0 ± 0.9% |
| The same: reads served, on all machines; on those with over 25% of stolen time | -0.06 ± 0.13 points; -0.9 ± 0.8 |
| The same: wait of a miss on the latter; hot write p99 | +5.5 ± 2.7%; +15 ± 10% |

**Reverted** ("Keep TCP's acknowledgements delayed on idle connections" has the code). The wrong guess was that all packets cost the same. Probably an immediate acknowledgement is cheap,
because the tunnel has just delivered its request and is still running, while a delayed one wakes both ends again. The weak machines, which matter, saved only 2.7 ± 2.6% of their packets.
