# Read leases

## Problem

Every hot write waits for all 400 sharers, and a late node kept its leases by lengthening its node lease. On the recording of a calm
day, 99% of the simulated hot writes over 1 s waited for a sharer. A paused sharer stalled writes for 0.95 s on real processes. Each
owner asked the sharer's grantors for its own proof, 4,800 messages for each silent node, so those queries had budgets and were
suppressed in an overload, and writes then waited for 4 to 6 s. After any lapse, the node revalidated its whole cache.

## Designs

| Design | Verdict |
|---|---|
| A fixed node lease of 300 ms | Simulated earlier. No gain: a late node's requests keep arriving, so its lapse is never provable. It also moved shards 1,153 times. |
| Each owner revokes the lease through the grantors | Simulated earlier with 750 ms: p99 from 1,668 to 599 ms. Not built on. It costs the same 4,800 messages, and needs a limit that tells a late owner from a late sharer. |
| Grantors as mailboxes for the missed keys | Not built. Each of four grantors would get the late node's whole invalidation traffic, from 400 connections. |
| Numbered sessions, so that a proof needs no date | Not built. A request in a tree is one bit, so an owner cannot tell which session it grants to. |
| **Grantors refuse a late node, and the trees carry the proof** | Built. A grantor measures the holder's round trip in every heartbeat, so no owner has to decide. An announcement is already a dated question to all nodes, so the proof costs no message and has no limit on the number of nodes. |

A revocation remains for a sharer whose heartbeats pass while its invalidations do not. It only asks the sharer to stop renewing, so
it adds no safety rule. That wait fell from 6 s to 2.5 s.

## The duration

The share of time without a read lease, computed from 60 s of the recorded delays of 400 machines with four grantors each:

| Lease | Busy hosts: nodes that are not late | All nodes | Gaps per second | Calm day: all nodes |
|---|---|---|---|---|
| 300 ms, fixed | 0.154% | 1.95% | 32 | 0.016% |
| Plus one round trip, up to 450 ms | 0.012% | 0.88% | 10 | 0.003% |
| Plus two, up to 600 ms | 0.001% | 0.46% | 4 | 0 |
| The node lease | 0 | 0.02% | 0.02 | 0 |

A fixed lease has 32 gaps per second, and after each the node would need new grants from all owners, which takes three or four cycles. So the
lease follows the holder's round trip a little, and a gap that no grantor has attested restarts nothing. The limit grows with the
grantor's typical round trip; without that, a network with 600 ms on every link would have no cached reads.

The first limit was 400 ms plus eight typical round trips. 350 ms plus six made no difference beyond the noise below. We chose it
because writes then stop waiting for a node that stays 300 ms late on a quiet network.

## Results

`coblob_simulator load --nodes 128 --seconds 20`, one run each. The calm day starts at slot 2100, just before its machine that is 1 s late.

| | Hot write p50 / p90 / p99, ms | Reads served | Waiting for cached keys: not late; all |
|---|---|---|---|
| Calm day, before | 122 / 1,394 / 2,872 | 98.25% | 0%; 0.33% |
| With read leases alone, first limit | 112 / 512 / 1,337 | 98.28% | 0%; 0.25% |
| With the final limit, and other changes | 115 / 559 / 1,153 | 98.26% | 0%; 0.27% |
| Busy hosts, before | 1,027 / 2,154 / 4,970 | 76.7% | 0.29%; 2.11% |
| With read leases alone, first limit | 1,117 / 2,588 / 3,958 | 77.4% | 0.26%; 1.99% |
| With the final limit, and other changes | 990 / 1,966 / 4,207 | 78.1% | 0.19%; 2.09% |

With 400 nodes, capacity scores and directory transfers, one short run each. The floor is a round trip to all nodes:

| | Hot write p50 / p99, ms | Its floor | Reads served; floor | Waiting for cached keys: not late; all |
|---|---|---|---|---|
| Calm day, 12 s around its episode from slot 2200 | 199 / 906 | 331 / 947 | 98.1%; 98.8% | 0%; 0.16% |
| Busy hosts, 14 s | 970 / 4,081 | 528 / 1,246 | 77.6%; 86.0% | 0.31%; 2.30% |

Both miss the goals for the p99, 0.5 and 2.5 s. On the busy hosts, even the writes with a few sharers have a p99 of 2.9 s.

