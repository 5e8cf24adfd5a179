# Runs on many machines

The machines were virtual, on a tunneled network with a 3 ms round trip. The tunnel runs on each machine's own cores: on
one sampled machine it had used five times the daemon's CPU. Under load, single machines lost their links to most others
for a minute or more, and four disappeared.

All runs, in order. Unless noted: `reference.toml` on two-core machines, plain TCP, `SCHED_FIFO`, and from run 2 on every node relays.
"Long leases" are L = 3 s, P = 2 s and a 1.5 s suspicion timeout.

| Run | Setup | Result |
|---|---|---|
| 1-3 | 9 machines; tables up to 256, 32 and 8 KiB; the last two with 5 ms ticks; the last with CUBIC instead of BBR | 73%, 83% and 85% within 1 µs; write p50 51, 45 and 43 ms at 32 MiB/s per node. The congestion control was a wrong guess: round trips were 20-55 ms. |
| 4 | 400 machines, default leases, tables up to 32 KiB | Ready in 3 s. Loaded 4.4 million blobs, with 1,350 of 3,200 shards reconfigured. A weight did not arrive in 30 s, which ended the run. |
| 5 | Long leases, 1,000 tables per node | The same failure. A 500 ms stall discarded a partial transfer and failed its whole subtree. |
| 6 | Transport timeouts scaled with the suspicion timeout | Collapsed at the full rate: 3.7% within 1 µs, 1.6 million failed writes, 767 takeovers. Nothing stale, but 3 blobs were unreadable in the read-back, which counts as a violation. A sampled node later showed full replication. See [overload.md](overload.md). |
| 7 | A quarter of the writes | Ended during loading, when two machines lost their links. |
| 8 | Resumable transfers, inquiries; values other than curves up to 4 KiB, weights up to 2 MiB | Did not start: the same two machines, which were then replaced. |
| 9 | The same, full rates | 149,000 writes/s but 24.7 million reads/s, 60% within 1 µs, hot writes 0.9 / 4.6 s, 1,299 unknown outcomes, no violation. Five machines lost links. |
| 10 | A fifth of the other writes, a quarter of the blobs, 5 ms ticks | Held: see docs/performance.md. |
| 11 | The same under faults | No violation. During the 10 s partition of five machines, some shard was unavailable throughout, and the workers blocked on it. We did not find out whether all its members were among the five. |
| 12, 13 | 1,000 nodes on 395 and 394 machines | Invalid: the launch script made most nodes advertise another machine's address. Thousands of failovers made etcd time out, which led to staggering the reads after a record change. That change has no measured gain. |
| 14 | 1,000 nodes on 125 six-core machines | Held: see docs/performance.md. |
| 15 | 5 eight-core machines, 3.75 GB of primary data each (a first start had the same wrong addresses) | Loading caused 3 needless takeovers with default leases. Three copies were restored 31 s after a crash. |

The probe with the hot traffic alone gave 22 / 48 ms on the 400 machines. A probe run with all-pairs traffic at the
product's message rate, meant to show the network's limit, did not connect in time and gave no result. So the claim that
the network limits runs 6 and 9 rests on the tunnel's CPU use and its lost links, not on the probe.

## Rehearsal on 16 machines

Runs 4, 5, 7 and 8 and the probe run were lost to the tools. The probe now connects concurrently, tolerates absent hosts and
offers replicated writes. The benchmark retries loading for 300 s, continues without a machine that is lost before warm-up,
and paces its connections. Its connects were already concurrent; that SYN backoff made them slow at 400 machines is a guess.

Each figure below is one run. The machine with etcd had eight cores. Latencies are p50 / p99 in ms.

### The network

The reference load is about `grid1:1500:4600:0:0:4:330:13400`: 33 MB/s and 5,600 sends/s per node in the probe, against
34 MB/s and 6,300 socket writes/s in the product.

| Replicated writes/s per node | MB/s per node | Hot write, four cores | Hot write, two cores |
|---|---|---|---|
| 0 | 6.5 | 6 / 16 | 9 / 26 |
| 165 | 20 | 7 / 17 | |
| 330 | 33 | 8 / 26 | 16 / 37 |
| 660 | 60 | 9 / 22 | 26 / 63 |
| 1,320 | 110 | 17 / 89 | 1,100 / 3,100 |
| 2,640 | | | Saturated: 8% completed in time |

