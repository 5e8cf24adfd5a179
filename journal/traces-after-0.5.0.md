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