Seven real daemons, on a machine with a load of 50 on 32 cores:

| | Before | After |
|---|---|---|
| A paused sharer, 8 times | 0.95 s | 248-311 ms |
| A paused backup; a paused owner, 3 times each | 0.95 s | 770-835 ms; 836-995 ms |
| 100 writes after a restart of all nodes is ready, twice | 6 s | 141 and 361 ms |

A paused failure domain of 70 of 210 simulated nodes stalled writes for 979 ms, and no cached read on the others waited. Over 64 silent
nodes used to get no proofs.

## What remains in the tail

We followed one machine through its episode in steps of 250 ms, with 64 nodes:

| Its round trip | Hot write p50 | Why |
|---|---|---|
| Up to 330 ms | 130-340 ms | It keeps its lease, and writes wait for it. |
| Rising past that | 360-505 ms, at most 620 | Its last grant runs out, and the proof takes one or two cycles. |
| 580-860 ms | 40-95 ms | It is not awaited. |

Single writes took up to 3.2 s until its handovers had ended, so they probably had it as a member. A lower limit would shorten the first two rows, but by the table above it costs
cached reads on busy hosts, which come first.

## The restart

A new owner without a list of sharers waited for P + L, because it could not know the incarnations that had been replaced before it joined.

| Option | Verdict |
|---|---|
| Save the list with the replicas, and record in etcd which incarnations stopped cleanly | Not built. It changes two stored formats, and does not cover a crash. |
| Publish no deadline more than 0.5 s ahead | Built. A running daemon renews it every 62 ms anyway, and the workers of any ended daemon then stop within 0.5 s. The new owner asks the running nodes. |

## A late first lease

One seed failed with `healthy_lease_expired`: a node started, two backups of an owner were isolated 0.2 and 0.6 s later, and the node had no lease
from that owner after 1 s. The first guess was that the listing rule requires this. The trace showed that both backups had answered a heartbeat
with the new list 110 ms before the first fault. That heartbeat had left in the same batch as the listing, so its send time was equal to the
listing time and did not count. The next one was answered an interval late. Now a heartbeat of the same instant counts, unless an earlier one of
that instant lacked the sharer. A backup that is already silent at the listing still delays the first lease until it is replaced.

## Wrong guesses and rejected simplifications

| Guess | Finding |
|---|---|
| An owner can simply grant again once a sharer has no missed round. | On paper: under continuous writes, a sharer that is slower than the others always has one. Writes must wait for it first. |
| A settled round can stay in its key's list until the sharer answers. | On paper: a dead sharer would keep 4 s of rounds, and each answer visits all of them. Only the newest is kept, apart from the open ones. |
| The answer to an eviction covers a missed round, because the sharer drops its copy. | A subscriber may have no copy yet. A delayed push then created an untracked one, which stayed readable after a delete. A review found that, and so did seed 20384. Such an entry is no longer evicted; an eviction could not free it without that sharer anyway. |
| The revocation makes urgent invalidations needless. | A stuck data connection would stall writes for 2.5 s instead of about 1 s, or an earlier revocation would stop all reads of the sharer instead of one key's. They stay. |
| The revocation's condition can also replace the two that suppress urgent invalidations. | With half of 20 links saturated, workers then waited 48 s for dropped copies instead of 0. Reverted in "Suppress urgent invalidations during a queue again". |
| The node lease need not grow any more. | A late member would lose its shards at every spike. It still grows, but no write waits for it as a sharer. |
| One model can cover the grantors and the owner. | It had not finished after 100 s. Two models have 712,000 and 163,000 states. |

That remains a known issue (`SilentBackupDelaysTheFirstLeaseOfANewNode`). The silent backup can take over, and must then await the new node.
A model considered these designs, and built none:

| Design | Why not |
|---|---|
| A successor also awaits the nodes that registered after its list | A node that fails before it has grantors has no provable lapse. Writes would wait for P + L, to save a new node under a second of fetches. |
| The owner lists a node when it registers | The same, and a backup that is silent by then still delays the lease. |
| The owner omits the confirmation of a backup whose read lease has lapsed, and that backup discards its list | Delayed heartbeats and a lapse during the barrier both need new safety rules, and read leases lapse often on busy machines. |
| The waiting node stores an entry once it has grantors, and a successor awaits the nodes with such an entry after its list | This appears safe and keeps the proof, but needs a new kind of entry and etcd. |
