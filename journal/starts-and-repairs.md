# Starts, stops and repairs under a quorum

## Problem

An entry of the record log needs a quorum of the voters, but after a stop of all nodes no voter runs, and a new daemon has another node
ID. Up to 0.4.0, a start probed dozens of nodes and compared records one by one, and a lost etcd was rebuilt offline by merging exported
files. That merge had 414 lines and still served old values in three known cases.

## How nodes that have not joined confirm

| Option | Verdict |
|---|---|
| A confirmation carries the name, the address and the inherited incarnations of its daemon | Written first, and replaced before it ran. The registration already has all three, so a confirmation is a node ID and a position, and the counter derives successors from its own log. One kind of round then serves starts and failovers. |
| A counter probes the address of each voter, and reads positions from the greetings | Not built for confirmations. It needs no node IDs, but takes a handshake per voter and round, and cannot hand out entries. `repair-etcd` does use it, because an emptied etcd gives out the IDs of running voters. |
| A waiting node keeps its ID after a repair | Impossible for the same reason. It starts another incarnation in the same process, and loads its file again. |

`restart_scale_test` simulates a creation, a restart of all nodes within 2 s, and a repair after a stop of all nodes. The bytes are all
that the new daemons send to peers until the last has joined, in single runs. The simulated etcd has no limit on its throughput, so the times
are lower bounds. Each starting node also reads the whole log from etcd once, which is not counted here.

| Nodes | Creation | Restart | Repair |
|---|---|---|---|
| 100 | 7 MiB | 21 MiB | 13 MiB, 3.1 s |
| 400, first version | 68 MiB | 341 MiB | 459 MiB, 9.1 s |
| 400 | 49 MiB | 193 MiB | 117 MiB, 9.1 s |
| 1,000 | 162 MiB | 808 MiB | 302 MiB, 21.1 s |

At 1,000 nodes, the last node joined 0.35 s after the last start in the creation, and 0.05 s after it in the restart. No node sent more
than 73 MiB. The traffic is quadratic, because each node must get each registration. The repair's time is mostly the interval at which
waiting nodes read etcd.

The first version had two faults, which were fixed together. A node left the rounds to another collector only if both had the same position,
which is rare during a stream of registrations. And each new collector sent 32 KiB of entries that all had read from etcd. Apart from that,
each waiting node searched for successors after every event; it now stops at once if too few daemons have confirmed.

## What went wrong

| Assumption | What refuted it | Rule now |
|---|---|---|
| A drained node can exit once etcd has its stop. | Seven of ten nodes drain at once, and the other three cannot confirm the first removal. | It confirms until its removal has taken effect. |
| It can always wait 3 s for that. | In a stop of all nodes, the holders have already exited, and three scenarios exceeded their 3 s. | It gives up if the remaining daemons are no quorum, and saves its log. |
| Nodes without replicas can always leave the voters. | A seed drained the voters to zero. | The last three stay. |
| A registration can make any node a voter. | Six new nodes behind a firewall, which reached etcd, expelled the five that had the data. | A new name starts as expelled. |
| A file can name its last stored registration. | That registration can be on a branch that loses, and the replicas would then be refused. | Only one that has taken effect counts. |
| The newest voters tell whether a repair will take effect. | Seeds in which those were successors whose own registrations were pending. | The command checks the voters of each pending entry. |
| A repair is harmless, because it is only one more branch. | It overwrote the records of another cluster, or those of a forced repair whose nodes were serving. Both groups then acknowledged writes. | It refuses both. It also leaves an intact etcd alone, whose concurrent entries a copy would drop. |
| A forced repair can skip a fixed margin above its own log. | A second one from the same files repeated versions. | `last-record.bin` keeps the highest epoch and ID, and the greetings carry them. |
| `last-record.bin` can recognize a later forced repair by its entry ID. | Once the log had trimmed an old one, a snapshot that contained it passed as later, and drained nodes served old values. | The epochs decide. |
| Only a change of the voters needs an empty entry after it. | A node with a lost branch in its file waited until an unrelated entry named the winning ones as effective. | Any last change gets one after 1 s. |

## Simultaneous drains

A node left the voters if its log showed more than three. Three that decided at once left one of four.

| Option | Verdict |
|---|---|
| The stop must directly follow the proposer's position | Not built. It is exact, but 300 drains would retry each other's entries within a timeout of 1 s. |
| Count only the voters that are not draining | Not built. If two nodes remain, all others stay voters, and the two have no majority. |
| Count those that have not *started* to drain earlier | Chosen. The log already orders the starts, so the last three stay, without a retry. A root's expulsion counts no draining voter either. |

The first version kept every node as a voter that stopped before its drain was in the log, and six of nine such stops left no quorum. Such
a node now stores the start first. A drained node also knew alone that its removal had taken effect, if the notices were lost; three of ten
voters then waited for `--force`. It now appends an empty entry before it exits.

## A drained node that loses its disk

Its `last-record.bin` refuses an etcd from before the drain. Without that file it is the same daemon as one that has crashed and lost its disk.
`DrainedNodeWithoutItsDiskIsACrashedOne` searches both sides of that:

| Variant | Two drains and a restore | Two of three crash with their disks, and etcd is intact |
|---|---|---|
| The file is kept | Safe, 178,559 states | |
| It is lost | Fork | They rejoin. |
| It is lost, and a daemon without any file is no successor | Safe, 201,053 states | They never rejoin. |

The last row would demand `--force` after ordinary crashes on machines without a persistent disk. So an empty disk stays part of limit A.

## A second forced repair

All salvaged blobs get the version (epoch, 0), so two repairs from the same files gave *every* key the same version, whatever its value.
Three cases remained.

| Case | Now |
|---|---|
| A node of the first repair answers, but has run since then. Its greeting had the numbers from its start. | The greeting follows `last-record.bin`. |
| The command refuses an etcd with the first repair, and the operator deletes its keys as advised. | The node remembers that branch's epochs. |
| No trace is left. The inputs are then the same, so only randomness or a wall clock can differ. | A random skip below 4,096 epochs. With a few epochs used by each side, about 1 in 1,000 versions repeats, by calculation. |

A wall clock would need a step of seconds, which 24 bits of epochs do not have. A larger random range would let one repair pass for later
than the other, which the epochs decide.

## Remaining limits

Neither loses data or gives a wrong answer.

- A saved file with later effective entries than a forced repair is refused and kept, so its replicas are no source for that salvage.
  `repair-etcd --force --new-cluster` opens a copy. A repair refuses to start while such a node answers.
- After a stop of all nodes, their logs differ by the last entries, so `repair-etcd` often has to be repeated on the node that it names. Fetching
  that log would need a request that is not addressed by node ID.