Nine other four-core machines, with more stolen CPU time, gave 13 / 48, 22 / 106, 14 / 41 and 14 / 149 at 0, 165, 330 and 500.

The tunnel is one thread, and it has two limits. Both were measured with replicated writes on four cores:

- **Bytes.** With 200 KB payloads, p99 was 44 and 37 ms at 39 and 80 MB/s, and 774 ms at 157 MB/s.
- **Packets.** With 100-byte payloads and 15 connections per machine, TCP merges messages: 330 to 9,000 writes/s per node gave
  5 / 12 to 16 / 41, at up to 35,000 packets/s. With 25 processes per machine it cannot: 4,900 to 20,000 packets/s gave 4 / 11
  to 11 / 34. In run 30 the tunnel dropped packets at 20,000-22,000 per second and 45 MB/s.

With 25 processes per machine and the reference mix per machine, the hot write took 11 / 24 alone, and 12 / 22, 13 / 24, 16 / 34,
20 / 37 and 31 / 81 at 0.5, 1, 1.5, 2 and 3 times the other writes. Most grid rows are then inside one machine.

### The product

`reference.toml` with 1,000 tables per node of at most 32 KiB and all else unchanged, for 15-20 s. With one node per machine,
`relay_min_sharers` was 8. With several, the write rates were divided by their number and the weights were smaller, so that
each machine kept about the traffic of one node. Five per machine give each machine the connection count of a 400-machine cluster.

| Run | Cores | Setup | Hot write | Result |
|---|---|---|---|---|
| 16 | 4 | Default leases | 27 / 89 | Held, 89.8% within 1 µs. Cores: workers 0.66, tunnel 0.48, daemon 0.34, idle 1.8. 9,000-10,400 packets/s. |
| 17 | 4 | Long leases | 22 / 85 | Held. |
| 18 | 4 | Default leases, 70 s: a 10 s pause, a 10 s partition of two machines, one destroyed | | Longest stall on healthy nodes 1.26 s. |
| 19 | 4 | Default leases, 15 machines, chains of 1 | 23 / 53 | Held, with 9% more messages. |
| 20 | 4 | Long leases from here on; 25 per machine, 375 nodes, chains of 1 | | Collapsed, and five machines were lost. Stopped during the read-back, so there is no verdict. |
| 21 | 4 | 25 per machine, almost no writes, 10 ms ticks | 22 / 29 | Held; 23 lease messages/s per node. |
| 22 | 4 | Default leases, six times the other writes | 5,400 / 9,900 | Overload: half of the writes and 0.25% of the reads completed. 8.4 million refusals for 0.9 million writes. All 350,663 keys were read back. |
| 23-25 | 4 | 5 per machine; chains of 4, 1 and 9 | 36 / 110, 40 / 185, 56 / 166 | Held, at 9,400, 10,800 and 9,400 packets/s. |
| 26 | 4 | 5 per machine, default leases | 52 / 258 | Held, no takeover. |
| 27 | 4 | 5 per machine, twice the other writes | 300 / 5,300 | Fell behind at 16,500 packets/s and 64 MB/s: 83% of the reads served. |
| 28 | 4 | 3 per machine, full read rates, 8 workers | 35 / 101 | Held. |
| 29 | 4 | 8 per machine, full read rates, a tenth of the writes, 4 workers, 5 ms ticks | 43 / 80 | Held, 98.0% within 1 µs. |
| 30 | 4 | Run 20 with 400 nodes and chains of 4 | 7,700 / 9,900 | Collapsed. **107 unreadable blobs.** |
| 31, 32 | 2 | Long and default leases | 104 / 197, 110 / 289 | 99% and 98% of the reads served, 0.1 cores idle. Weights took up to 4.3 and 6.9 s. |
| 33 | 2 | 14 machines, 5 ms ticks | 92 / 222 | The same. |
| 34 | 2 | Half of the other writes, 5 ms ticks | 45 / 107 | Held. |
| 35 | 2 | The same for 30 s, two machines destroyed together | | Longest stall 5.2 s, no failed write. |
| 36 | 4 | The nine other machines, half of the long leases, no relays, commit 529f9e9 | 22 / 66 | Held. |

Runs 16-35 used the daemon of commit 0be6f72. Only run 30 reported a violation.

