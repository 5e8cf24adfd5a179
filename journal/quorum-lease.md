# The quorum lease and its duration

**Problem.** A node that has been removed from the voters must stop serving within a known time M, also if it never learns of that. A
long M delays an accepted loss, and writes without a lapse proof. A short one stops healthy nodes whose lease trees are late.

## Choosing M

We sampled the age of each node's last renewal every 50 ms, on 400 simulated nodes with a light load, and counted only nodes with a node lease.
A node stops when the age exceeds 0.99 M. A renewal takes three passes through a tree, so a machine that is 1 s late reaches 3.3 s. One run each, before
heartbeats also granted the lease, which changes nothing at this size.

| Delays | Samples | Age at p50 / p99.9 / max, ms | Samples without a lease for M = 2 / 3 / 4 / 5 s |
|---|---|---|---|
| `machine_delays.xz`, 135 s from slot 1500 | 1,080,000 | 209 / 339 / 3,317 | 46 / 7 / 0 / 0 |
| Busy hosts, 135 s | 1,080,000 | 230 / 1,407 / 4,838 | 379 / 80 / 18 / 0 |
| Busy hosts, 20 s, and one of three domains crashes | 107,839 | 231 / 1,041 / 2,969 | 20 / 0 / 0 / 0 |
| No delays, and one of three domains crashes | 29,360 | 205 / 262 / 262 | 0 / 0 / 0 / 0 |

**M = 5 s** is the shortest of these that stops no node. The margin on the busy hosts is only 0.1 s, but there 108 samples lacked the node lease, and
cache leases from the trees end after 4 s. No running node was expelled in any run. A hit costs nothing more, because the daemon publishes the minimum of its
deadlines. An announcement grows by about 110 bytes for each summary at 400 nodes, by calculation.

## Departures from the first model

| Design | Implementation | Why |
|---|---|---|
| All grants answer one request | Each grantor has its own request time | Reports arrive over several announcements of three roots. |
| A grant has the grantor's position | A root merges the positions that it holds into the newest, and a node keeps a grant until it holds that | An announcement would otherwise list up to 400 positions. |
| An expelled node discards its cache leases and requests none | It ends its node lease when its readmission takes effect | That one step voids cache, read and ownership leases, and nothing is served in between. |
| Each write checks whether an expulsion has ended its wait | A renewal M after the expulsion is a lapse proof | Owners and term barriers already use those. It also ended a wait of 6 s of a joiner for a long-silent node. |

`tests/models` has all four. Its 18 exhaustive searches have 1 to 49 million states each, and 2.4 million random runs pass. One of the original bounds,
with a copy of etcd, a crash, a forced confirmation and the lease together, did not finish in 7 minutes; it now has no crash. We first cleared the grants on a
change of branch. The model shows that this is unnecessary.

## Bugs that the simulator found

- **A stale read.** A sharer without a lease answers a term notice at once, because a gap in the node lease or cache lease voids its copies. A gap in the quorum
  lease does not, so the renewal revived copies of the earlier term. Voiding all copies at each gap would cause a storm of revalidations after late trees. The answer now ends
  that one shard's lease.
- **A false lapse.** Removal times were forgotten after 2 M, although the node's last renewal could be older.
- **Repeated readmissions.** A node that reached only etcd took its grants from before the partition for a majority, and was a silent voter again.
