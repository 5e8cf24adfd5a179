# Forgetting departed nodes

No record was ever deleted. Each name that had joined kept three keys in etcd, and each silent predecessor a removal record. They were in every
node's log and map, and in the image that a starting node reads. A crashed node stayed in the roster, and so in the lease trees, the relay rows and
`coblob status`. [records.md](../docs/records.md#departed-nodes) has the rules.

## The difficulty

etcd can apply an attempt after any delay, and a swap compares only its own record. With deletions, a late attempt can:

- name the deleted node as a member. Its missing record would then count as proof that its replica is gone.
- register it again, because the record's previous value, absent, has returned. Without its expulsion record, it would be a voter at once.

| Option | Result |
|---|---|
| Rely on the retention being longer than any delay | Rejected: no other safety rule depends on a timeout. |
| Keep a tombstone for each node | That is the growth. |
| Treat an unknown ID as declared destroyed | A node that still runs could commit as a member and then end, which is a third failure that no fault caused. |
| Compare the node records of new members in each swap | It triples the comparisons of a shared entry, and does not cover registrations. |
| **One record that each deletion changes and each transaction compares** | One comparison per transaction. The proposals in flight start again, at most a few times in 37 s. |

That record also holds the highest departed ID. No daemon registers below it, so "ended" needs no set of all earlier IDs, and a repair of etcd
repeats none. The 32-bit IDs themselves are not reused: `NodeSet` is sparse, so their size costs nothing.

A node leaves the set of ended nodes only after another retention. About twenty components clean up by polling that set, and none of them had to change.

## Checks

`deletion_model_test.cpp` has 21,710 states, and a counterexample without each of its six rules. In `StateDoesNotGrowWithTheNodesThatEverJoined`, 60 nodes
pass through a cluster of nine, which ends with the keys and the status of a new one. Three quarters of the seeds have a retention of 0.1 to 5 s. They found no
bug in the protocol, but one in the simulator, whose forged takeovers named deleted nodes.

The stored write results of an incarnation leaked too: a node that started after it had ended copied them in a backfill, and never learned of that end.

## Not covered

- A daemon that gets an ID and never registers leaves its allocation key, one for each name.
- Only the model checks that a spare's consent from before a pending deletion is not used. No scenario reaches that state.