Run 30 resembles run 6 at a twentieth of the cost. Once the tunnel dropped packets, machines lost their links, and 1,649
takeovers and 6,668 backup replacements followed. Recovery took almost five minutes after the load had ended, and the read-back
ran during it. Afterwards all shards had three copies, the four groups with fixed keys listed all their blobs, and the 50 keys
that the report names were readable. So the failure is one of availability. Observed, but not shown to be the cause:

- Each daemon ended with about 780 connections for 399 peers, because link probes and changing group leaders open the urgent
  channel to nearly every peer.
- Near the end of recovery, nodes still sent 80-150 lease messages/s, against 23 in run 21.
- Over all its runs, the first machine counted 450,000 SYN retransmissions, 80,000 failed connection attempts and 10,000
  connections aborted by a timeout.

The 25 daemons of a machine share one tunnel, so this traffic weighs 25 times as much as with one daemon per machine.

## 400 four-core machines

Runs 37-42 compared relay batching on 16 machines ([storm-tuning.md](storm-tuning.md)); the last was stopped unfinished. Two runs
with a delayed machine and three on 40 machines are in [slow-sharers.md](slow-sharers.md).

Runs 43-48 used commit 65dd83d and the settings in docs/performance.md. etcd and the coordinator had a machine of their own.

| Run | Setup | Result |
|---|---|---|
| 43 | Probe at 0, 165 and 330 other writes/s | 20 / 48, 37 / 548 and 106 / 710. One machine lacked up to 119 links. |
| 44 | Full rates, every node relays | 40 million reads/s and no failure for 16 s. Then one machine fell behind: 2,852 failed writes, 4 takeovers. Another lost a third of its links. |
| 45 | Full rates, four relays per row, batching | Held, without a failover. 5,000 socket writes/s per node instead of 6,000. Cores: workers 0.7, tunnel 0.5, daemon 0.35. |
| 46 | 1,002 nodes, a third of the writes | Held, without a failover. |
| 47 | Run 45 for 75 s: a 10 s pause, a 10 s partition of five, two destroyed | 5.4 million keys read back. 28,336 writes and 4,140 reads of healthy nodes failed, and 71% of the reads were served. Three machines lacked most links at the start. |
| 48 | Probe on 398 machines at 330, 660 and 1,000 | 44 / 149, 1,100 / 2,800 and 3,400 / 4,800. |

None had a violation. Sampled tunnels used only 0.6 cores when the probe saturated, so the limit is probably that of the slowest machines.

In run 47 reads stopped for 5 s during the partition, as in run 11. Both had a pause before the partition, and the logs of run 47
show nearly all failovers choosing the resumed node as their spare. The fix came after the machines were released.

## Default settings, with congestion control

All runs used the configs of `coblob init` and `reference.toml` with fewer `tables`, except on eight cores.
[congestion-control.md](congestion-control.md), [failure-detection.md](failure-detection.md) and
[transfer-control.md](transfer-control.md) have the rehearsals on 16 machines and the changes that each run caused.

| Machines | Code | Result |
|---|---|---|
| 16 x 4 cores | Tight appends under congestion | Loading changed no record. With one machine at 100 Mbit/s and then two cut off, healthy nodes served 99.9% of their reads and failed no write. The probe's hot p99 was 19 ms. 40 nodes on them served all reads at a third of the writes per node. |
| 400 x 4, 1,000 tables | The same | Loading changed 768 records. First 30 s: 96.8% of the reads, 98.4% of the writes, 682 changes. A pause stopped reads for 3 s. A partition of five took them down to 40%. At 200 Mbit/s they fell to 0-5% and did not recover in the remaining 17 s. 8.5 million blobs read back. |
| 48 x 2 | Tight only under saturation; slow nodes keep refills | Out of CPU: 84% of the reads, but no needless record change. 200 Mbit/s caused none either. |
| 48 x 8, twice | The same | Loading collapsed at one slow owner. |
| 48 x 8 | With the stage window | See docs/performance.md. |
| 400 x 4, 500 tables | d305f4e | Loading and warm-up changed 2,288 records. First 60 s: 47.5% of the reads, 21,877 failed writes, 4,603 changes in bursts of 300-400. 151 different nodes were degraded during the run. Pause, partition of five, one slow link, two destroyed: 68%, 57%, 66% and 59% of the reads, and 2, 2, 869 and 1,945 failed writes. At 200 Mbit/s: 12% of the reads, 56% of the writes and 10 changes, so the cascade of failovers was gone. 10.4 million blobs read back. |
| 398 of the same | 85f3a57, reverted: a recurring congestion holds for 30-120 s | 64.9% of the reads, 11,810 failed writes, 1,410 changes; 30 nodes were degraded. Loading changed 3,302 records. |

