# The tail of hot writes

## Problem

With [read leases](read-leases.md), a write should wait for a late sharer for about half a second. But 400 simulated nodes on the calm day still took
167 / 1,664 ms at p50 / p99, and busy ones 1.3 / 6.3 s. We suspected late relays, late owners, the write interval and slow proofs.

We logged the last answers of each slow round, and the delays of each write's writer and members. Only 9 of about 750 writes had a writer or a member that was
150 ms late, and the others still had a p99 of 1,567 ms. They waited for a late *sharer*. We then sampled that node's leases every 50 ms:

| Time | Its round trip | Its read lease | Its lapse |
|---|---|---|---|
| 10.3 to 12.4 s | 0.7-1 s | None | Proved in each cycle |
| 12.5 to 14.0 s | 0.1-0.6 s | **None** | **Not provable.** It went through ten generations. |

One grantor's connection was retransmitting, so its grant had expired, and the node raised its generation in each heartbeat. Each new generation forced
a grant of R from all grantors, and they never agreed on one generation. So the node could not read, and all writes waited for it.

## Changes to the lease

`load --calm --start-slot 2100 --warmup-seconds 5 --seconds 20` on 64 nodes, eight of them the latest machines. The figures omit the writes of late writers and
members. Each is one run of about 700 writes, so a p99 is uncertain by 200 ms.

| Variant, with the revocation below | p90 / p99, ms |
|---|---|
| The old generations | 573 / 1,481 |
| A new generation only to leave a former grantor behind, and a forced grant only for the rest of the present lease | 431 / 1,367 |
| Also, a node declares a lapse that has lasted R (**kept**) | 284 / 956 |
| That after 100 ms | 280 / 973, and 1.3 points fewer reads |
| The kept one, and a refused node returns only at half the round trip | 267 / 904; dropped |
| The kept one, and grantors refuse by twice the one-way delay, which shows half a round trip sooner | 307 / 907; dropped |
| The return at half, and a longest grant of 250 instead of 350 ms; of 200 ms | 265 / 754; 231 / 660 |

The last row is the remaining trade-off. It would stop the cached reads of a node that is 200 ms late, and reads come first.

## Revocation instead of urgent invalidations

Urgent invalidations dropped the copies of a sharer with a backlog. They needed the cluster-wide set of backlogged nodes, and two modes that suppressed them. A revocation
took over 2 s, and its target had to hear of it over its own full link. Now the grantors refuse the lease, and two owners' reports suffice early.

`load --nodes 64 --seconds 30 --subscribe`, which overweights the two worst machines:

| A round is late after | Reads served | Waiting on the nodes that are not late | Hot write p50 / p99, ms |
|---|---|---|---|
| The old code | 95.1% | 0.33% | 1,144 / 6,039 |
| P | 94.9% | 0.14% | 740 / 2,574 |
| R and 32 round trips | 94.0% | 0.50% | 614 / 1,739 |
| R and 20 | 92.9% | 0.58% | 496 / 1,771 |
| R and 8 | 92.1% | 0.97% | 439 / 1,963 |

So the timeout is R and 64 round trips, which is about P on these machines. With that alone, one link at 5 Mbit/s stalled writes for 2.3 s instead of 1.2 s. A sharer
that has caused nearly all of an owner's delays therefore gets 8 round trips, which restored 1.3 s. On real processes with 16 nodes, the first stall was 3.8 s, and the longest
small write from 9 s later took 1.46 s instead of 2.8 s. That is one run, on a machine with a load of 50.

| Wrong guess | Finding |
|---|---|
| A node should drop its copies after 1 s without a read lease. | No gain on either trace, and on saturated links workers waited 169 s for dropped copies. Only a slow node that has held up a round loses them. |
| A revoked sharer returns once it has answered its missed rounds. | Under continuous writes it always has one. A prompt answer now suffices. |
| The read lease makes suspended leases and the growing node lease needless. | On paper: the first keep reads hits during a failover, and the second keeps a late member's shards. No write waits for either. |

## The packets of a weak node

On real machines, nodes that owned nothing still retransmitted 100-1,000 segments per second. An owner resent each round after at most 166 ms, to a node that was
merely late, and from each owner's own connection. Under 257 nodes, the first message came from each owner too. Messages on different connections cannot share a packet.

| A weak node, 200 ms late, among 40 | Invalidations per round | Their senders in 2 s |
|---|---|---|
| Before | 1.87 | 31 |
| No resend into the same queue for 375 ms, and relays for weak nodes | 1.03 | 8 |

The resend rule changed no latency beyond the noise: 431 / 2,499 ms without it and 437 / 2,306 ms with it. Neither change has run on real machines.

The interval between a key's rounds cost a hop and [saved nothing](fewer-packets.md) on the reference load. A limit of 16 open rounds replaces it, and needs no timer. The write
interval now starts at a round trip of 6 ms instead of 2 ms, above what busy cores cause and below the 10 ms of the loaded machines. We did not measure `storm_local.toml` again.

## Modes

| Mode | Replacement |
|---|---|
| Queue on its own link | The recent queueing delay shrinks the size of a direct round and the age of an append, in proportion. |
| Many sharers awaited | None; it only suppressed urgent invalidations. |
| Most lease reports late | Each group by itself keeps its leader while no tree reaches it. |
| Idle | None. It [saved](storm-tuning.md) 3-13% of the CPU time of idle daemons. |

## Results

One run each, with default settings. Only the last two rows also have the concurrent changes to the placement.

| `coblob_simulator load` | Hot write p50 / p90 / p99, ms | Reads served | Waiting for cached keys: all; not late | Failed writes |
|---|---|---|---|---|
| Busy, 128 nodes, 40 s: before | 1,268 / 3,331 / 5,814 | 84.2% | 2.7%; 0.11% | 0.13% |
| After | 771 / 1,241 / 2,458 | 84.6% | 2.8%; 0.11% | 0.08% |
| Calm as above, 128 nodes: before | 118 / 654 / 1,488 | 98.2% | 0.29%; 0 | 0 |
| After | 107 / 237 / 784 | 98.2% | 0.30%; 0 | 0 |
| Calm, 400 nodes: before | 167 / 732 / 1,664 | 98.5% | 0.11%; 0.004% | 0 |
| After | 135 / 398 / 753 | 98.5% | 0.13%; 0.011% | 0 |
| Busy, 400 nodes, 30 s: after | 841 / 1,264 / 2,107 | 83.6% | 2.3%; 0.21% | 0 |

A round trip to all 400 nodes takes 196 / 794 / 946 ms in those calm 20 s. The goal for the p99 was 500 ms.

## What remains

- **The onset of an episode.** A grantor sees a longer round trip only after it has passed, up to 450 ms. Its last grant then lasts 400 ms, and the proof takes 100-190 ms.
- **A sharer that is 250-380 ms late** keeps its lease. The model drops 8% of its packets, so one round in six takes 0.7-0.9 s.
- **A late writer or member** makes about 1% of the writes take several of its round trips.
- **A first lease behind a silent backup** still takes a failover. A successor could await every node that registered after its last list. But a node that dies
  before it has grantors would then stall writes for P + L, which is worse than one late first lease.
- **Unknown outcomes in severe congestion.** Counting the owner's refusal from the start of the write instead of its arrival reduced them from 25-49 to 11-32 of 400, with five
  seeds. The bound is 3, so we dropped that.
