# Writing to all peers in bursts

**Problem.** Among 400 nodes, most deferrable frames [share no packet](packet-floor.md). Each wakes the tunnel by itself, and is sent with cold CPU caches.

**Attempt.** Where a write interval applies, the deferrable frames of all peers left together, at most every 2 ms. Unlike [pacing](polling-and-pacing.md), that delays no miss.

| Measurement | Result |
|---|---|
| One process writes 4,500 times per second to 400 loopback connections; two runs | Its cores: 0.18 to 0.14-0.16. The reader's: 0.08-0.10 to 0.04, and 3,700 to 1,000 wake-ups per second. |
| 400 machines, alternating every 6 s: CPU time of the tunnel; of the daemon | -0.8 ± 0.4%; -1.9 ± 1.0% |
| The same: reads served, on all machines; on those with over 25% of stolen time | +0.14 ± 0.11 points; +0.5 ± 0.7 |
| The same: write p50, hot; others | +11 ± 10%; +4 ± 3% |

**Reverted** ("Write the deferrable frames of all peers in bursts" has the code). The local reader was a poor model of the tunnel, which the arriving packets wake anyway.
The rule also applies only from a round trip of 6 ms, and we did not record how many of these calmer machines had one. Pacing the whole control thread by 1.5 ms saved 14% of the daemon's CPU time in the same run.