No 400-machine run had a violation. The times of their faults are uncertain by several seconds.

Our reading of the bursts is that the cluster kept leaving the congested state, which lowers the threshold of slowness from
250 to 50 ms and resumes rebalancing. The longer hold supports that, but it left a third of the reads unserved, and it would slow
failovers after any bulk load. In the first run the tight windows kept the cluster congested all the time. We went back to
them without a further run, so it is not shown that they, and not the machines or another change, made the difference.

Not run: the probe beside the 400-machine runs, and 1,000 nodes.

What we planned next:


- A worker blocks when any of about 200 owners changes. A degradation should move a shard by a handover, in which reads continue,
  and should use a takeover only if the owner does not answer.
- Slowness should be relative to the median peer of the cluster instead of switching between two thresholds.
- The balancer should not return shards to a node that is only healthy because it has none.

## Node leases and one congestion controller

[node-leases.md](node-leases.md) and [congestion-control.md](congestion-control.md) have the designs. Unless noted, the machines had
four cores and 200 tables per node. No completed run had a violation.

| Machines | Code | Result |
|---|---|---|
| 8 | e658c61 | 99.83% of the reads served, 97.15% within 1 µs; the floor was 99.2%. |
| 64, of which 12 lost 20-60% of their CPU time | e658c61 | 94% served, 676 record changes. Hot writes took 222 / 1,090 ms, and the probe 115 / 921. |
| 64 quiet ones | ecf1ff5 | 99.4-100% in each variant, and no record change. At 200 Mbit/s the reads fell to 4% and then 0%, with 621 backup replacements. We rewrote the controller, and suspended the append fallback while a node's own link has a queue. |
| 16 and 32 | After that | At 200 Mbit/s: 90-95% of the reads and 51-61% of the writes, with no record change on 16. Recovery took about 8 s. |
| 16 x 5 cores, full data | af14083 | Loading changed 233 records, which 35faf7c addressed. 99.7-99.9% served. A pause stalled writes for 1.47 s, and a node at 100 Mbit/s for 6.4 s. With 12 GiB of replicas, the loss of a node gave `out_of_memory`, so the 400 got 13 GiB. |
| 64 | 35faf7c | See docs/performance.md. Then 15 s of `reference_subscribed.toml`, while two machines lost half of their CPU time: 99.62% served, 100 record changes, and 354 failed writes on one of the two. |
| 160 | 35faf7c | See docs/performance.md. Six nodes were declared slow during the measurement. Writes of `weights` blocked 120 reads. The longest write took 8.9 s. The probe needs a square node count, which we had forgotten. |
| 400 x 5, full data | 8654ec3 | See docs/performance.md. Loading changed 303 records, as two slow nodes handed over their shards. During warm-up one machine was 1.6 s late, and was suspected. The faults took up to 7 s to apply. |
| 1,000 nodes on 398 of them | 8654ec3 | Collapsed; see below. |
| 40 | e78f2c4 | One link at 200 and 100 Mbit/s: stalls of 5.7 and 9.3 s, 0 and 41 failed writes. All links at 200 Mbit/s: 95% of the reads, 54% of the writes, no record change. |
| 40 | d6c7469 | See docs/performance.md. A promise check then recorded 1.37 million calls under ten faults, with no violation. |

### The owner that nobody called slow

On the 400 machines, all nodes had failed writes in every period, about 500 per second in total. One machine served no reads for
70 s, with a round trip of 20-45 ms and 200-400 retransmissions per second, and was never declared slow. We did not sample its
state. Our reading is that it limited its rate, so that the writes of all others waited in its queues. Only the owner measured
that wait, and a verdict needs two reporters.

The simulator shows this with one of 16 nodes at 160 Mbit/s, a rate that no test had used. In e78f2c4 the owner's heartbeat
peers report the wait too:

| Link of one node, Mbit/s | Longest write before | After |
|---|---|---|
| 130 | 2.6 s | 1.6 s |
| 160 | 9.6 s | 1.6 s |
| 200 | 9.3 s | 2.8 s |
| 240 | 8.1 s | 3.1 s |

