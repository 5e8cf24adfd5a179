# Both traces on 0.5.0 and 0.6.0

`coblob_simulator load --warmup-seconds 5 --seconds 15`, with 400 nodes and one run each. That is a quarter of the default duration, and the hot write p99 is of under 500 writes.

| Trace | Version | Reads served | Failed writes | Hot write p99 | Record changes | Nodes with a cached read that waited |
|---|---|---|---|---|---|---|
| Busy hosts | 0.5.0 | 81.19% | 0 | 2,964 ms | 3,586 | 43 |
| | 0.6.0 | 80.16% | 0 | 2,878 ms | 3,452 | 111 |
| `--calm` | 0.5.0 | 99.24% | 0 | 258 ms | 0 | 0 |
| | 0.6.0 | 99.25% | 0 | 294 ms | 0 | 0 |

On busy hosts, the nodes that were not late waited for cached keys for 0.30% of their time on 0.5.0, and 0.59% on 0.6.0. The lost reads are in
seconds 5 to 10: 77.4% instead of 80.9%. One run cannot tell whether that is noise.

## More seeds

Seconds 5 to 10 on busy hosts, with the same two programs:

| Seed | Reads served: 0.5.0 | 0.6.0 | Nodes with a cached read that waited: 0.5.0 | 0.6.0 |
|---|---|---|---|---|
| 0 | 80.9% | 77.4% | | |
| 1 | 76.7% | 81.8% | 137 | 44 |
| 2 | 79.6% | 80.5% | 30 | 36 |
| 3 | 78.3% | 63.4% | 325 | 399 |
| 4 | 77.8% | 79.0% | 129 | 393 |

The seeds differ by more than the versions, and 0.6.0 wins three of five. We found no regression, although five seeds cannot exclude that its worst case is more frequent.

We traced seed 3. The three members of eight shards become slow within two seconds. Those shards change their owner four times in 3.3 s, and each term awaits the late members, so the cache leases end.
Nearly all nodes lacked the lease of two of these shards for about 1 s. We did not trace the waits on 0.5.0, and have no fix for this.

## After the speed work

The default load is now [the full one](full-rate-simulator.md), so these figures do not compare with those above. Each is one run of 5 + 10 s on cddd7ad9, without a violation.

| Trace | Reads served; floor | Failed writes | Hot write, p50 / p99 | Record changes | Nodes with a cached read that waited |
|---|---|---|---|---|---|
| Busy hosts | 91.0%; 93.4% | 10 of 2.0 million | 722 / 2,320 ms | 1,358 | 21 |
| `--calm` | 99.4%; 99.6% | 0 | 121 / 219 ms | 0 | 0 |
