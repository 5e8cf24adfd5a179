# The fewest packets of the reference load

**Question.** With [aggregators and longer write intervals](fewer-packets.md), which messages, packets and bytes does a node still send, and which of them does the load need?

## What a node sends

One simulated run of 400 nodes. The last column counts the data packets of a weak node in both directions.

| Per node and second | Needed messages | Sent | Data packets | MB | Weak node |
|---|---|---|---|---|---|
| Narrow invalidations and answers | 1,740: 750 refills and 119 deletes | 1,820 | 1,628 | 10.2 | 212 |
| Write requests and replies | 988 | 1,066 | 941 | 5.1 | 412 |
| Appends and replies | 1,976 | 2,016 | 652 | 10.2 | 261 |
| Hot rounds and resends | 1,500 refills; chains merge the answers | 2,545 | 547 | 7.2 | 467 |
| Misses | 238 | 444 | 427 | 2.7 | 626 |
| Heartbeats | | 278 | 278 | 0.1 | 424 |
| Second hops through aggregators | 0 | 379 | 190 | 2.1 | 102 |
| Leases, records and probes | | 204 | 196 | 0.4 | 383 |
| Total | | 8,752 | 4,859 | 38.0 | 2,887 |

So the messages of writes are within 8% of what the protocol needs, and each value crosses each link once. A create sends no invalidation, and the commit of a delete travels with later appends.
The first two rows and the misses go to random peers: about 7 per second on each connection, which can share no packet. With TCP, such an exchange costs at least 2.7 packets if the reply
is prompt, because Linux delays an acknowledgement for only 40 ms.

On 80 machines, the variation within each machine gives the marginal cost of the tunnel: 0.08 cores per 10,000 packets per second (0.15 with over 25% of stolen time), and 0.08 per 100 MB/s received.
A machine that lost half of its CPU time still received 20 MB/s of refills and 15 MB/s of appends, and its control thread ran for two thirds of the remaining time.
A profile of that thread with long batches is flat: 32% in the kernel, 11% in encryption, and no function of the daemon above 1.3%.

On 400 machines, [fewer hedges on weak nodes](weak-node-hedging.md) gained. [Delayed acknowledgements](delayed-acknowledgements.md) and [write bursts](write-bursts.md) did not, and were reverted.

## Not kept or not built

| Option | Result |
|---|---|
| Route all narrow messages over a grid of two hops | Computed: 38 connections with an interval of 10 ms need about 4,000 packets, against 3,700 without it, and 15 MB/s more. Three hops need 2,400, and add 80 ms to a write. |
| Only the small answers, through 20 hubs | Computed: 14% fewer packets, but 50 ms more per write, and 3,900 more packets on each hub. Each request still needs its own acknowledgement. |
| A chain through the three sharers | Computed: 8 packets instead of 8.2, for two more hops. |
| Datagrams | Computed: 35-40% fewer packets, which is the only large saving left. It needs an MTU above the value size, as on these machines. With 1,500 bytes the values stay on TCP, and nothing is saved. It also needs its own encryption, retransmission and port. |
| No refill of a rarely read copy | Computed: the least read key of `curves` has six reads per write, and that of `positions` over two. Nearly each omitted refill would become a miss. |
| No value for a reader that is also a member | Computed: 2 in 400 readers are. |
| No value in a repeated answer of a backup | Computed: at most 1 MB/s, and no packet. |
| CUBIC or Reno on the control connections | On 10 daemons with recorded delays, under 0.2% of 29,000 samples of a connection had unsent bytes, with BBR or Reno. |
| No link probe for a weak sharer before its round is resent | Simulated, 64 nodes, one run: 54 instead of 65 probe packets among the 1,770 of a weak node. |

## What stands in the way

These figures are from the run on 400 machines, in samples of 4 s.

- **A saturated control thread.** Workers spent 0.13% of their time without a lease. 96% of that was on machines whose stolen share and control thread together exceeded 85% of a core.
  The two machines that served only 68% and 84% at a mean of 38% and 33% of stolen time lost those reads in episodes of 40-70%. The changes did not reduce this wait.
- **Probes of a weak node.** With all changes, a machine with over 40% of stolen time makes 1,300 socket writes per second. About 150 are link and data probes or their answers, and 215 are heartbeats.
  Without a lease it sends 430 probes per second, because all nodes await it. They probably also open urgent connections: one daemon gained 300 connections in 10 s, and used up to 1.4 cores meanwhile.
  Probing a weak node later or less often is the next thing to try. It would delay the detour around a broken link, and only machines can show its gain.
- **The one read that timed out** was in that episode. The node was slow and had lost its copy of a large value. Revalidation took about 10 s, its inbound traffic was 10-40 MB/s, and the pulls ended 3 s after the
  timeout. The recording does not show what the pull waited for.
