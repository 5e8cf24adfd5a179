# Starting nodes stayed on a lost branch

**Problem.** One of 100,000 simulator seeds, 52574, failed with `no_repair`. Four daemons had registered in a copy of etcd, and then got
the real one back. They waited forever, and `coblob repair-etcd` said that etcd needed no repair. No answer was wrong, but the cluster had
only two serving nodes, and so refused writes.

**Cause.** A node leaves its branch only once the first differing entry of the other has taken effect. etcd shows that only through a
later entry. One daemon had restarted from a saved file with the lost branch, and takes nothing from peers until it has adopted etcd's log.
It had also got the ID of the node that collected confirmations for the other two, and so received their answers. The roots append an empty entry after each change for this purpose,
but here the branches parted at that empty entry. Some entry is always the last one, so further empty entries would only move the case.

| Option | Result |
|---|---|
| `repair-etcd` always appends an empty entry | Not built. It needs an operator although etcd is intact, and the command would no longer leave an intact etcd unchanged. |
| It appends one if a surveyed daemon is on another branch | Not built. The survey misses daemons that have registered only on that branch. |
| The waiting node probes one random voter after each poll of etcd (chosen) | The greeting already has the effective position. The node adopts etcd's entries if they contain it, by the same rule as from a peer. |

**Tests.** `StartingNodeLeavesABranchThatPartsAtTheLastEntry`; mutation `quorum_r02_starting_node_asks_no_voter`. The seed passes now.
The first version of that scenario had no restart, and passed without the fix: a registered node learns of the effect in its confirmation
rounds. The mutation run showed that.
