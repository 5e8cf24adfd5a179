# The local cluster and the fault suite

Tests and benchmarks start many clusters at once, kill their nodes, and are sometimes killed themselves.

## Addresses

| Option | Verdict |
|---|---|
| Bind port 0, close, pass the number on | Not built. The port is ephemeral, so any outgoing connection can take it while its node is down. |
| Lock files for port ranges | Not built. A detached cluster needs a process to hold them, and 1,000 nodes need 2,000 ports. |
| One random address of 127.0.0.0/8 per node, and the same random ports on all | Chosen. No coordination, and the same scheme works with namespaces. |

## Leaked processes

`PR_SET_PDEATHSIG` follows the creating thread and cannot cover a node that a later `dev restart` starts. A watchdog
process waits on a pidfd of the owner instead. Children block on a pipe until their IDs are in `cluster.json`.

- The first watchdog read `cluster.json` once per second. A test that deleted the directory within that second leaked
  all four nodes. The watchdog now keeps a second copy of the state open, which stays readable after the deletion.
- Each process first had its own session. With `sched_autogroup_enabled`, that gave each daemon its own scheduling
  group, in which its nice value has no effect against the workers. They now have only their own process group.

## Packet drops

A router namespace replaces the usual bridge. On a bridge, each node has a neighbor entry for each other node, and the
limit of 1,024 entries is shared by all namespaces, which 33 nodes exceed. With a router, each node has one permanent
entry, and every fault is one nftables transaction in one namespace.

## Can the fault suite fail?

`tests/faults` passed on its first run, so six bugs were planted in the daemon or the client, one at a time.

| Planted bug | Result of the related tests |
|---|---|
| A write is acknowledged before its invalidation | 5 of 6 fail |
| A new owner does not wait for the old leases | 2 of 2 fail |
| The directory evicts an entry without an invalidation | 4 of 4 fail |
| Copies stay valid under a new owner | 2 of 6 fail |
| The reader does not compare the lease with the clock | 10 of 16 fail |
| An invalidation is never resent | 2 of 2 pass: the lease expires, so the write is slow but right. The simulator has a scenario for it. |

A first attempt showed every test failing for every bug. That was a version mismatch between the installed Python
package and the daemon, so read the failure messages and not only the counts.
