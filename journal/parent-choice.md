# Which parent a child gets

Three measurements had the same cause: a child took any parent with few children, and kept it.

## Weak parents

On [500 machines](thousand-machines.md), two idle children served 51% and 61% of their reads, because their parent had lost 58% of its CPU time. A weak
parent now tells its children, which move once another node admits them. A dismissal would not do: it stops the child's writes, and the others can be full.

## Hot writes

On 16 simulated nodes with the calm trace, 200 children took the p50 of a hot write from 52 to 108 ms. The trace alone explains that. These are medians of
the invalidation round, calculated from random rows of it, in ms:

| Storage nodes; children | 16; 64 | 16; 200 | 144; 356 |
|---|---|---|---|
| No children | 22 | 27 | 48 |
| Floor: the owner asks every machine directly | 45 | 67 | 78 |
| Through all parents | 67 | 95 | 115 |
| Without the slowest 15% as parents | 61 | 85 | 98 |
| Without the slowest 30%, as far as the others have room | 57 | 81 | 89 |

So half or more of the increase is the slowest of more machines, which any design with a lease on each must await. The rest is the parent's own delay, which
counts twice. A node whose round trip exceeds the median by a fifth and 1 ms now takes children last:

| `coblob_simulator load --calm --nodes 16`, 15 s; p50 / p99 in ms | Any parent | Slow parents last |
|---|---|---|
| 64 children | 100 / 179 | 87 / 151 |
| The same from slot 1,000 | 97 / 169 | 86 / 154 |
| 200 children | 105 / 182 | 96 / 183 |
| The same from slot 1,000 | 159 / 294 | 158 / 291 |

The first attempt gained nothing. Refusals for the child count made a burst of children accept slow parents, and the simulator started them before any
round trip was measured, each in the failure domain of one storage node.

Two ways to gain more cost cached reads, which come first, and were not built. A child that moves whenever a parent is merely slow misses each key once. A
shorter lease would end the wait for a late child sooner, but stops that child's reads.

## The first read

Among 50 children that start together on four cores, the search for a parent took up to 0.96 s of 1.41 s, and TLS handshakes were the largest consumer of CPU time.
The seed always refused, and about every second candidate did, each after a handshake. That machine's OpenSSL configuration prefers P-384, whose key exchange
takes 25 times as long as X25519. The daemon still follows the system's configuration.

Heartbeats now carry the child count, so a seed knows the median and admits the child itself unless it has three more. In two alternating pairs of runs, the
slowest first read went from 0.99 and 0.90 s to 0.78 and 0.77 s. The rest is the start of 50 processes, one handshake, and the renewal of the parent's quorum lease.
The seeds of a large cluster are soon above the median, so a child there still needs about two handshakes.
