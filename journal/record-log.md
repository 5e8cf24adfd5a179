# The record log in etcd

## Problem

Up to 0.4.0, a record counted as soon as any etcd had stored it. After a restore, two groups of nodes could follow two histories,
and about 2,100 lines tried to tell afterwards which was the fork, by wall clocks and ages. Nine wrong answers remained. Now a
record counts only once a quorum of the nodes holds it. That needs a sequence whose positions nodes can compare, in a store that
can repeat its revisions. The loss of a rack of 400 nodes makes 267 nodes append at once.

## How entries are stored

Measured against one etcd 3.4.23 on tmpfs with 4,096 entries of 260 bytes, from 267 Python threads that each append once. Both
shared four cores of a busy machine. The client dominates the first row, and hides much of the contention in the third.

| Option | Three runs | Transactions | Bytes returned | Verdict |
|---|---|---|---|---|
| Unconditional put under a random key; revisions give the order | 0.46, 0.43, 0.51 s | 267 | 0.1 MB | Chosen |
| The same, and the transaction returns all entries that the writer lacks | 0.72, 0.74, 0.83 s | 267 | 17.4 MB | Quadratic in the writers |
| The key is the index, and a swap of the head claims it | 1.46, 1.56, 1.63 s | 1,533 to 2,018 | 0.5 MB | Contends |

So a writer learns only the entry before its own. With a gap of up to eight entries it reads them. With more, it asks the roots,
which need the entries anyway, and reads only if they have not arrived after a random delay.

etcd loads a whole range before it filters by revision: reading the last 3 of 4,096 entries took 10.2 ms. The key therefore starts
with the proposer's index, and a read covers only the keys from 64 before its own (1.3 ms). The version of the head key counts the
entries, so a read that has missed a proposer who was far behind notices that and repeats with the whole range. A poll with the count
of the keys takes 3.2 ms, and the whole log with 2,300 records 125 ms.

In the simulator, with 8 shards per node and the crash of one of four domains (`RecordLogScale`):

| Nodes | Entries | Transactions | Returned by etcd | Until all nodes see full replication |
|---|---|---|---|---|
| 100 | 814 | 896 | 2.0 MiB | 850 ms |
| 400 | 2,682 | 2,819 | 8.9 MiB | 900 ms |

The shards were empty, and the simulated etcd has no limit on its throughput. At the 1.7 ms per append of the first table, a real one
would need about 4.5 s for the second row. That was not run.

## Other choices

| Question | Choice | Alternative and its fault |
|---|---|---|
| Where the records are | In their own keys, changed by the transaction of the entry. Entries have the previous values, so a starting node can undo the pending ones. | Only entries, and a periodic snapshot: simpler transactions, but trimming then needs puts, which etcd refuses under NOSPACE. |
| What a swap compares | The previous value | Its revision differs after each repair, so peers would have to copy revisions per etcd. |
| Several swaps of one node | One flat transaction with one entry. After a conflict, the others are sent again. | Nested transactions succeed one by one, but then an entry does not say which of its changes happened. One entry per swap gives entries that share a revision. |
| How a shard record in a message is trusted | Only records from the sender's map are sent, and the map has only effective ones. | Waiting for the entry adds a request to each redirect, term notice and append. |
| The interface of etcd | Plain transactions, built by pure functions | With read and swap calls, the daemon and the simulator each had their own copy of the guards. |
| How a proposer learns the outcome | It searches its log for the changes. | A hedged attempt and a peer's attempt both report failure after their twin has succeeded. |

## What the design had missed

- **A minority that reaches etcd.** The majority confirms any entry that it reads, and later entries tell the minority about the
  effect. Within its last 5 s of quorum lease, a cut-off rack could still take a shard and retire the other replicas. A shard record is
  now submitted only if a majority has answered since 500 ms before it was planned. The hole was found by reasoning: without
  the rule, the scenario shows the minority storing an entry, but six other partitions did not reach the loss itself.
- **A firewall that rejects connections.** The 500 ms assume that a member is replaced only after a longer silence, which the model of an
  isolated side made explicit. A refusal needs none. With refusals in both directions, a cut-off domain of 12 simulated nodes took 7 to 23 whole
  shards in each of six runs, and so did five of 15 real daemons behind nftables.
  Once two voters refuse, a record now needs a majority that has answered since, which costs one lease cycle.
  Demanding that after one refusal would add the cycle to each crash of a process. So a side that already has two members of a shard can still
  replace the third, if it learns of no second refusal during two entries.
  In a script with one refusal, that happened in 3 of 40 runs for a fully replicated shard, and only with another entry that told the minority of its intent's
  effect. During a repair, which needs no intent, it happened in 24 of 24. A crash of two of the three new members then lost no write, so only availability is at stake.
  Every refusal now voids the earlier answers, as in the model. The lease cycle overlaps the wait for the crashed node's leases, and no timing test changed its result.
- **No voter.** If the nodes with the replicas are expelled and all others then drain, no voter is left, and no entry could ever take
  effect again. A random seed found that. The voters must be a function of the records, so the fallback is the expelled or drained
  node with the highest ID. With all expelled nodes as the fallback, a root would expel a silent one of them again and again.
- **Size.** The entry that migrates a cluster of 65,536 shards would have had the 786 KB cluster record three times, and etcd accepts
  1.5 MiB. The new format packs the members into one or two bytes each. 4,096 entries of 96 records could reach 78 MB, so a log also
  trims at 4 MiB.
- **Keys copied one by one** get new revisions in the order of their names, which reorders the entries. The head's version is then 1,
  which fails the guard of a running node and the checks of a starting one.
- **Records changed without an entry** would give a starting node other records than the running ones. Each entry has a digest of
  the records at its proposer's effective position. At first only starting nodes checked it, and the tests on real processes showed that
  `Safe to stop` then said yes while no node could start. Running nodes now audit the log, and write back what differs.