With all links at 200 or 240 Mbit/s, still no record changed. At 280, where only some nodes limit their rate, 248 records changed
instead of none. On 40 machines a slow link still stalled writes for 5.7 and 9.3 s. There the node answered over 0.4 s late, so
its wait counted only from 3 s, and the verdict came after 4.5 s. At 100 Mbit/s its handovers took 4 s more: the slow node stores them
itself, and a connection to etcd timed out.

### The collapse of 1,000 nodes

Reads within 1 µs fell from 83% to almost none in the first 5 s. A machine with three daemons sent 85,000 TCP segments per second
then, and 115,000 until we stopped it, 40 s after the load. It had 13-49% idle CPU time. At the end, 165 nodes were unresponsive,
4,240 of 8,000 shards were under-replicated, and etcd requests timed out. That machine opened 2,800 connections per second and
accepted 40, sent 1,500 SYN cookies and 4,000 resets per second, and had 9,400 sockets. One of its daemons sent 4,300 messages per
second without any load.

`connect_to_endpoints` starts a new attempt every 250 ms for each channel to each unreachable peer. So a machine that is overloaded
can receive up to 24,000 SYNs per second from 1,000 nodes. We did not change this, because we could not repeat the run. The first
cause of the overload is not known.

## 64 machines with direct rounds, and 1,000 nodes on 200

The hosts were much busier than before: `read_floor` gave 91.9% and 88.2% on the two clusters of 64, against 96.6%. The earlier 64 machines had served
99.99% for 120 s, with 97.2% within 1 µs and hot writes of 28 / 88 ms. On 40, one link at 200 and 100 Mbit/s had stalled small writes for 4.3 and 4.5 s.

| Machines | Code | Result |
|---|---|---|
| 64, three runs of 40 s | 30fe4b3 | 99.98, 100 and 100% served; 94.1, 94.4 and 94.2% within 1 µs; no failed write, no record change and no read blocked by `weights`. Hot writes took 42 / 107, 44 / 127 and 50 / 178 ms. The probe's output was lost: it prints only at its end, and the machines were released a few seconds before that. |
| The same, 62 s, with three slow links in turn | 30fe4b3 | See docs/performance.md. Each verdict came about 1 s after the limit, and 504 records changed. Stalls of 1-3 s continued while a link had 100 Mbit/s, although its shards had moved; we did not trace them. Loading changed 92 records, for a machine with 20-30% steal. |
| 64 others, three runs of 15 s | cfa33b1 | The hot writes in docs/performance.md. The probe's figures merge the two phases of 8 s that overlap each run most, and its buckets are 9% wide. |
| 200 x 4 cores, five daemons each | 458dd2c | See below. |

Only the first run on each cluster measures new keys. The later ones created the same keys again, which their readers still cached, so they
had almost no misses.

Steal can pass for a saturated link: three verdicts in the run with slow links were for machines without a fault, which answered only 24-167 ms late.
The limited links answered 400-700 ms late. Requiring 100 ms would have avoided two of them, but the simulator's saturated link answers within 70 ms, so we left the rule.

The 1,000 nodes had 8 workers each, and 620,324 blobs in all. They were ready 8 s after their start. Loading began at 18,000 blobs/s and fell to 3,500.
Two sampled machines sent 25,000-37,000 TCP segments per second, and one of them had no idle CPU time from then on. A daemon ended with 1,880 connections.
The sampled logs have over 50,000 connection timeouts, and etcd refused or did not answer thousands of requests. After 20 s of loading, `/ready` failed on nearly all nodes.
After 67 s a write had not succeeded for 60 s, which ended the benchmark. About 35 s later 99.8% of the samples of `/ready` succeeded, so this overload did not sustain itself as the first had.
But 10 s after that, while a second benchmark was connecting and had written nothing, most machines were over 500 ms late, retransmissions rose tenfold and more, and all nodes lost leases again.
The benchmark could not connect two machines and ended. 4,292 of 8,000 shards were then under-replicated. We do not know whether the network or the daemons started this second overload.

What to try next:

- A bulk load opens connections between all pairs at once, here 5,000 or more per machine, and nothing paces first connections. Limit them, or test with one daemon per machine.
- Repeat the 400 machines with the current code.

## The figures of release 0.3.0

The machines were virtual, on a tunneled network with a 2-3 ms round trip that rises tenfold under load. Their hosts take up
to half of some machines' CPU time. The configs were those of `coblob init`, with TLS, and only memory and paths changed. The
workload was `reference.toml`, and the floor is the mean of `read_floor 1 32 1000 1 3` on the idle machines. Each figure is
one run. No completed run had a violation.

