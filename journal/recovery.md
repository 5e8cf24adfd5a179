# Failover and recovery

## Problem

The starting design had five mechanisms that move a shard's data or role: takeover, backfill, incremental rejoin, rebuild
from partial replicas, and restart from sealed files. Each has its own races, and the rare ones would be tested least.

## Decisions

**Roles change only when a record is learned.** The starting design had a backup stop granting leases before its
compare-and-swap. If etcd then times out, the outcome is unknown, and the backup can neither resume nor take over: a false
suspicion during an etcd outage stops the shard. But the old owner cannot commit or renew without this backup, and the
backup does nothing as owner until it knows. So it can keep serving the old epoch, and count P + L from its last grant when
it learns the result.

**One copy mechanism.** Each replica records the log position after which it has everything. Backfill lowers that base from
any source that reaches it. A rebuild is an owner's backfill from removed members. Incremental rejoin is a backfill that
omits the values up to a known version. A restart from disk is a rebuild whose source is local.

**No seal.** The starting design sealed saved replicas in the shard record, which needs etcd at the moment when all
machines are shutting down. A stopped incarnation's state is final, as if it were paused forever, and the record already
says which incarnations matter. So a file is valid exactly while the record names its incarnation.

**Never one member.** With one member, nobody grants an ownership lease, so a rebuild could not fence the owner. And it
would publish an inherited entry that only two nodes ever had. Two members publish inherited entries only if a third node
is known to have held them.

**Handover without the directory.** Sharers drop a shard's copies on a new term in any case. The old owner only has to
confirm that they have heard, which replaces the transfer of directory, open rounds and lease state. The cost is one miss
per cached key of a moved shard; large values are kept by ID and not copied again.

**Polling and gossip instead of watches.** Watches are hints with known defects, and 1,000 of them deliver each change
1,000 times through etcd's JSON gateway. Lease messages already reach every node several times a second, so they carry the
revision. The initial placement is one record, so creating 8,000 shards is one transaction.

**A greedy balancer.** A placement function that every owner evaluates needs no election. Rendezvous hashing at 8 shards
per node gives the fullest node about twice the mean. Hashing with bounded loads moves many unrelated shards when the bound
changes from 8 to 9, which is expensive at 1.5 TB. Neither was built.

## One host counted as two failures

Seed 39298 of 100,000 (at commit 0a83a2b) left a shard at `data_lost` while a complete replica ran. Members {A, B, C} became {A, C}
when B stopped, and then {A, B'}, where B' had loaded B's saved file. A crashed, and B' lost its disk. The recovery could not
exclude that {A, B'} had committed an entry with B as the third holder. The owner never counts B so, but only the node record of
B' said that they were one machine, and the next start had replaced it. A second `accept-data-loss` erased the shard.

| Option | Verdict |
|---|---|
| Remember successors in memory | A node that starts later does not know them. |
| Replace B by B' in the history | B' would delete the saved file while it is still needed. |
| Let the operator's confirmation ignore dead holders | Can return an older value. |
| Store the succession in the shard record | Chosen. Record format 2; format 1 is still read. |

## `data_lost` while a removed replica was taking over

Members {A, B, C} became {B, C} when A failed a check, and then B and C crashed. A's successor loaded the file, which had all
commits, because two members commit no writes. The planner knew that and took over within 120 ms. But `is_orphaned` ignored
every responsive holder that is not a member, so until the takeover reads got `data_lost`. The test first hid this by waiting
for full replication. `is_orphaned` now ignores such a holder only if three members could commit without it.

## The backfill delay started one tick late

The first heartbeat after a new record precedes the next plan, and a joiner that it reaches starts a copy that no later
heartbeat stops. Only an owner's repair set the delay ahead of the record. Every proposal and every takeover now does.

## A late swap names a spare that has crashed

Seed 54904 of 100,000 ends at `data_lost` while a complete replica runs. Of the members {A, B, C}, B drained, so A proposed
{A, C, D}. D crashed, and the cluster still reported full replication, so the injector allowed two more crashes: A and C.
Then etcd applied the swap, 860 ms after D's consent. All three members of the record have crashed, and B's successor cannot
prove that they committed nothing. No answer is wrong, but P1 counts only the two crashes since the shard last had three
complete replicas.

| Option | Verdict |
|---|---|
| The proposer reports the shard as under-replicated until its swap is decided | Other nodes do not know of the swap. |
| Store the intent to move in the record before the move | Closes the gap, for one more swap per move. Built for 0.3.0. |
| Count the crash of a spare with a pending swap toward the two | Weakens P1 and the injector. Not done. |
| Add the spare before removing the member | A commit needs every member, so B can prove nothing once it is removed. |

The intent proves nothing about commits. It makes the shard count as under-replicated *before* the deciding consent, so D's crash
is one of P1's two. The spare consents twice. Without the first consent, a node that reaches only etcd, or a move for which no
node has room, would store and clear intents forever.

The first plan exempted all failovers, to keep a transaction off their path. That is wrong for a silent member: it can resume
while the swap is pending, and all nodes report full replication again. The second plan exempted a failover after a
refused connection. A firewall causes that too, and a scenario with one false refusal ended at `data_lost`. Only an exit that
etcd has recorded is exempt now. After a process crash, the intent is stored while writes wait for the lapse proof anyway.

A spare that drains needs no intent, because its record says that it had no log. That evidence was lost at its second restart.
Each incarnation now answers for its eight newest predecessors. With real daemons, a killed spare and two crashes 5 s later left
100 of 100 blobs readable; the report for 0.2.0 had none. Random seeds found this defect once in 100,000, so its mutation relies on
a scripted scenario.

The limit of eight applies only while no record names the predecessor. Once one does, the successor is a holder and its saved file
carries the evidence, as `NamedSpareRestartsCleanlyTwelveTimes` shows. To lose it, a swap must be delayed over nine restarts in
which the shard's record does not change, and its proposer must then crash too.

## Two crashes in a full cluster

Five nodes at 80% lose two. Shards with two survivors asked for third copies first and took all repair headroom. Shards with one
survivor found no backup, and an owner without a backup has no ownership lease: 16 of 200 reads failed.

| Option | Result |
|---|---|
| A fixed part of the headroom for second copies | Not built. Two of five nodes can share 40% of the shards, or 0.53 of a budget, and all headroom together is 0.375. |
| Evict third copies | Not built. A removed member keeps its replica until the shard is fully replicated, so nothing is freed. |
| Leave room for twice the mean count of missing second copies, each as large as the requested shard | One of 64 shards got no second copy after two host crashes, because small shards filled the gap. |
| The same, each as large as the node's largest shard | Chosen. All shards have two copies at 80%. |
| Without any room, join only to grant the ownership lease | Chosen too. All reads work at 96%. |

A member without memory first just waited for it. 2 of 3,000 seeds then never recovered, because the balancer moves only fully
replicated shards and the member never learned that its shard had shrunk. It now tells the owner, which sends the present size
and looks for a replacement. Overwrites still reach such a member, so it can exceed the headroom by what is overwritten meanwhile.

The balancer counted the last member of every under-replicated shard as copying, also of a read-only one, and so gave a returned
empty node no moves. With four real daemons at 96%, full replication now returns 4.6 s after the second restart (one run).
