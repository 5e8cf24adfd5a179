# Recovery traffic

The first step limited what each node sends. It was reverted once (da2d059), because it came too late for the tests, and it did not
end the overload of 400 simulated nodes. The [second step](#what-one-node-receives) limits what one node receives. [many-machines.md](many-machines.md) has their only run on machines.

1,000 nodes collapsed and stayed so without load ([many-machines.md](many-machines.md#the-collapse-of-1000-nodes)). Their network
was limited in packets, so the simulator got a `PacketLimiter`, and `limit_bandwidth` got `packet_overhead_bytes`. The simulator
counts both directions in one limit, and has no acknowledgements or handshakes. Each figure is from one run on a shared machine.

## What sustained the overload

144 simulated nodes sent 357 messages per second each. They got 200 packets per second for 3 s, and then 2,000. After 12 s
they served no read and sent 4,648 messages per second, close to the 4,300 of the real daemon.

| Messages per node and second | Normal | Before | After |
|---|---|---|---|
| Lapse queries and answers | 0 | 2,080 | 201 |
| Heartbeats | 126 | 1,180 | 263 |
| All | 357 | 4,648 | 1,258 |

We had suspected link probes and resends, which were each under a tenth. The first attempt limited queries, retries and failovers.
It left 700 to 980 heartbeats per second. Stable guardians and a budget for early heartbeats removed those.
docs/architecture.md at e274350 lists all limits. We did not measure them one by one.

## Results of the first step

Time from the end of the severe limit until 99% of the reads are served:

| Simulated nodes | Packets per second | Before | After |
|---|---|---|---|
| 64 | 4,000 | 76% after 8 s | 5 s |
| 64 | 3,000 | 0% after 8 s | 7 s |
| 144 | 4,000 | 5% after 12 s; 2,493 record changes | 8 s; 85 changes |
| 144 | 2,000 | 0% after 12 s | 0% after 12 s |
| 400 | 6,000 | 0% after 8 s; 3,935 messages per second | 0% after 9 s; 778 messages per second |

`coblob bench workloads/faults/packet_rate.toml --tls` runs 144 real daemons:

| | Before | After |
|---|---|---|
| Reads | Not recovered after 18 s | Normal after about 9 s |
| Failed writes until second 24 | 393 | 0 |
| Record changes in the measurement | 2,741 | 280 |

With half that packet rate, neither version recovered under load. After that run the new code changed 7,447 records, and
replication was incomplete for 94 s, against 2,028 records and 30 s before. The host was overloaded then, with a control batch of 3.7 s.

The restored code had broken every `limit_bandwidth` without an overhead, because `tc` rejects `stab overhead 0`.

## What one node receives

We guessed that roots or group leaders were saturated, and that the lease cycle had to lengthen. Counts for each node showed
otherwise. Roots had one burst of late reports. The nodes that stayed above the limit owned hot keys. At 400 nodes, the busiest had
11,500 messages in a second, mostly fetches, revalidations, link probes and redirections. All nodes had lost their leases, so all
asked the same owners at once. Each answer that was 125 ms late caused a retry and four packets of probes. The owner then lapsed or
was declared slow, and each of its successors exchanged five messages per shard with every node.

A node now has a recovery state; it was [deleted later](no-recovery-mode.md). All runs below had 200 packets per second for 3 s first.
The times are until 99% of the reads are served.

| Simulated nodes | Packets per second | First step | Second step |
|---|---|---|---|
| 64 | 2,000 | 0% after 18 s | 9 s |
| 144 | 2,000 | 0% after 12 s | 15, 15 and 17 s in three seeds, one with record changes |
| 400 | 6,000 | 0% after 9 s; 1,777 record changes | 4 s; no record change |
| 1,000 | 6,000 | Not run | 6 s; no record change |

The row of 64 nodes is from before the trigger by late revalidations. Single rules, at 144 nodes and 2,000 packets per second:

| Variant | Result |
|---|---|
| The state ends 4 s after the silence, and replies do not renew it | It ended before the revalidations, and the probes restarted the collapse. |
| No priority for shards with a waiting reader | 10 s in both cases, but 63% instead of 83% after 8 s. |
| Hedged reads continue | 16 s instead of 11 s. |
| Normal suspicion timeouts | 15 s instead of 11 s, with about 100 record changes. |
| A window of 8 instead of 32 revalidations | 11 and 15 s instead of 11 and 12 s. |
| Roots keep judging, and members ignore moves during the recovery | The verdicts outlasted it, and the moves then caused another collapse. |
| Direct wide rounds stay allowed | The queue raised the mean round trip, which admitted the rounds that sustained the queue. All three seeds had moves again, and two collapsed. |

With 144 real daemons (`packet_rate.toml`, one run each, on a host with a load of 150 on 32 cores), the first step did not recover,
with 1,603 record changes and 41 failed writes. The second served the offered rate from about 9 s after the severe limit, with no
record change and no failed write. Another run of nearly the same code had 263 changes and 75 failed writes. Both preceded the trigger below.

## One pause can start the collapse

At 400 nodes and 6,000 packets per second, five times the busiest node's normal rate, a pause of the hottest key's owner stopped all
reads after 4 s, and they did not return within 10 s. One backup took four shards. Its notices and the requests that it had to refuse
delayed the answers of its own backups, so it kept refusing. It was declared slow, and its successors followed.

| Change, cumulative | Reads served in seconds 3, 4 and 5 |
|---|---|
| None | 94%, 0%, 0% |
| Late requests cause probes at random | 94%, 0%, 0% |
| No repeated notice while answers arrive | 94%, 48%, 63% |
| The first notices wait until the owner can answer | 99.7%, 100%, 100% |

A backoff after a refusal in proportion to its delay gained nothing after that, and we dropped it. Without a packet limit, on the
recorded delays, the longest write stall of six seeds was 957 to 1,121 ms before and 852 to 1,140 ms after, with means of 1,045 and 1,056.

At two to three times the normal rate the cascade remained, because most nodes stay responsive and nothing started a recovery. Now a
late revalidation does. Our first version also counted prompt refusals. Seed 3795 showed that a crashed backup then triples the
suspicion timeout. Counting only one unanswered request left one of three overloads of 144 nodes collapsed. With the sum of the delays,
all three recovered, and in three runs of 100 and 144 nodes reads were normal 9 to 16 s after a pause.

At 1,000 nodes and 6,000 packets per second, the pause saturated the six guardians first: every owner asks them, and repeated the
query after 188 ms. With 562 ms their peak fell from 11,500 to 7,300 packets per second, but the takeover still came only after 2 s.
Reads then stopped, and were normal 12 s after the pause. At 12,000 packets per second, before these last changes, at least 99.9% of the reads were served throughout.

## The busiest node without faults

A root also led its own group. Without that, the busiest node has 1,120 instead of 1,385 packets per second at 400 nodes, and 1,516 instead
of 1,944 at 1,000. It is a group leader, so the figure still grows with the square root of the node count.

## Open questions

- Heartbeats (127 messages per node and second) and lease trees (64) are unchanged. We did not try longer intervals.
- Every owner asks the guardians of a silent node itself. A proof that travels through the lease trees would remove that burst.
- The first cause on the machines is not proved. With the recorded delays and a third of the writes, 400 and 1,000 nodes both sent 2,400 messages per
  second on average, but the busiest node sent 7,700 and 13,300. With the first step, which merges late lease reports, the latter sent 9,350.
- Above 256 machines, the tunnel delays the first packet to a peer after 30 s of silence, by seconds if many start at once.

## Independent review

A review of 690a6cb found no wrong answer in 39 random runs with 80 nodes, but these delays:

| Finding | Outcome |
|---|---|
| A crash of 9 of 16 hosts stalled a write for 8.9 s, against 0.73 s before. A recovery suppresses lapse queries and tripled the fallback timeout. | That timeout is now at most P + L, the bound of P7. |
| A shard whose revalidation was refused blocked the paced revalidations of its owner's other shards for over 60 s. | Fixed. |
| A crash within about 1 s after a short partition stalls writes for 1.4-1.5 s instead of 0.76 s. | Stated in P7. |
| `CascadeOfTakeoversEnds` serves only 96-98% of the reads with seeds 3, 6 and 7 of 1-8, against its bound of 99%. | [Fixed](spares-multiply-heartbeats.md). |

The review counted 31 named durations and duration settings in `src/{protocol,congestion,transport,base}`, against 55 in b7c0755. An earlier count by another method gave 37 and 74.
The goal is half. This work added none, but it added two multipliers and several rate limits. [many-machines.md](many-machines.md) has the run of 1,000 real nodes.
