# Views and calls across fork, close and daemon restarts

A view is a pointer into the mirror and a pointer to a pin. A reference count would add a contended cache line to each
read, so nothing counts views, and a cached read takes no lock that could exclude an unmap.

## One mechanism: retiring a session

A daemon exit, `close` and the child side of `fork` all retire the session: lookups miss, unpinned pages become
anonymous zero pages, and pinned pages become private copies once they are few enough. The reader object and its
address range stay until the client ends, so a racing read needs no protection. Each daemon restart therefore costs a
long-lived client one mirror's worth of address space, but not of memory.

## Fork

| Option | Verdict |
|---|---|
| The child attaches in its own handler | Rejected: the parent can release a view first. |
| The parent keeps duplicate pins until the child has attached | Rejected: they leak when the child calls `exec`. |
| The child keeps the parent's mapping on a new connection | Rejected: every `fork` pays for page tables, an idle child keeps a dead daemon's memory, and the clock offset is wrong in a new time namespace. |
| The parent attaches a copy of its pins before the fork; the child opens a new session on first use | Chosen. A fork without views needs no round trip. |

## Write outcomes

After a lost connection, a write is sent again only if its frame never left the client completely. That alone would
give `outcome_unknown` to the writes in the socket at each orderly restart. So a stopping daemon announces the last
request ID that it started, and the client sends all later ones to the next daemon.

## Bugs found by tests

- `condition ? result : outcome` converts the `Result` to its base class and loses the value, with status `ok`.
  Converting an `ok` `Outcome` to a `Result` now aborts.
- A staged write was validated before it named its value, so `ttl` and `if_absent` were refused as options of a delete.
  The tests had covered large values and options, but not together.
