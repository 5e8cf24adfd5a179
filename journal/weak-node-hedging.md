# Fewer hedged misses on weak nodes

**Problem.** A miss [also asks a backup](fastest-replica.md) if that has answered faster than the owner. The samples of a weak node mostly show its own jitter, so it asked for 30% of its
misses at once, and again for the later reads of each key. With aggregators, those requests and their values were an eighth of its packets.

**Decision.** A weak node asks another node at once only if the owner is silent or not at the full level. It still asks after the timeout.

`coblob_simulator load`, 128 nodes with 2% of the writes, 10 s, one run each. Its delays did not follow the traffic, so it shows only what a variant costs.

| Variant | Backup requests per fetch: other nodes; weak ones | Workers wait for new keys | Reads served |
|---|---|---|---|
| Before | 1.06; 1.10 | 32.7% | 91.7% |
| A: no repeated request while the owner's reply is expected sooner | 0.92; 1.00 | 32.5% | 91.9% |
| A, and the kept rule | 0.90; 0.41 | 32.1% | 91.9% |
| A, and that rule on all nodes | 0.53; 0.48 | 33.8% | 91.9% |
| A, the kept rule, and at once if a tenth faster | 1.14; 0.54 | 32.5% | 91.7% |
| A, the kept rule, and a backup's answer also serves later reads (unsafe: an upper bound) | 0.50; 0.27 | 28.9% | 92.1% |
| The same, at once if a tenth faster | 0.69; 0.34 | 28.0% | 92.5% |

A saves under 1% of the packets, and was dropped. The last two rows would gain 0.2 to 0.6 points, and need [a new lease](fastest-replica.md#why-reuse-is-not-built).

| The kept rule alone, on 400 machines, alternating every 6 s | Effect |
|---|---|
| Backup requests per second, on machines with over 40% of stolen time | 78 to 23 |
| Over 25% of stolen time: packets; wait of a miss; reads served | -4.3 ± 2.7%; -10 ± 3%; +3.2 ± 1.0 points |
| All machines: reads served | +0.38 ± 0.14 points |

The gain is probably overstated. The same regression credits the rule with 2% of the CPU time of all daemons, although it changes nothing on healthy ones.
`FetchHedgerTest.WeakNodeAsksAnotherNodeAtOnceOnlyIfTheOwnerIsStrainedOrSilent` tests it.