| Without a fault | Reads served | Within 1 µs | Floor | Failed writes | Record changes |
|---|---|---|---|---|---|
| 64 x 4 cores, 200 tables per node, 40 s | 99.98% | 94.1% | 91.9% | 0 | 0 |
| 160 x 4 cores, the same for 120 s | 99.57% | 96.6% | 96.2% | 0.0007% | 799 |
| 400 x 5 cores, 1.5 TB, three periods of 30 s | 98.7, 99.2, 99.3% | 94.8, 95.5, 95.7% | 95.4% | 0.15, 0.44, 0.32% | 611, 339, 299 |
| The same without two machines that were over 500 ms late | 98.9, 99.7, 99.7% | | | 0.13, 0.35, 0.27% | |

| Hot write, p50 / p99 in ms | coblob | Fan-out probe | Ratio |
|---|---|---|---|
| 64 machines, three runs of 15 s | 58 / 159, 66 / 185, 67 / 178 | 44 / 97, 48 / 137, 53 / 126 | **1.27-1.37 / 1.35-1.64** |
| 160 machines | 72 / 805 | Not run | |
| 400 machines; coblob's figures include the faults below | 206 / 7,900 | 89 / 844 | 2.3 / 9.4 |

On 64 machines, whose floor for reads was only 88%, the probe sent 100 hot writes per second beside the load:
`chrt -f 1 fanout HOST_PREFIX 64 INDEX 1 START grid1:100:4600:0:0:8`. On 400 it ran alone, with the same traffic as the load.

**The 400 machines** had 20 GiB each: 13 GiB for replicas, 4,300 MiB of cache, 512 MiB of staging and 300 MiB of pins, with
`--set group.tables.reader_nodes=1`. Loading took 145 s without a failover. The hosts took over a fifth of the CPU time of 17
machines. Such machines were declared slow and handed over their shards, which caused the record changes. **In nearly
every second, some write waited for 8-10 s**, so the stall that a fault adds could not be measured.

| Fault on 400 machines | Reads served on the other nodes | Their failed writes |
|---|---|---|
| One paused for 10 s | 99.7% | 0.25% |
| Five adjacent ones cut off for 10 s | 99.4% | 0.66% |
| One at 100 Mbit/s for 15 s | 99.3% | 0.43% |
| Two destroyed, 6 s apart | 98.9% | 0.45% |
| All links at 200 Mbit/s for about 18 s | 95%; 97-98% from 4 s after the end | 44% were acknowledged |

Because slow nodes kept moving shards, the cluster never reported full replication: 15 of 3,200 shards lacked a copy 160 s after
the two machines were destroyed. All 16.7 million keys were read back.

The probable cause of the failed writes is that some owners [limited their rates wrongly](congestion-control.md) and were not
declared slow. The clusters of 160 and 400 machines ran before both were corrected, and before the limits on
[recovery traffic](../docs/network.md#recovery-traffic).

| One link of 64 machines, for 12 s | Reads served on the other nodes | Their small writes; the goal is 2 s |
|---|---|---|
| 100 Mbit/s, twice | At least 99.4% in each second | None failed; longest 2.9 and 3.0 s |
| 200 Mbit/s | At least 99.2% in each second | None failed; longest 1.7 s |

In that run, three machines without a fault were also declared slow, after writes had waited 0.6-0.7 s for them. Two of them had lost
20-45% of their CPU time to their hosts.

**1,000 nodes have not carried a load with default settings.**

| Machines | Result |
|---|---|
| 398 of the 400, with two or three daemons each, 20 tables per node and a third of the writes | The data loaded. Within 5 s of the measurement, under 4% of the reads were within 1 µs, and 40 s after the load the cluster had not recovered. |
| 200 x 4 cores with five daemons each, and with the limits on recovery traffic | Loading saturated the machines, and stopped at 84% of 620,000 blobs when one write had not succeeded for 60 s. The nodes lacked some leases until 35 s later. They lost them again when the next benchmark started, and the cause is not known. |

Neither run reached its read-back. In the simulator, with 6,000 packets per second for each node, 400 and 1,000 nodes serve 99% of their
reads 4 and 6 s after an overload. With that limit, the pause of one of 1,000 nodes disrupts reads for about 9 s
([journal](recovery-traffic.md)).
